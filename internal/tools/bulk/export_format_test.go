package bulk

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func buildExport(t *testing.T, items ...client.Item) string {
	t.Helper()
	only := partition{pages: make(chan exportPage, 1)}
	only.pages <- encodePage(client.ReadResult{Items: items})
	close(only.pages)
	partitions := make(chan partition, 1)
	partitions <- only
	var output bytes.Buffer
	if _, err := writePartitions(t.Context(), &output, partitions, 1, ExportOptions{Timestamp: 7, Prefix: []byte{0xff}}); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func FuzzExportRoundTrip(f *testing.F) {
	f.Add([]byte("key"), []byte{})
	f.Add([]byte(" tidemark_export_end\r\n"), []byte("\x00\"\\\u2028\ufffd"))
	f.Add([]byte{0xff, 0}, []byte("text"))
	f.Add([]byte("large"), make([]byte, meta.MaxValueBytes))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if (&meta.Write{Key: key, Value: value}).Validate() != nil {
			t.Skip("the store cannot hold this row")
		}
		// The options for other inputs do not apply to an export.
		rows, err := readAll(strings.NewReader(buildExport(t, client.Item{Key: key, Value: value})), InputOptions{KeyColumns: []string{"id"}, IsBase64: true})
		if expected := []string{string(key) + "=" + string(value)}; err != nil || !slices.Equal(rows, expected) {
			t.Errorf("rows are %.100q with error %v, expected %.100q", rows, err, expected)
		}
	})
}

func TestDamagedExportsAreRejected(t *testing.T) {
	export := buildExport(t, client.Item{Key: []byte("a"), Value: []byte("held")}, client.Item{Key: []byte("b"), Value: []byte{0xff}})
	for length := range len(export) - 1 {
		if _, err := readAll(strings.NewReader(export[:length]), InputOptions{}); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(export))
		}
	}
	lines := slices.Collect(strings.Lines(export))
	damaged := []string{strings.Replace(export, "held", "hold", 1), lines[0] + lines[2] + lines[1] + lines[3]}
	for i := range lines {
		damaged = append(damaged, strings.Join(slices.Concat(lines[:i], lines[i+1:]), ""))
	}
	for _, input := range damaged {
		if _, err := readAll(strings.NewReader(input), InputOptions{}); !errors.Is(err, ErrIncompleteExport) {
			t.Errorf("input %q: error is %v, expected %v", input, err, ErrIncompleteExport)
		}
	}
	for _, input := range []string{export + export, lines[0] + lines[1] + export} {
		if _, err := readAll(strings.NewReader(input), InputOptions{}); err == nil {
			t.Errorf("concatenated exports %q were accepted", input)
		}
	}
	if rows, err := readAll(strings.NewReader(strings.ReplaceAll(export, "\n", "\r\n")), InputOptions{}); err != nil || len(rows) != 2 {
		t.Errorf("with CRLF, rows are %q with error %v, expected 2 rows", rows, err)
	}
}
