package record

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// runExports repeats `tidemark export`, which also exercises the Go client outside a gateway.
func (r *recorder) runExports(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 0, 3*time.Second)) {
		r.exportKeys(ctx, r.chooseNode(random), 0)
	}
}

// exportKeys records one export. It is strong if maxStaleness is zero.
func (r *recorder) exportKeys(ctx context.Context, gateway history.NodeIndex, maxStaleness time.Duration) {
	read := history.Read{Mode: history.ModeExport, Keys: r.keys, Staleness: maxStaleness}
	arguments := []string{"export", "-", "--prefix", keyPrefix}
	if maxStaleness > 0 {
		arguments = append(arguments, "--max-staleness", (maxStaleness + responseTimeout).String()) // It waits for silent nodes first.
	}
	read.Gateway, read.Start = gateway, r.getNow()
	output, err := r.runCommand(ctx, gateway, arguments...)
	read.End = r.getNow()
	if err != nil {
		read.Code, read.Message = history.CodeNoResponse, err.Error()
	} else if read.Timestamp, read.Items, err = parseExport(output); err != nil {
		read.Code, read.Message = history.CodeMalformed, err.Error()
	}
	r.addRead(read)
}

// parseExport returns the timestamp and rows of an export, if its end record matches them.
func parseExport(content []byte) (history.Timestamp, []history.Item, error) {
	type line struct {
		history.Item
		RowCount int    `json:"row_count"`
		SHA256   string `json:"sha256"`
	}
	rawLines := slices.Collect(bytes.Lines(content))
	if len(rawLines) < 2 {
		return 0, nil, fmt.Errorf("the export has %d lines; expected a header and an end record", len(rawLines))
	}
	lines := make([]line, len(rawLines))
	for i, rawLine := range rawLines {
		if err := json.Unmarshal(rawLine, &lines[i]); err != nil {
			return 0, nil, fmt.Errorf("line %d of the export: %w", i+1, err)
		}
	}
	last := len(lines) - 1
	var items []history.Item
	for _, row := range lines[1:last] {
		items = append(items, row.Item)
	}
	checksum := sha256.Sum256(bytes.Join(rawLines[1:last], nil))
	if lines[last].RowCount != len(items) || lines[last].SHA256 != hex.EncodeToString(checksum[:]) {
		return 0, nil, fmt.Errorf("the end record %q does not match %d rows with the checksum %x", rawLines[last], len(items), checksum)
	}
	return lines[0].Timestamp, abbreviateValues(items), nil
}
