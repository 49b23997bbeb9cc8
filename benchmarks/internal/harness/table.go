package harness

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"strings"
	"text/tabwriter"

	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// Table lists results against their targets.
type Table struct {
	// Setup describes the cluster and the load.
	Setup string
	// Columns replaces the default header, for rows from AddCells.
	Columns          []string
	lines            []string
	checkedReadCount int
	violationCount   int
	maxStealFraction float64
}

// AddRow adds a result that has a target.
func (t *Table) AddRow(measure, result, target string, isMet bool) {
	verdict := "MISSED"
	if isMet {
		verdict = "met"
	}
	t.lines = append(t.lines, fmt.Sprintf("%s\t%s\t%s\t%s", measure, result, target, verdict))
}

// AddUpperBound adds a value that must be at most limit. format has one verb for a float.
func (t *Table) AddUpperBound(measure, format string, value, limit float64) {
	t.AddRow(measure, fmt.Sprintf(format, value), "<= "+fmt.Sprintf(format, limit), value <= limit)
}

// AddLowerBound adds a value that must be at least limit. format has one verb for a float.
func (t *Table) AddLowerBound(measure, format string, value, limit float64) {
	t.AddRow(measure, fmt.Sprintf(format, value), ">= "+fmt.Sprintf(format, limit), value >= limit)
}

// AddFigure adds a result that has no target.
func (t *Table) AddFigure(measure, result string) {
	t.lines = append(t.lines, measure+"\t"+result+"\t\t")
}

// AddCells adds a row with one cell for each of Columns.
func (t *Table) AddCells(cells ...string) {
	t.lines = append(t.lines, strings.Join(cells, "\t")+"\t")
}

// CountChecks adds the checked requests and the violations of a run to the totals.
func (t *Table) CountChecks(report *workload.Report) {
	t.checkedReadCount += report.CheckedReadCount
	t.violationCount += report.ViolationCount
	t.maxStealFraction = max(t.maxStealFraction, report.StealFraction)
}

// Print writes the table, unless it has no rows.
func (t *Table) Print(output io.Writer) error {
	if len(t.lines) == 0 {
		return nil
	}
	writer := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(writer, "\n%s\n\n%s\t\n", t.Setup, cmp.Or(strings.Join(t.Columns, "\t"), "Measure\tResult\tTarget"))
	for _, line := range t.lines {
		fmt.Fprintln(writer, line)
	}
	fmt.Fprintf(writer, "\n%d violations in %d checked reads. %d cores, %s; CPU steal was at most %.0f%%.\n",
		t.violationCount, t.checkedReadCount, runtime.NumCPU(), runtime.Version(), 100*t.maxStealFraction)
	return writer.Flush()
}
