package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestBadWorkloadFilesNameTheField(t *testing.T) {
	for content, expected := range map[string]string{
		"reeds: []":                          "reeds",
		"reads: [{operation: put}]":          `reads[0].operation is "put"`,
		"reads: [{key_count: [5, 2]}]":       "the maximum of reads[0].key_count is 2",
		"reads: [{key_count: many}]":         "line 1",
		"reads: [{absent_fraction: .nan}]":   "absent_fraction is NaN",
		`{"writes": [{"value_bytes": 4}]}`:   "writes[0].value_bytes is 4",
		"writes: [{popularity: {scope: x}}]": `writes[0].popularity.scope is "x"`,
		"burst: {period: 1s, duration: 2s}":  "burst.duration is 2s",
		"reads_per_second: -1":               `rate "-1"`,
	} {
		path := filepath.Join(t.TempDir(), "workload.yaml")
		testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := ReadSpecFile(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected it to contain %q", content, err, expected)
		}
	}
}
