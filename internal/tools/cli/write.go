package cli

import (
	"context"
	"errors"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const writeHelp = `
The command prints the commit timestamp once the write is durable and applied on a majority of replicas.
Exit code 5 means that the outcome is unknown. If the error names a timestamp, pass it as --min-timestamp of the key's
next write through another node, so that this write cannot overwrite it. After any other failure the write never takes effect.`

// writeFlags hold a write's conditions.
type writeFlags struct {
	outputFlags
	ifTimestamp, minTimestamp, maxTimestamp timestampValue
	requestID                               string
	// fileTimesOfDay describes the --file of a commit.
	fileTimesOfDay httpapi.WriteTimesOfDay
	fileText       []byte
	// options is the result of buildOptions, whose RFC 3339 times beginWrite converts by timeOfDayOffset.
	options         *tidemarkv1.WriteOptions
	timeOfDayOffset time.Duration
}

func (f *writeFlags) registerFlags(command *cobra.Command) {
	command.Flags().Var(&f.ifTimestamp, "if-timestamp", "write only if this is the key's current version; 0 means only if it is absent")
	f.registerCommonFlags(command)
}

// registerCommonFlags registers the flags that a commit has too.
func (f *writeFlags) registerCommonFlags(command *cobra.Command) {
	command.Flags().Var((*requestIDValue)(&f.requestID), "request-id", "for 24 hours, a repeat with the same `ID` and key returns the first result")
	f.registerBoundFlags(command)
}

func (f *writeFlags) registerBoundFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var(&f.minTimestamp, "min-timestamp", "commit at or after this time, in Unix nanoseconds or RFC 3339")
	flags.Var(&f.maxTimestamp, "max-timestamp", "fail rather than commit after this time")
	f.outputFlags.registerFlags(command)
}

func (f *writeFlags) buildOptions() (*tidemarkv1.WriteOptions, error) {
	if f.maxTimestamp.isSet && f.maxTimestamp.timestamp == 0 {
		return nil, newUsageError("--max-timestamp 0 is below every commit timestamp")
	}
	options := &tidemarkv1.WriteOptions{
		MinTimestamp: int64(f.minTimestamp.timestamp), MaxTimestamp: int64(f.maxTimestamp.timestamp), RequestId: f.requestID,
	}
	if f.ifTimestamp.isSet {
		options.IfTimestamp = new(int64(f.ifTimestamp.timestamp))
	}
	f.options = options
	return options, nil
}

// beginWrite precedes the request of every write command.
func (f *writeFlags) beginWrite(command *cobra.Command, node *rpcclient.Client) error {
	times := f.fileTimesOfDay
	times.IsUsed = times.IsUsed || f.minTimestamp.isTimeOfDay || f.maxTimestamp.isTimeOfDay
	times.HasRequestID = times.HasRequestID || f.requestID != ""
	ignoreOutputSignals()
	return times.CheckTimes(func(timestamp hlc.Timestamp) error {
		ctx, cancel := newReadContext(command)
		defer cancel()
		checked := timestampValue{timestamp: timestamp, isTimeOfDay: true}
		err := checked.checkTimeOfDay(ctx, node, false, true)
		if f.timeOfDayOffset = checked.offset; f.minTimestamp.isTimeOfDay {
			f.options.MinTimestamp = int64(f.minTimestamp.timestamp.ConvertTimeOfDay(checked.offset))
		}
		if f.maxTimestamp.isTimeOfDay {
			f.options.MaxTimestamp = int64(f.maxTimestamp.timestamp.ConvertTimeOfDay(checked.offset))
		}
		return err
	})
}

// beginTimedWrite is beginWrite for a single request, which must not start after --timeout although the network has delayed it.
func (f *writeFlags) beginTimedWrite(command *cobra.Command, node *rpcclient.Client) (context.Context, error) {
	if err := f.beginWrite(command, node); err != nil {
		return nil, err
	}
	// With the header, this call waits for a restarting node, as the write would.
	response, err := node.Directory.GetTopology(apiconvert.WithSendTimestamp(command.Context(), 0), &tidemarkv1.GetTopologyRequest{})
	return apiconvert.WithSendTimestamp(command.Context(), hlc.Timestamp(response.GetTopology().GetClock())), err
}

