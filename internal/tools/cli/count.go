package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// intervalFlags select the keys of a scan or a count, together with the argument PREFIX.
type intervalFlags struct{ prefix, start, end string }

func (f *intervalFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.prefix, "prefix", "", "the same as the argument")
	command.Flags().StringVar(&f.start, "start", "", "first `key` of the interval")
	command.Flags().StringVar(&f.end, "end", "", "`key` after the interval (default: the end of the keyspace)")
	markIntervalFlags(command.Flags())
}

// markIntervalFlags applies to the bounds of a read, which the argument PREFIX replaces.
func markIntervalFlags(flags *pflag.FlagSet) {
	for _, name := range []string{"prefix", "start", "end"} {
		markReplacedByArgument(flags, name, 1)
		refuseRepeatedFlags(flags, name)
	}
}

func (f *intervalFlags) decodeInterval(output outputFlags, arguments []string) (client.Interval, error) {
	if len(arguments) > 0 {
		if f.prefix != "" {
			return client.Interval{}, newUsageError("--prefix %q and the argument %q exclude each other", f.prefix, arguments[0])
		}
		f.prefix = arguments[0]
	}
	prefix, prefixErr := output.encoding.decodeArgument("prefix", f.prefix)
	start, startErr := output.encoding.decodeArgument("--start", f.start)
	end, endErr := output.encoding.decodeArgument("--end", f.end)
	return client.Interval{Prefix: prefix, Start: start, End: end}, errors.Join(prefixErr, startErr, endErr)
}

type countOutput struct {
	ReadTimestamp int64 `json:"read_timestamp,string"`
	Count         int64 `json:"count"`
}

func newCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "count [PREFIX]",
		Short: "Count the keys of a prefix or interval at one timestamp",
		Long: `Count the keys with a prefix, or from --start up to but not including --end. The replicas count in parallel.
The number goes to standard output, and its timestamp to standard error. Without a time flag the read is strong.`,
		Example: `  tidemark count shipment/ --staleness 3s`,
		Args:    requireArguments("[PREFIX]"),
	}
	var flags readFlags
	var bounds intervalFlags
	bounds.registerFlags(command)
	flags.registerFlags(command)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		interval, err := bounds.decodeInterval(flags.outputFlags, arguments)
		if err != nil {
			return err
		}
		return runCount(command, node, &flags, interval)
	})
	return command
}

func runCount(command *cobra.Command, node *rpcclient.Client, flags *readFlags, interval client.Interval) error {
	ctx, cancel := newReadContext(command)
	defer cancel()
	options, err := flags.buildOptions(ctx, command, node)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	response, err := node.Count(ctx, &tidemarkv1.CountRequest{Prefix: interval.Prefix, Start: interval.Start, End: interval.End, Options: options})
	if err != nil {
		return err
	}
	if err := flags.recheckTimeOfDay(ctx, node, client.Timestamp(response.GetReadTimestamp())); err != nil {
		return err
	}
	if flags.isJSON {
		return printJSON(command.OutOrStdout(), countOutput{response.GetReadTimestamp(), response.GetCount()})
	}
	return errors.Join(printLine(command.OutOrStdout(), "%d", response.GetCount()),
		printLine(command.ErrOrStderr(), "Counted at %s in %s", formatTimestamp(response.GetReadTimestamp()), formatDuration(time.Since(startedAt))))
}
