package bulk

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func BenchmarkPlanImport(b *testing.B) {
	text := strings.Repeat("0123456789abcdef", 16)
	for _, format := range []struct{ name, header, row string }{
		{"jsonl", "", `{"key":"shipment/%010d","value":"` + text + `"}`},
		{"csv", "key,value\n", "shipment/%010d," + text},
		{"quoted-csv", "key,value\n", `shipment/%010d,"` + strings.Repeat(`{""city"":""Hamburg"",""status"":""held""},`, 8) + `"`},
	} {
		b.Run(format.name, func(b *testing.B) {
			content := append(make([]byte, 0, 400<<20), format.header...)
			for i := range 1_000_000 {
				content = append(fmt.Appendf(content, format.row, i), '\n')
			}
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				plan, err := PlanImport(b.Context(), NewReader(InputOptions{}, newInput("", bytes.NewReader(content))), PlanOptions{})
				testkit.RequireNoError(b, err)
				plan.Close()
			}
		})
	}
}
