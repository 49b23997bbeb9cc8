package mutation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const moduleRoot = "../../../.."

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	return string(text)
}

// TestMutationsMatchTheSource fails when a change of the product or of a test's name leaves a mutation behind.
func TestMutationsMatchTheSource(t *testing.T) {
	for _, group := range ListGroups() {
		for _, m := range group.Mutations {
			if _, err := m.applyEdits(moduleRoot); err != nil {
				t.Errorf("%s: %v", m.Defect, err)
			}
			paths, err := filepath.Glob(filepath.Join(moduleRoot, m.Test.Package, "*_test.go"))
			testkit.RequireNoError(t, err)
			hasTest := false
			for _, path := range paths {
				hasTest = hasTest || strings.Contains(readFile(t, path), "func "+m.Test.Name+"(")
			}
			if !hasTest {
				t.Errorf("%s: package %s has no %s", m.Defect, m.Test.Package, m.Test.Name)
			}
		}
	}
}