// ignoreOutputSignals precedes a write. The exit code of a process that a closed pipe or terminal has killed would say that the write had no effect.
func ignoreOutputSignals() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) }

func (f *writeFlags) printCommit(command *cobra.Command, timestamp int64) error {
	return f.printResult(command, timestamp, timestamp, commitOutput{Timestamp: timestamp})
}

// printResult fails with outcome_unknown, because any other exit code says that the write had no effect.
func (f *writeFlags) printResult(command *cobra.Command, timestamp, textOutput int64, jsonOutput any) (err error) {
	if f.isJSON {
		err = printJSON(command.OutOrStdout(), jsonOutput)
	} else {
		err = printLine(command.OutOrStdout(), "%d", textOutput)
	}
	if err != nil {
		return meta.NewError(meta.CodeOutcomeUnknown, "the write committed at %d, but printing that failed: %v", timestamp, err)
	}
	return nil
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key",
		Long:  "Set a key to VALUE, or to the content of --value-file. Put -- before a key or value that starts with a dash.\n" + writeHelp,
		Example: `  tidemark put shipment/0000000042 delivered
  tidemark put lock/nightly-report host-7 --if-timestamp 0 --ttl 10m
  tidemark put label/42 --value-file label.pdf`,
		Args: requireArguments("KEY", "[VALUE]"),
	}
	var flags writeFlags
	flags.registerFlags(command)
	var ttl ttlValue
	command.Flags().Var(&ttl, "ttl", "time from the commit until the row expires, such as 90s or 2880h (default: never)")
	valuePath := command.Flags().String("value-file", "", "`file` whose bytes are the value; - is standard input")
	markReplacedByArgument(command.Flags(), "value-file", 2)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		key, keyErr := flags.encoding.decodeArgument("key", arguments[0])
		value, valueErr := readValue(command, arguments[1:], *valuePath, flags.encoding)
		options, optionsErr := flags.buildOptions()
		if err := errors.Join(keyErr, valueErr, optionsErr); err != nil {
			return err
		}
		ctx, err := flags.beginTimedWrite(command, node)
		if err != nil {
			return err
		}
		response, err := node.Put(ctx, &tidemarkv1.PutRequest{Key: key, Value: value, Options: options, Ttl: ttl.encodeTTL()})
		if err != nil {
			return err
		}
		return flags.printCommit(command, response.GetTimestamp())
	})
	return command
}

func readValue(command *cobra.Command, arguments []string, path string, encoding byteEncoding) ([]byte, error) {
	if (len(arguments) == 0) == (path == "") {
		return nil, newUsageError("put needs either the argument VALUE or --value-file")
	}
	if path == "" {
		return encoding.decodeArgument("value", arguments[0])
	}
	value, err := readInput(command, path, meta.MaxValueBytes)
	if err != nil {
		return nil, newUsageError("--value-file %s: %w", path, err)
	}
	return value, nil
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete KEY",
		Short:   "Delete a key",
		Long:    "Delete a key. Deleting an absent key succeeds.\n" + writeHelp,
		Example: "  tidemark delete shipment/0000000042",
		Args:    requireArguments("KEY"),
	}
	var flags writeFlags
	flags.registerFlags(command)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		key, keyErr := flags.encoding.decodeArgument("key", arguments[0])
		options, optionsErr := flags.buildOptions()
		if err := errors.Join(keyErr, optionsErr); err != nil {
			return err
		}
		ctx, err := flags.beginTimedWrite(command, node)
		if err != nil {
			return err
		}
		response, err := node.Delete(ctx, &tidemarkv1.DeleteRequest{Key: key, Options: options})
		if err != nil {
			return err
		}
		return flags.printCommit(command, response.GetTimestamp())
	})
	return command
}
