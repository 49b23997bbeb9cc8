package record

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/audit/history"
)

func TestParseExport(t *testing.T) {
	const header, row = `{"tidemark_export":1,"timestamp":"7"}` + "\n", `{"key":"a","value":"b"}` + "\n"
	endRecord := fmt.Sprintf(`{"tidemark_export_end":true,"row_count":1,"sha256":"%x"}`+"\n", sha256.Sum256([]byte(row)))
	timestamp, items, err := parseExport([]byte(header + row + endRecord))
	if err != nil || timestamp != 7 || !slices.Equal(items, []history.Item{{Key: "a", Value: "b"}}) {
		t.Errorf("got timestamp %d, items %v, error %v; expected 7 and the row %s", timestamp, items, err, row)
	}
	for name, content := range map[string]string{
		"empty":         "",
		"no end record": header + row,
		"missing row":   header + endRecord,
		"changed row":   header + strings.Replace(row, "b", "c", 1) + endRecord,
	} {
		if _, _, err := parseExport([]byte(content)); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
