package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

const modulePrefix = "github.com/tidemark-db/tidemark/"

// layers lists the components from top to bottom. A component is a top-level directory, or a package in a group of
// internal/, with all packages below it. A group's name stands for its other components.
// Outside its tests, a component imports only from its own layer and from lower ones.
var layers = [][]string{
	{"cmd", "e2e", "benchmarks", "examples"},
	{"tools", "testing"},
	{"client"},
	{"server", "cluster/discovery"},
	{"kv/router"},
	{"cluster/recovery"},
	{"server/node"},
	{"kv", "cluster"},
	{"storage", "net"},
	{"base", "proto"},
}

// systemLayers lists the packages of the system group from top to bottom. Each imports only from lower layers.
var systemLayers = [][]string{
	{"member"},
	{"agent", "leader", "olddisk"},
	{"protocol"},
	{"state"},
	{"."},
	{"internal/codec", "internal/keyedqueue"},
}

// protocolComponents take time, randomness, disks and networks as dependencies, so that the simulation can replay them.
var protocolComponents = []string{"cluster/recovery", "server/node", "kv/store", "kv/nodelog", "kv/peers", "kv/reader", "cluster/system", "kv/replica", "kv/raftdriver", "kv/closedts", "kv/election", "kv/routepolicy", "kv/retrypolicy", "kv/lease", "cluster/liveness", "cluster/clustertime", "cluster/directory", "cluster/placement", "kv/restartcheck", "kv/flowcontrol", "kv/peerhealth", "kv/snapshot", "kv/catchup", "storage/mvcc", "storage/history"}

// serverParts are connected by package server alone, so none imports it or another part.
var serverParts = []string{"server/frontend", "server/memory", "server/monitor", "server/startup"}

var (
	inputOutputPackages   = []string{"net", "os", "syscall", "crypto/rand", "google.golang.org/grpc"}
	inputOutputComponents = []string{"base/cputime", "storage/datadir", "net/faults", "storage/raftlog", "net/security", "net/socket", "net/transport", "kv/router"}
	clockFunctions        = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
)

// getComponent takes the path of a package or of a file.
func getComponent(name string) string {
	name, isInternal := strings.CutPrefix(name, "internal/")
	if parts := strings.Split(name, "/"); isInternal && len(parts) > 1 && path.Ext(parts[1]) == "" {
		return path.Join(parts[:2]...)
	}
	component, _, _ := strings.Cut(name, "/")
	return component
}

func findLayer(component string) int {
	index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, component) })
	if group, _, isNested := strings.Cut(component, "/"); index < 0 && isNested {
		return findLayer(group)
	}
	return index
}

// parseSources returns the syntax of the root module's Go files other than tests, by path.
func parseSources(t *testing.T) map[string]*ast.File {
	t.Helper()
	root, files := os.DirFS(clustertest.GetModuleRoot(t)), map[string]*ast.File{}
	testkit.RequireNoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if entry.IsDir() {
			if _, err := fs.Stat(root, path.Join(name, "go.mod")); err == nil || entry.Name()[0] == '.' || entry.Name() == "node_modules" {
				return fs.SkipDir
			}
		}
		if path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		content, err := fs.ReadFile(root, name)
		if err == nil {
			files[name], err = parser.ParseFile(token.NewFileSet(), name, content, parser.SkipObjectResolution)
		}
		return err
	}))
	return files
}

func listImports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		importPath, _ := strconv.Unquote(spec.Path.Value) // The parser has validated it.
		paths = append(paths, importPath)
	}
	return paths
}

func TestImportsPointDown(t *testing.T) {
	for name, file := range parseSources(t) {
		layer := findLayer(getComponent(name))
		if layer < 0 {
			t.Errorf("%s: add %q to layers", name, getComponent(name))
		}
		for _, importPath := range listImports(file) {
			if imported, isOwn := strings.CutPrefix(importPath, modulePrefix); isOwn && findLayer(getComponent(imported)) < layer {
				t.Errorf("%s imports %s, which is not in its layer or a lower one", name, imported)
			}
		}
	}
}

func TestSystemGroupImportsPointDown(t *testing.T) {
	const root = "internal/cluster/system"
	findSystemLayer := func(directory string) int {
		return slices.IndexFunc(systemLayers, func(layer []string) bool {
			return slices.ContainsFunc(layer, func(name string) bool { return path.Join(root, name) == directory })
		})
	}
	checkedCount := 0
	for name, file := range parseSources(t) {
		if !strings.HasPrefix(name, root+"/") {
			continue
		}
		checkedCount++
		layer := findSystemLayer(path.Dir(name))
		if layer < 0 {
			t.Errorf("%s: add its package to systemLayers", name)
		}
		for _, importPath := range listImports(file) {
			if importedLayer := findSystemLayer(strings.TrimPrefix(importPath, modulePrefix)); importedLayer >= 0 && importedLayer <= layer {
				t.Errorf("%s imports %s, which is not in a lower one of systemLayers", name, importPath)
			}
		}
	}
	requireMatches(t, "system group code", checkedCount)
}

func TestOnlyTheServerImportsItsParts(t *testing.T) {
	importCount := 0
	for name, file := range parseSources(t) {
		for _, importPath := range listImports(file) {
			if !slices.Contains(serverParts, getComponent(strings.TrimPrefix(importPath, modulePrefix))) {
				continue
			}
			if importCount++; getComponent(name) != "server" {
				t.Errorf("%s imports %s, which only package server may", name, importPath)
			}
		}
	}
	requireMatches(t, "imports of the server's parts", importCount)
}

func TestProtocolCodeIsDeterministic(t *testing.T) {
	checkedCount := 0
	for name, file := range parseSources(t) {
		if !slices.Contains(protocolComponents, getComponent(name)) {
			continue
		}
		checkedCount++
		for _, importPath := range listImports(file) {
			isForbidden := slices.ContainsFunc(inputOutputPackages, func(prefix string) bool { return strings.HasPrefix(importPath+"/", prefix+"/") })
			if imported, isOwn := strings.CutPrefix(importPath, modulePrefix); isForbidden || isOwn && slices.Contains(inputOutputComponents, getComponent(imported)) {
				t.Errorf("%s imports %s", name, importPath)
			}
		}
		for node := range ast.Preorder(file) {
			if violation := findNondeterminism(node); violation != "" {
				t.Errorf("%s has %s", name, violation)
			}
		}
	}
	requireMatches(t, "protocol code", checkedCount)
}

func findNondeterminism(node ast.Node) string {
	if _, isGo := node.(*ast.GoStmt); isGo {
		return "a go statement"
	}
	call, isCall := node.(*ast.CallExpr)
	if !isCall {
		return ""
	}
	qualifier, function, _ := strings.Cut(types.ExprString(call.Fun), ".")
	if qualifier == "time" && slices.Contains(clockFunctions, function) || qualifier == "rand" && !strings.HasPrefix(function, "New") {
		return "a call of " + qualifier + "." + function
	}
	return ""
}
