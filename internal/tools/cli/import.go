package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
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
	nullText     string
	keepsLast    bool
	isDryRun     bool

	command     *cobra.Command
	progress    *progressLine
	files       []*importFile
	currentFile *os.File
	document    importOutput

	mayHaveWritten bool
}

type importOutput struct {
	Input string `json:"input"`
	// RowCount is the sum of the next four counts, except in a dry run, which writes and skips nothing.
	RowCount      int64   `json:"rows"`
	WrittenCount  int64   `json:"written_rows"`
	SkippedCount  int64   `json:"skipped_rows"`
	ExpiredCount  int64   `json:"expired_rows"`
	ReplacedCount int64   `json:"replaced_rows"`
	Seconds       float64 `json:"seconds"`
	IsDryRun      bool    `json:"dry_run"`
}

func newImportCommand() *cobra.Command {
	r := &importRun{}
	r.command = &cobra.Command{
		Use:   "import FILE...",
		Short: "Write the rows of CSV, tab-separated or JSON Lines files, or restore an export",
		Long: `Write the rows of CSV, tab-separated or JSON Lines files, or restore an export. FILE may be - for standard input.

A file with the columns key and value is stored as it is. In a table with other columns, --key-column names the key,
and the value is a JSON object of the row. All files are checked before anything is written,
and refused if two rows have one key. A pipe is copied to a temporary file for that. An import can be repeated safely.

A file that could be read in two ways is refused until --format names its syntax:
  csv          quoted cells: spreadsheets, PostgreSQL's COPY ... CSV, sqlite3 -csv
  escaped      backslash escapes: PostgreSQL's COPY, MySQL's INTO OUTFILE, mysql --batch
  escaped-csv  both: MySQL's INTO OUTFILE ... ENCLOSED BY '"'
  unquoted     neither: bcp, psql -A, sqlite3 -list
  jsonl        one JSON object per line`,
		Example: `  tidemark import rows.jsonl
  tidemark import shipments.csv --key-column "Shipment ID" --key-prefix shipment/ --dry-run
  tidemark import stops.csv --key-column route --key-column stop
  tidemark import part-*.tsv --format escaped --columns key,value`,
		Args: requireArguments("FILE..."),
		RunE: func(_ *cobra.Command, arguments []string) error { return r.importFiles(arguments) },
	}
	r.connection.registerFlags(r.command)
	r.output.registerFlags(r.command)
	flags, input := r.command.Flags(), &r.inputOptions
	addChoiceFlag(r.command, &input.Format, "format", "syntax of the input", bulk.Formats...)
	addChoiceFlag(r.command, &input.Delimiter, "delimiter", "separator of the cells", append([]string{"auto"}, slices.Sorted(maps.Keys(bulk.Delimiters))...)...)
	flags.StringVar(&input.Charset, "charset", "", "character `set` of an input without a byte order mark, such as windows-1252 (default UTF-8)")
	flags.StringArrayVar(&input.KeyColumns, "key-column", []string{"key"}, "`name` of the column or member that holds the key; repeat it to join several with /")
	flags.StringVar(&input.ValueColumn, "value-column", "", "store only the column or member with this `name` as the value")
	flags.BoolVar(&input.IsWholeRow, "whole-row", false, `store each row as a JSON object, even if it has a column "value"`)
	flags.StringVar(&input.KeyPrefix, "key-prefix", "", "`text` to put before every key")
	flags.StringSliceVar(&input.Columns, "columns", nil, "`names` of the columns of a CSV input that has no header")
	flags.BoolVar(&input.TrimSpaces, "trim-spaces", false, "remove the white space around CSV cells")
	flags.BoolVar(&input.LazyQuotes, "lazy-quotes", false, "accept quotes inside unquoted CSV cells")
	flags.StringVar(&r.nullText, "null", "", "`text` of an unquoted cell that marks a null, such as NULL or ''")
	flags.BoolVar(&input.IsNullLiteral, "literal-null", false, `store the unquoted cells NULL and \N as text`)
	flags.BoolVar(&r.keepsLast, "keep-last", false, "of several rows with one key, write the last instead of refusing the input")
	flags.BoolVar(&r.options.SkipExisting, "skip-existing", false, "write only the keys that are absent")
	flags.Var((*ttlValue)(&r.options.TTL), "ttl", "time until each row expires, unless it has an expiry from an export (default: never)")
	flags.Var((*ttlValue)(&r.options.ExpiryExtension), "extend-expiry", "time to add to the expiries in an export")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "check the input and show its first rows, without a cluster")
	refuseRepeatedFlags(flags, "value-column", "key-prefix", "format", "delimiter", "charset", "encoding", "null")
	r.command.MarkFlagsMutuallyExclusive("null", "literal-null")
	r.command.MarkFlagsMutuallyExclusive("value-column", "whole-row")
	return r.command
}

