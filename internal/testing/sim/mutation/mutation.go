// Package mutation proves that the tests can fail. Each Mutation removes one defence from the source,
// through the go command's overlay, and names a test that must then fail. The product has no switch for it.
package mutation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Mutation is one defect, and the test that guards against it.
type Mutation struct {
	// Defect says what goes wrong without the defence.
	Defect string
	Test   Test
	Edits  []Edit
}

// Test names a test function. Package is a directory, relative to the module's root.
type Test struct{ Package, Name string }

// Edit replaces the only occurrence of Old in File, which is relative to the module's root.
type Edit struct{ File, Old, New string }

// Group is a titled list of mutations.
type Group struct {
	Title     string
	Mutations []Mutation
}

// ListGroups returns all mutations.
func ListGroups() []Group {
	return []Group{
		{"Protocol rules", ruleMutations},
		{"Replication without a Raft node", directReplicationMutations},
		{"Credit between peers", creditMutations},
		{"Rounds of writes", writeRoundMutations},
		{"Elections without a Raft node", directElectionMutations},
		{"Catch-up", catchUpMutations},
		{"Common defects: wrong answers", wrongAnswerMutations},
		{"Common defects: stalls", stallMutations},
		{"Bugs that the simulation found", regressionMutations},
		{"Request IDs and write order", requestMutations},
		{"Transactions", transactionMutations},
		{"Hot keys", hotKeyMutations},
		{"Range merges", rangeMergeMutations},
		{"Clocks", clockMutations},
		{"Liveness", livenessMutations},
		{"Degraded nodes", degradedNodeMutations},
		{"Survivors of a lost majority", survivorMutations},
		{"gRPC pipelines", pipelineMutations},
		{"Imports", importMutations},
		{"Recovery from a minority", recoveryMutations},
		{"Placement and repair", placementMutations},
		{"Standbys", standbyMutations},
		{"One lost disk", redundancyMutations},
		{"Old disks", oldDiskMutations},
		{"Exclusion certificates", certificateMutations},
		{"Node and cluster identity", identityMutations},
		{"Durability and storage", durabilityMutations},
		{"Checkpoints and merges", historyMutations},
		{"Expiry and range tombstones", deletionMutations},
		{"Watches", watchMutations},
		{"Reads and the row cache", readPathMutations},
		{"Aggregates", aggregateMutations},
		{"Limits on clients", clientMutations},
		{"Routing and hedging", routingMutations},
		{"The client's window", clientWindowMutations},
		{"Upgrades", upgradeMutations},
		{"Gateways", gatewayMutations},
		{"Overload", overloadMutations},
	}
}

// FormatTables returns the mutations as Markdown, one table per group.
func FormatTables() string {
	var text strings.Builder
	for _, group := range ListGroups() {
		fmt.Fprintf(&text, "\n### %s\n\n| Defect | Test that fails |\n|---|---|\n", group.Title)
		for _, m := range group.Mutations {
			fmt.Fprintf(&text, "| %s | `%s.%s` |\n", m.Defect, filepath.Base(m.Test.Package), m.Test.Name)
		}
	}
	return text.String()
}

// applyEdits returns the mutated text of each file that m edits.
func (m *Mutation) applyEdits(moduleRoot string) (map[string]string, error) {
	texts := map[string]string{}
	for _, edit := range m.Edits {
		text, isEdited := texts[edit.File]
		if !isEdited {
			original, err := os.ReadFile(filepath.Join(moduleRoot, edit.File))
			if err != nil {
				return nil, err
			}
			text = string(original)
		}
		if count := strings.Count(text, edit.Old); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", edit.File, count, edit.Old)
		}
		texts[edit.File] = strings.Replace(text, edit.Old, edit.New, 1)
	}
	return texts, nil
}

// CheckMatchesSource returns an error if an edit of m no longer matches the source, or if its test does not exist.
func (m *Mutation) CheckMatchesSource(moduleRoot string) error {
	if _, err := m.applyEdits(moduleRoot); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(moduleRoot, m.Test.Package, "*_test.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil || strings.Contains(string(source), "func "+m.Test.Name+"(") {
			return err
		}
	}
	return fmt.Errorf("package %s has no %s", m.Test.Package, m.Test.Name)
}

// writeOverlay writes the mutated files and their index to outputDirectory, and returns the path of the index.
func (m *Mutation) writeOverlay(moduleRoot, outputDirectory string) (string, error) {
	texts, err := m.applyEdits(moduleRoot)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for file, text := range texts {
		replacements[file] = filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[file], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	if err != nil {
		return "", err
	}
	indexPath := filepath.Join(outputDirectory, "overlay.json")
	return indexPath, os.WriteFile(indexPath, index, 0o600)
}

func (t Test) runTest(ctx context.Context, moduleRoot string, flags ...string) (string, error) {
	arguments := slices.Concat([]string{"test", "-vet=off", "-count=1", "-run", "^" + t.Name + "$"}, flags, []string{"./" + t.Package})
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	return string(output), err
}

// CheckPasses runs the test against the unchanged source. A test that fails anyway would catch every mutation.
func (t Test) CheckPasses(ctx context.Context, moduleRoot string) error {
	if output, err := t.runTest(ctx, moduleRoot); err != nil {
		return fmt.Errorf("%s fails without any mutation: %w\n%s", t.Name, err, output)
	}
	return nil
}

// failureMessage matches the first message of a failed test.
var failureMessage = regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: (.*)$|^panic: .*$`)

// Run runs the test against the mutated source, and returns the message with which it failed.
// It is an error if the test passes, or if the source does not build.
func (m *Mutation) Run(ctx context.Context, moduleRoot string) (string, error) {
	outputDirectory, err := os.MkdirTemp("", "tidemark-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(outputDirectory)
	overlay, err := m.writeOverlay(moduleRoot, outputDirectory)
	if err != nil {
		return "", err
	}
	output, err := m.Test.runTest(ctx, moduleRoot, "-overlay", overlay)
	switch {
	case err == nil:
		return "", fmt.Errorf("%s passes without the defence", m.Test.Name)
	// A crash of another goroutine than the test's prints no result.
	case !strings.Contains(output, "--- FAIL: "+m.Test.Name) && !strings.Contains(output, "panic: runtime error"):
		return "", fmt.Errorf("%s did not run to a failure: %w\n%s", m.Test.Name, err, output)
	}
	return strings.TrimSpace(failureMessage.FindString(output)), nil
}

func newMutation(defect string, test Test, edits ...Edit) Mutation {
	return Mutation{Defect: defect, Test: test, Edits: edits}
}

// newEdit takes a file below the directory internal.
func newEdit(file, oldText, newText string) Edit { return Edit{"internal/" + file, oldText, newText} }

// inPackage takes a package below the directory internal.
func inPackage(name, test string) Test { return Test{"internal/" + name, test} }

var randomSeeds = inPackage("testing/sim", "TestRandomSeeds")
