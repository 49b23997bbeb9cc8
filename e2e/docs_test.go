package e2e

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

var (
	shellBlockPattern     = regexp.MustCompile("(?ms)^ *```(?:sh|bash)( test)?\n(.*?)^ *```")
	documentedPortPattern = regexp.MustCompile(`(127\.0\.0\.1|localhost):7[45]`)
	invocationPattern     = regexp.MustCompile(`(?m)(?:^\s*|[(|] ?|\./cmd/|\./)tidemark ([a-z][a-z-]*(?: [a-z][a-z-]*)?)([^|#)\n]*)`)
	flagPattern           = regexp.MustCompile(`\s(--[a-z][a-z-]*)`)
	outsideProgramPattern = regexp.MustCompile(`\b(curl|grpcurl|jq)\s`)
	linkPattern           = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingPattern        = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern    = regexp.MustCompile(`[^\w -]`)
)

// listPages returns the content of the manual, and of the pages beside the code, by path.
func listPages(t *testing.T) map[string]string {
	t.Helper()
	root, pages := clustertest.GetModuleRoot(t), map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "proto/*.md", "internal/*.md", "internal/*/README.md", "internal/*/*/README.md"} {
		paths, err := fs.Glob(os.DirFS(root), pattern)
		testkit.RequireNoError(t, err)
		for _, path := range paths {
			pages[path] = readFile(t, root, path)
		}
	}
	return pages
}

// TestDocumentedCommandsRun runs each page's code blocks that are marked "sh test", in order and in one shell.
// The shell starts in a directory with a running cluster in ./demo, whose ports replace 74xx and 75xx.
func TestDocumentedCommandsRun(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	scriptCount := 0
	for path, page := range listPages(t) {
		var script string
		for _, block := range shellBlockPattern.FindAllStringSubmatch(page, -1) {
			if block[1] != "" {
				script += block[2]
			}
		}
		if script != "" {
			scriptCount++
			t.Run(path, func(t *testing.T) {
				t.Parallel()
				runDocumentedScript(t, script)
			})
		}
	}
	requireMatches(t, "code block marked \"sh test\"", scriptCount)
}

func runDocumentedScript(t *testing.T, script string) {
	t.Helper()
	for _, match := range outsideProgramPattern.FindAllStringSubmatch(script, -1) {
		clustertest.FindProgram(t, match[1])
	}
	shell := newProgram(t, clustertest.FindProgram(t, "bash"))
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(shell.directory, ".curlrc"), []byte("fail-with-body\nsilent\nshow-error\n"), 0o600))
	cluster := clustertest.Start(t, localcluster.Config{
		Directory: filepath.Join(shell.directory, "demo"), NodeCount: 9, HasFaultInjection: true,
		Sample: localcluster.Sample{KeyCount: 10_000, RangeCount: 100, ValueBytes: 256},
	})
	// Only the hundreds are replaced, so that a script can compute the rest of a port, as in 741$i.
	script = documentedPortPattern.ReplaceAllStringFunc(script, func(address string) string {
		host, hundredsText, _ := strings.Cut(address, ":")
		hundreds, _ := strconv.Atoi(hundredsText)
		return fmt.Sprintf("%s:%d", host, getFirstPort(t, cluster)/100+hundreds-74)
	})
	command := shell.withLongTimeout().withVariables(
		"PATH="+filepath.Dir(clustertest.BuildBinary(t))+":"+os.Getenv("PATH"), "CURL_HOME="+shell.directory, "HOME="+shell.directory,
		"TIDEMARK_HOST="+cluster.GetManifest().Nodes[0].Address, maxBenchTimeoutVariable,
	).newCommand("-e", "-x", "-o", "pipefail", "-c", strings.ReplaceAll(script, "go run ./cmd/tidemark", "tidemark"))
	// Output goes to a file, because a pipe would stay open in the script's background jobs.
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	testkit.RequireNoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	testkit.RequireNoError(t, command.Start())
	killJobs := func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) } // The group may be empty.
	defer killJobs()
	defer time.AfterFunc(clustertest.Timeout, killJobs).Stop()
	if err := command.Wait(); err != nil {
		t.Errorf("%v\n%s", err, readFile(t, output.Name()))
	}
}

// TestDocumentedCommandsExist covers the code blocks that are too slow to run, or need other machines.
func TestDocumentedCommandsExist(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cli, invocationCount := newProgram(t, clustertest.BuildBinary(t)), 0
	for path, page := range listPages(t) {
		for _, block := range shellBlockPattern.FindAllStringSubmatch(page, -1) {
			for _, invocation := range invocationPattern.FindAllStringSubmatch(strings.ReplaceAll(block[2], "\\\n", " "), -1) {
				invocationCount++
				help := cli.runCommand(append(strings.Fields(invocation[1]), "--help")...)
				if help.exitCode != 0 {
					t.Errorf("%s: %q: %s", path, invocation[0], help.stderr)
				}
				ownArguments, _, _ := strings.Cut(invocation[2], " -- ")
				for _, flag := range flagPattern.FindAllStringSubmatch(ownArguments, -1) {
					if !strings.Contains(help.stdout, " "+flag[1]+" ") {
						t.Errorf("%s: %q has the unknown flag %s", path, invocation[0], flag[1])
					}
				}
			}
		}
	}
	requireMatches(t, "invocation of tidemark", invocationCount)
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestDocumentedLinksResolve(t *testing.T) {
	linkCount := 0
	for path, page := range listPages(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(page, -1) {
			linkCount++
			target := filepath.Join(clustertest.GetModuleRoot(t), filepath.Dir(path), cmp.Or(link[1], filepath.Base(path)))
			if _, err := os.Stat(target); err != nil || link[2] != "" && !hasAnchor(readFile(t, target), link[2]) {
				t.Errorf("%s has the link %s, whose target does not exist", path, link[0])
			}
		}
	}
	requireMatches(t, "relative link", linkCount)
}
