package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
)

// previewRowCount rows are shown by a dry run.
const previewRowCount = 5

// importRun is one run of the import command.
type importRun struct {
	connection   connectionFlags
	inputOptions bulk.InputOptions
	options      bulk.ImportOptions
	output       outputFlags
	keepsLast    bool
	isDryRun     bool

	command  *cobra.Command
	progress *progressLine
	input    io.Reader
	document importOutput
}

type importOutput struct {
	Input string `json:"input"`
	// RowCount is the sum of the next three counts, except in a dry run, which writes and skips nothing.
	RowCount      int64   `json:"rows"`
	WrittenCount  int64   `json:"written_rows"`
	SkippedCount  int64   `json:"skipped_rows"`
	ReplacedCount int64   `json:"replaced_rows"`
	Seconds       float64 `json:"seconds"`
	IsDryRun      bool    `json:"dry_run"`
}

func newImportCommand() *cobra.Command {
	r := &importRun{}
	r.command = &cobra.Command{
		Use:   "import FILE",
		Short: "Write the rows of a CSV or JSON Lines file, or restore an export",
		Long: `Write the rows of a CSV or JSON Lines file, or restore an export. FILE may be - for standard input.

A file with the columns key and value is stored as it is. In a table with other columns, --key-column names the key,
and the value is a JSON object of the row. The input is checked completely before anything is written,
and refused if two rows have one key. A pipe is copied to a temporary file for that. An import can be repeated safely.`,
		Example: `  tidemark import backup.jsonl
  tidemark import shipments.csv --key-column "Shipment ID" --key-prefix shipment/ --dry-run
  tidemark import stops.csv --key-column route --key-column stop`,
		Args: requireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error { return r.importPath(arguments[0]) },
	}
	r.connection.registerFlags(r.command)
	r.output.registerFlags(r.command)
	flags, input := r.command.Flags(), &r.inputOptions
	addChoiceFlag(r.command, &input.Format, "format", "syntax of the input", bulk.FormatAuto, bulk.FormatCSV, bulk.FormatJSONLines)
	flags.StringVar(&input.Charset, "charset", "", "character `set` of an input without a byte order mark, such as windows-1252 (default UTF-8)")
	flags.StringArrayVar(&input.KeyColumns, "key-column", []string{"key"}, "`name` of the column or member that holds the key; repeat it to join several with /")
	flags.StringVar(&input.ValueColumn, "value-column", "", "store only the column or member with this `name` as the value")
	flags.BoolVar(&input.IsWholeRow, "whole-row", false, `store each row as a JSON object, even if it has a column "value"`)
	flags.StringVar(&input.KeyPrefix, "key-prefix", "", "`text` to put before every key")
	flags.StringSliceVar(&input.Columns, "columns", nil, "`names` of the columns of a CSV input that has no header")
	flags.BoolVar(&input.TrimSpaces, "trim-spaces", false, "remove the white space around CSV cells")
	flags.BoolVar(&input.LazyQuotes, "lazy-quotes", false, "accept quotes inside unquoted CSV cells")
	flags.BoolVar(&r.keepsLast, "keep-last", false, "of several rows with one key, write the last instead of refusing the input")
	flags.BoolVar(&r.options.SkipExisting, "skip-existing", false, "write only the keys that are absent")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "check the input and show its first rows, without a cluster")
	refuseRepeatedFlags(flags, "value-column", "key-prefix", "format", "charset", "encoding")
	r.command.MarkFlagsMutuallyExclusive("value-column", "whole-row")
	return r.command
}

func (r *importRun) importPath(path string) error {
	r.inputOptions.IsBase64 = r.output.encoding == encodingBase64
	r.progress = newProgressLine(r.command.ErrOrStderr())
	r.input = r.command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		r.input = file
	}
	startedAt := time.Now()
	var err error
	if r.isDryRun {
		err = r.previewInput()
	} else {
		err = r.checkAndWriteInput()
	}
	r.progress.eraseLine()
	if err != nil {
		return err
	}
	r.document.Seconds, r.document.IsDryRun = time.Since(startedAt).Seconds(), r.isDryRun
	return r.printResult(time.Since(startedAt))
}

