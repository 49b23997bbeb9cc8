package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/bulk"
)

// previewRowCount rows are shown by a dry run.
const previewRowCount = 5

// importRun is one run of the import command.
type importRun struct {
	connection   connectionFlags
	inputOptions bulk.InputOptions
	options      bulk.ImportOptions
	output       outputFlags
	isDryRun     bool

	command  *cobra.Command
	progress *progressLine
	input    io.Reader
	// inputBytes is the size of an input that can be read twice, and otherwise zero.
	inputBytes int64
	view       importView
}

type importView struct {
	Input        string  `json:"input"`
	RowCount     int64   `json:"rows"`
	SkippedCount int64   `json:"skipped_rows"`
	Seconds      float64 `json:"seconds"`
	IsDryRun     bool    `json:"dry_run"`
}

func newImportCommand() *cobra.Command {
	r := &importRun{}
	r.command = &cobra.Command{
		Use:   "import FILE",
		Short: "Write the rows of a CSV or JSON Lines file, or restore an export",
		Long: `Write the rows of a CSV or JSON Lines file, or restore an export. FILE may be - for standard input.

A file with the columns key and value is stored as it is. In a table with other columns, --key-column names the key,
and the value is a JSON object of the row. A file is checked completely before anything is written.
Of several rows with one key, the last remains. An import can be repeated safely.`,
		Example: `  tidemark import backup.jsonl
  tidemark import shipments.csv --key-column "Shipment ID" --key-prefix shipment/ --dry-run`,
		Args: requireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error { return r.importPath(arguments[0]) },
	}
	r.connection.registerFlags(r.command)
	r.output.registerFlags(r.command)
	flags, input := r.command.Flags(), &r.inputOptions
	addChoiceFlag(r.command, &input.Format, "format", "syntax of the input", bulk.FormatAuto, bulk.FormatCSV, bulk.FormatJSONLines)
	flags.StringVar(&input.Charset, "charset", "", "character `set` of an input without a byte order mark, such as windows-1252 (default UTF-8)")
	flags.StringVar(&input.KeyColumn, "key-column", "key", "`name` of the column or member that holds the key")
	flags.StringVar(&input.ValueColumn, "value-column", "", "store only the column or member with this `name` as the value")
	flags.BoolVar(&input.IsWholeRow, "whole-row", false, `store each row as a JSON object, even if it has a column "value"`)
	flags.StringVar(&input.KeyPrefix, "key-prefix", "", "`text` to put before every key")
	flags.StringSliceVar(&input.Columns, "columns", nil, "`names` of the columns of a CSV input that has no header")
	flags.BoolVar(&input.TrimSpaces, "trim-spaces", false, "remove the white space around CSV cells")
	flags.BoolVar(&input.LazyQuotes, "lazy-quotes", false, "accept quotes inside unquoted CSV cells")
	flags.BoolVar(&r.options.SkipExisting, "skip-existing", false, "write only the keys that are absent")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "check the input and show its first rows, without a cluster")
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
		err = r.checkInput()
	} else {
		err = r.checkAndWriteInput()
	}
	r.progress.eraseLine()
	if err != nil {
		return err
	}
	r.view.Seconds, r.view.IsDryRun = time.Since(startedAt).Seconds(), r.isDryRun
	return r.printResult(time.Since(startedAt))
}

func (r *importRun) checkAndWriteInput() error {
	cluster, err := r.connection.dialCluster(r.command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	// A pipe cannot seek, so it is checked as it is written.
	if seeker, isSeeker := r.input.(io.Seeker); isSeeker {
		if start, err := seeker.Seek(0, io.SeekCurrent); err == nil {
			if err := r.checkInput(); err != nil {
				return fmt.Errorf("%w\nNothing was written", err)
			}
			if _, err := seeker.Seek(start, io.SeekStart); err != nil {
				return err
			}
		}
	}
	return r.writeInput(cluster)
}

// openRows starts a pass over the input, and shows its progress as stage.
func (r *importRun) openRows(stage string) (*bulk.Reader, error) {
	if file, isFile := r.input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			r.inputBytes = info.Size()
		}
	}
	return bulk.NewReader(&progressReader{run: r, stage: stage}, r.inputOptions)
}

func (r *importRun) checkInput() error {
	rows, err := r.openRows("Checking")
	if err != nil {
		return err
	}
	for ; ; r.view.RowCount++ {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			r.view.Input = rows.DescribeInput()
			return nil
		}
		if err != nil {
			return err
		}
		if r.isDryRun && !r.output.isJSON && r.view.RowCount < previewRowCount {
			r.progress.eraseLine()
			if err := printLine(r.command.OutOrStdout(), "%s = %.500s", r.output.encoding.formatText(row.Key), r.output.encoding.formatText(row.Value)); err != nil {
				return err
			}
		}
	}
}

func (r *importRun) writeInput(cluster *client.Client) error {
	rows, err := r.openRows("Writing")
	if err != nil {
		return err
	}
	result, err := bulk.Import(r.command.Context(), cluster, rows, r.options)
	if err != nil {
		return fmt.Errorf("%w\nThe import is incomplete: it stopped after %s, at line %d. It is safe to run it again",
			err, formatQuantity(int(result.RowCount), "row"), result.LastLine)
	}
	r.view = importView{Input: rows.DescribeInput(), RowCount: result.RowCount, SkippedCount: result.SkippedCount}
	return nil
}

func (r *importRun) printResult(duration time.Duration) error {
	output, rowCount := r.command.OutOrStdout(), formatQuantity(int(r.view.RowCount-r.view.SkippedCount), "row")
	if r.output.isJSON {
		return printJSON(output, r.view)
	}
	if err := printLine(r.command.ErrOrStderr(), "The input is %s.", r.view.Input); err != nil {
		return err
	}
	switch {
	case r.isDryRun:
		return printLine(output, "Checked %s, and wrote nothing.", rowCount)
	case r.options.SkipExisting:
		return printLine(output, "Imported %s in %s, and skipped %s whose keys exist.", rowCount, formatDuration(duration), formatCount(int(r.view.SkippedCount)))
	default:
		return printLine(output, "Imported %s in %s.", rowCount, formatDuration(duration))
	}
}

// progressReader shows how much of the input has been read, and fails once the command is interrupted.
type progressReader struct {
	run       *importRun
	stage     string
	byteCount int64
	shownAt   int64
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
		if p.run.inputBytes > 0 {
			details = formatProgressBar(p.byteCount, p.run.inputBytes) + " " + details
		}
		p.run.progress.showProgress(p.stage, details)
	}
	return byteCount, err
}
