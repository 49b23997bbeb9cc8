package e2e

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

var (
	knownIssueDeclarationPattern = regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
	knownIssueReferencePattern   = regexp.MustCompile(`TestKnownIssue\w+`)
)

func TestManualListsEveryKnownIssueTest(t *testing.T) {
	root := clustertest.GetModuleRoot(t)
	var declared []string
	testkit.RequireNoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			for _, match := range knownIssueDeclarationPattern.FindAllStringSubmatch(readFile(t, root, name), -1) {
				declared = append(declared, match[1])
			}
		}
		return err
	}))
	listed := knownIssueReferencePattern.FindAllString(readFile(t, root, "docs/known-issues.md"), -1)
	slices.Sort(declared)
	slices.Sort(listed)
	if listed = slices.Compact(listed); !slices.Equal(declared, listed) {
		t.Errorf("docs/known-issues.md lists %v, but the source declares %v", listed, declared)
	}
}