func (r *importRun) checkAndWriteInput() error {
	cluster, err := r.connection.dialCluster(r.command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	secondPass, start, _ := findRegularFile(r.input)
	if secondPass == nil {
		if secondPass, err = bulk.CreateTemporaryFile(); err != nil {
			return err
		}
		defer secondPass.Close()
		r.input = io.TeeReader(r.input, secondPass)
	}
	plan, err := r.checkInput(nil)
	if err != nil {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	defer plan.Close()
	if _, err := secondPass.Seek(start, io.SeekStart); err != nil {
		return err
	}
	r.input = secondPass
	return r.writeInput(cluster, plan)
}

// findRegularFile returns nil unless input is a file that can be read twice.
func findRegularFile(input io.Reader) (file *os.File, position, sizeBytes int64) {
	if file, isFile := input.(*os.File); isFile {
		info, statErr := file.Stat()
		position, seekErr := file.Seek(0, io.SeekCurrent)
		if statErr == nil && seekErr == nil && info.Mode().IsRegular() {
			return file, position, info.Size()
		}
	}
	return nil, 0, 0
}

// openRows starts a pass over the input, and shows its progress as stage.
func (r *importRun) openRows(stage string) (*bulk.Reader, error) {
	_, _, sizeBytes := findRegularFile(r.input)
	return bulk.NewReader(&progressReader{run: r, stage: stage, totalBytes: sizeBytes}, r.inputOptions)
}

func (r *importRun) checkInput(visitRow func(bulk.Row) error) (*bulk.Plan, error) {
	rows, err := r.openRows("Checking")
	if err != nil {
		return nil, err
	}
	plan, err := bulk.PlanImport(r.command.Context(), rows, bulk.PlanOptions{KeepsLast: r.keepsLast, VisitRow: visitRow})
	if err == nil {
		r.document = importOutput{Input: rows.DescribeInput(), RowCount: plan.RowCount, ReplacedCount: plan.ReplacedCount}
	}
	return plan, err
}

func (r *importRun) previewInput() error {
	shownCount := 0
	plan, err := r.checkInput(func(row bulk.Row) error {
		if shownCount++; r.output.isJSON || shownCount > previewRowCount {
			return nil
		}
		r.progress.eraseLine()
		return printLine(r.command.OutOrStdout(), "%s = %.500s", r.output.encoding.formatText(row.Key), r.output.encoding.formatText(row.Value))
	})
	if err == nil {
		plan.Close()
	}
	return err
}

func (r *importRun) writeInput(cluster *client.Client, plan *bulk.Plan) error {
	rows, err := r.openRows("Writing")
	if err != nil {
		return err
	}
	result, err := bulk.Import(r.command.Context(), cluster, rows, plan, r.options)
	if err != nil {
		return fmt.Errorf("%w\nThe import is incomplete: it stopped after %s, at line %d. It is safe to run it again",
			err, formatQuantity(int(result.WrittenCount+result.SkippedCount), "row"), result.LastLine)
	}
	r.document.WrittenCount, r.document.SkippedCount = result.WrittenCount, result.SkippedCount
	return nil
}

func (r *importRun) printResult(duration time.Duration) error {
	if r.output.isJSON {
		return printJSON(r.command.OutOrStdout(), r.document)
	}
	if err := printLine(r.command.ErrOrStderr(), "The input is %s.", r.document.Input); err != nil {
		return err
	}
	summary := fmt.Sprintf("Imported %s in %s", formatQuantity(int(r.document.WrittenCount), "row"), formatDuration(duration))
	switch {
	case r.isDryRun:
		summary = fmt.Sprintf("Checked %s, and wrote nothing", formatQuantity(int(r.document.RowCount), "row"))
	case r.options.SkipExisting:
		summary += fmt.Sprintf(", and skipped %s whose keys exist", formatCount(int(r.document.SkippedCount)))
	}
	if r.document.ReplacedCount > 0 {
		summary += fmt.Sprintf(". --keep-last drops %s whose key a later row repeats", formatQuantity(int(r.document.ReplacedCount), "row"))
	}
	return printLine(r.command.OutOrStdout(), "%s.", summary)
}

// progressReader shows how much of the input has been read, and fails once the command is interrupted.
type progressReader struct {
	run       *importRun
	stage     string
	byteCount int64
	shownAt   int64
	// totalBytes is zero for a pipe.
	totalBytes int64
}

func (p *progressReader) Read(buffer []byte) (int, error) {
	const bytesPerUpdate = 1 << 20
	if err := p.run.command.Context().Err(); err != nil {
		return 0, err
	}
	byteCount, err := p.run.input.Read(buffer)
	if p.byteCount += int64(byteCount); p.byteCount-p.shownAt >= bytesPerUpdate {
		p.shownAt = p.byteCount
		details := humanize.IBytes(uint64(p.byteCount))
		if p.totalBytes > 0 {
			details = formatProgressBar(p.byteCount, p.totalBytes) + " " + details
		}
		p.run.progress.showProgress(p.stage, details)
	}
	return byteCount, err
}
