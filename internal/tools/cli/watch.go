package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// cursorSaveInterval is the least time between two writes of --cursor-file.
const cursorSaveInterval = time.Second

type watchFlags struct {
	hostFlags
	outputFlags
	prefix, start, end, cursor, cursorPath string
	timestamp, until                       timestampValue
	hasSnapshot, hasTransactions           bool
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print the changes of a key prefix or interval as they commit",
		Long: `Print the changes of the keys with a prefix, or from --start up to --end, until interrupted. The command moves to another node if its own fails.
With --cursor-file it continues where its last run ended. The changes after the last saved cursor are then printed again.
An interruption before --until exits with 130.`,
		Example: `  tidemark watch shipment/
  tidemark watch shipment/ --snapshot --json --cursor-file feed.cursor >> feed.jsonl`,
		Args: requireArguments("[PREFIX]"),
	}
	var flags watchFlags
	command.Flags().StringVar(&flags.prefix, "prefix", "", "the same as the argument")
	command.Flags().StringVar(&flags.start, "start", "", "first `key` of the interval")
	command.Flags().StringVar(&flags.end, "end", "", "`key` after the interval (default: the end of the keyspace)")
	markIntervalFlags(command.Flags())
	command.Flags().Var(&flags.timestamp, "timestamp", "print the changes above this `timestamp` (default: now)")
	command.Flags().Var(&flags.until, "until", "exit once this `timestamp` is resolved")
	command.Flags().StringVar(&flags.cursor, "cursor", "", "continue the watch that printed this `cursor`")
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "", "continue from the cursor in this `file` if it exists, and keep it up to date")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	refuseEmptyFlags(command.Flags(), "cursor", "cursor-file")
	command.Flags().BoolVar(&flags.hasSnapshot, "snapshot", false, "first print the existing rows")
	command.Flags().BoolVar(&flags.hasTransactions, "transactions", false, "print changes in timestamp order, each transaction whole")
	flags.outputFlags.registerFlags(command)
	flags.hostFlags.registerFlags(command, dataTimeout)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			if flags.prefix != "" {
				return newUsageError("--prefix %q and the argument %q exclude each other", flags.prefix, arguments[0])
			}
			flags.prefix = arguments[0]
		}
		return runWatch(command, &flags)
	}
	return command
}

func (f *watchFlags) buildRequest() (client.WatchRequest, error) {
	request := client.WatchRequest{Timestamp: f.timestamp.timestamp, Cursor: f.cursor, Snapshot: f.hasSnapshot, Transactions: f.hasTransactions}
	if f.timestamp.isSet && request.Timestamp == 0 {
		return request, newUsageError("--timestamp is 0, expected a positive value; --snapshot prints the existing rows")
	}
	if f.cursorPath != "" {
		saved, err := os.ReadFile(f.cursorPath)
		if request.Cursor = strings.TrimSpace(string(saved)); request.Cursor == "" && !errors.Is(err, fs.ErrNotExist) {
			return request, cmp.Or(err, newUsageError("--cursor-file %s is empty; delete it to start a new watch", f.cursorPath))
		}
	}
	var prefixErr, startErr, endErr error
	request.Prefix, prefixErr = f.encoding.decodeArgument("prefix", f.prefix)
	request.Start, startErr = f.encoding.decodeArgument("--start", f.start)
	request.End, endErr = f.encoding.decodeArgument("--end", f.end)
	return request, errors.Join(prefixErr, startErr, endErr)
}

// dialCluster does not check the advertised addresses, because a watch also works through --host alone.
func (f *watchFlags) dialCluster(command *cobra.Command) (*client.Client, error) {
	config, err := f.loadConfig()
	if err != nil {
		return nil, err
	}
	node, err := rpcclient.New(config)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	ctx, cancel := newReadContext(command)
	defer cancel()
	for _, bound := range []*timestampValue{&f.timestamp, &f.until} {
		if err := bound.checkTimeOfDay(ctx, node, false, true); err != nil {
			return nil, err
		}
	}
	if f.until.isSet && f.until.timestamp < f.timestamp.timestamp {
		return nil, newUsageError("--until %s is below --timestamp %s", f.until.timestamp, f.timestamp.timestamp)
	}
	return client.Dial(ctx, client.Config{Addresses: []string{config.Address}, TLS: config.TLS, Token: config.Token, Timeout: config.Timeout})
}

// recheckUntil repeats the check of an RFC 3339 --until, because the cluster time may have left the wall clocks during the watch.
// It asks the nearest node, since that of --host may have failed.
func (f *watchFlags) recheckUntil(command *cobra.Command, cluster *client.Client) error {
	ctx, cancel := newReadContext(command)
	defer cancel()
	return f.until.checkAgainstTopology(ctx, cluster.FetchTopology, false, true)
}

func runWatch(command *cobra.Command, flags *watchFlags) error {
	request, err := flags.buildRequest()
	if err != nil {
		return err
	}
	if request.Cursor != "" || flags.cursorPath != "" {
		if err := removePartialLine(command.OutOrStdout(), flags.isJSON); err != nil {
			return err
		}
	}
	cluster, err := flags.dialCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	request.Timestamp = flags.timestamp.timestamp // dialCluster may have converted it.
	saver := cursorSaver{path: flags.cursorPath, output: command.OutOrStdout()}
	for batch, err := range cluster.Watch(command.Context(), request) {
		// An interruption is the normal end only without --until.
		if err != nil && command.Context().Err() != nil && !flags.until.isSet {
			break
		}
		if err != nil {
			return errors.Join(cmp.Or(command.Context().Err(), err), saver.saveCursor())
		}
		if err := flags.printBatch(command.OutOrStdout(), &batch); err != nil {
			return err
		}
		if saver.unsaved = cmp.Or(batch.Cursor, saver.unsaved); flags.until.isSet && batch.ResolvedTimestamp >= max(flags.until.timestamp, 1) {
			return errors.Join(saver.saveCursor(), flags.recheckUntil(command, cluster))
		}
		if time.Since(saver.savedAt) >= cursorSaveInterval {
			if err := saver.saveCursor(); err != nil {
				return err
			}
		}
	}
	return saver.saveCursor()
}

func (f *watchFlags) printBatch(output io.Writer, batch *client.WatchBatch) error {
	if f.isJSON {
		encoding := httpapi.EncodingText
		if f.encoding == encodingBase64 {
			encoding = httpapi.EncodingBase64
		}
		lines, err := httpapi.AppendWatchLines(nil, batch, encoding)
		return cmp.Or(err, printEscapedJSON(output, string(lines)))
	}
	lines := bufio.NewWriter(output)
	for _, change := range batch.Changes {
		name := [...]string{client.ChangePut: "put", client.ChangeDelete: "delete", client.ChangeExpire: "expire", client.ChangeDeleteRange: "delete-range"}[change.Kind]
		if batch.IsSnapshot {
			name = "row"
		}
		fmt.Fprintf(lines, "%s\t%s\t%s\t%s%s\n", change.Timestamp, name,
			f.encoding.formatText(change.Key), f.encoding.formatText(change.Value), f.encoding.formatText(change.End))
	}
	return lines.Flush()
}

// cursorSaver keeps --cursor-file at or behind the output.
type cursorSaver struct {
	path, unsaved string
	output        io.Writer
	savedAt       time.Time
}

func (s *cursorSaver) saveCursor() error {
	if s.path == "" || s.unsaved == "" {
		return nil
	}
	if file, isFile := s.output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	cursor := s.unsaved
	s.unsaved, s.savedAt = "", time.Now()
	return atomicfile.Replace(s.path, []byte(cursor+"\n"), 0o600)
}