func (r *importRun) importFiles(paths []string) error {
	r.inputOptions.IsBase64 = r.output.encoding == encodingBase64
	if r.command.Flags().Changed("null") {
		r.inputOptions.NullText = &r.nullText
	}
	r.progress = newProgressLine(r.command.ErrOrStderr())
	for _, path := range paths {
		r.files = append(r.files, &importFile{path: path})
		if _, err := os.Stat(path); err != nil && path != "-" {
			return err
		}
	}
	defer r.closeFiles()
	startedAt := time.Now()
	var err error
	if r.isDryRun {
		err = r.previewInput()
	} else {
		err = r.checkAndWriteInput()
	}
	r.progress.eraseLine()
	if err == nil {
		r.document.Seconds, r.document.IsDryRun = time.Since(startedAt).Seconds(), r.isDryRun
		err = r.printResult(time.Since(startedAt))
	}
	return markPartialWrite(err, r.mayHaveWritten)
}

func (r *importRun) checkAndWriteInput() error {
	cluster, err := r.connection.dialCluster(r.command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	plan, err := r.checkInput(nil)
	if err != nil {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	defer plan.Close()
	return r.writeInput(cluster, plan)
}

func (r *importRun) checkInput(visitRow func(bulk.Row) error) (*bulk.Plan, error) {
	rows := r.openRows("Checking")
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
	ignoreOutputSignals() // A hangup during the check must end the process, because it may cut the input short.
	result, err := bulk.Import(r.command.Context(), cluster, r.openRows("Writing"), plan, r.options)
	if r.mayHaveWritten = result.MayHaveWritten; err != nil {
		return newIncompleteImportError(err, result)
	}
	r.document.WrittenCount, r.document.SkippedCount, r.document.ExpiredCount = result.WrittenCount, result.SkippedCount, result.ExpiredCount
	return nil
}

func newIncompleteImportError(cause error, result bulk.ImportResult) error {
	progress := "some rows may be written"
	if result.LastLine != 0 {
		progress = fmt.Sprintf("it stopped after %s, at line %d of %s, and some later rows may be written",
			formatQuantity(int(result.WrittenCount+result.SkippedCount), "row"), result.LastLine, cmp.Or(result.LastFile, "the input"))
	}
	return fmt.Errorf("%w\nThe import is incomplete: %s. It is safe to run it again", cause, progress)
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
	if r.document.ExpiredCount > 0 {
		summary += fmt.Sprintf(". The TTL of another %s has ended; --extend-expiry imports those too", formatQuantity(int(r.document.ExpiredCount), "row"))
	}
	if r.document.ReplacedCount > 0 {
		summary += fmt.Sprintf(". --keep-last drops %s whose key a later row repeats", formatQuantity(int(r.document.ReplacedCount), "row"))
	}
	return printLine(r.command.OutOrStdout(), "%s.", summary)
}

// progressReader shows how much of the input has been read, and fails once the command is interrupted.
type progressReader struct {
	run       *importRun
	input     io.Reader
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
	byteCount, err := p.input.Read(buffer)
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
