package cli

import (
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type aggregateOutput struct {
	ReadTimestamp int64         `json:"read_timestamp,string"`
	Groups        []groupOutput `json:"groups"`
}

type groupOutput struct {
	Key   string `json:"key"`
	Count int64  `json:"count"`
	// These are nil without --values. Min and Max are also nil if Count is zero.
	Sum *int64 `json:"sum,omitempty"`
	Min *int64 `json:"min,omitempty"`
	Max *int64 `json:"max,omitempty"`
}

func newAggregateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "aggregate [PREFIX]",
		Short: "Count and sum groups of keys at one timestamp",
		Long: `Divide the keys of a prefix or interval into groups by their first segments, and print the count of each.
With --values, also print the sum, minimum and maximum of its values. The replicas compute them in parallel.
The groups go to standard output, and their timestamp to standard error. Without a time flag the read is strong.`,
		Example: `  tidemark aggregate lane/ --group-segments 3 --values --staleness 3s`,
		Args:    requireArguments("[PREFIX]"),
	}
	var flags readFlags
	var bounds intervalFlags
	bounds.registerFlags(command)
	segmentCount := command.Flags().Uint32("group-segments", 0, "group by this `number` of a key's first segments (default: one group)")
	separator := command.Flags().String("separator", "/", "`text` between the segments of a key")
	readsValues := command.Flags().Bool("values", false, "also read each value as a decimal int64")
	flags.registerFlags(command)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		interval, err := bounds.decodeInterval(flags.outputFlags, arguments)
		if err != nil {
			return err
		}
		request := &tidemarkv1.AggregateRequest{
			Prefix: interval.Prefix, Start: interval.Start, End: interval.End, GroupSegments: *segmentCount, Values: *readsValues,
		}
		if *separator == "" {
			return newUsageError("--separator is empty; give it a value, or omit it")
		}
		// The default is not in the encoding of the arguments.
		if command.Flags().Changed("separator") {
			if request.Separator, err = flags.encoding.decodeArgument("--separator", *separator); err != nil {
				return err
			}
		}
		return runAggregate(command, node, &flags, request)
	})
	return command
}

func runAggregate(command *cobra.Command, node *rpcclient.Client, flags *readFlags, request *tidemarkv1.AggregateRequest) (err error) {
	ctx, cancel := newReadContext(command)
	defer cancel()
	if request.Options, err = flags.buildOptions(ctx, command, node); err != nil {
		return err
	}
	startedAt := time.Now()
	response, err := node.Aggregate(ctx, request)
	if err != nil {
		return err
	}
	duration := time.Since(startedAt)
	if err := flags.recheckTimeOfDay(ctx, node, client.Timestamp(response.GetReadTimestamp())); err != nil {
		return err
	}
	output := aggregateOutput{ReadTimestamp: response.GetReadTimestamp(), Groups: make([]groupOutput, len(response.GetGroups()))}
	for i, group := range response.GetGroups() {
		formatted := &output.Groups[i]
		if formatted.Key, err = flags.formatKey(group.GetKey()); err != nil {
			return err
		}
		if formatted.Count = group.GetCount(); request.GetValues() {
			formatted.Sum = new(group.GetSum())
		}
		if request.GetValues() && group.GetCount() > 0 {
			formatted.Min, formatted.Max = new(group.GetMin()), new(group.GetMax())
		}
	}
	if flags.isJSON {
		return printJSON(command.OutOrStdout(), output)
	}
	return errors.Join(printGroups(command.OutOrStdout(), output.Groups, request.GetValues()),
		printLine(command.ErrOrStderr(), "%s at %s in %s",
			formatQuantity(len(output.Groups), "group"), formatTimestamp(output.ReadTimestamp), formatDuration(duration)))
}

func printGroups(output io.Writer, groups []groupOutput, hasValues bool) error {
	headings := []string{"GROUP", "COUNT"}
	if hasValues {
		headings = append(headings, "SUM", "MIN", "MAX")
	}
	rows := newTable(output, headings...)
	for _, group := range groups {
		cells := []string{group.Key}
		for _, number := range []*int64{&group.Count, group.Sum, group.Min, group.Max} {
			if number != nil {
				cells = append(cells, strconv.FormatInt(*number, 10))
			} else if hasValues {
				cells = append(cells, "-")
			}
		}
		rows.addRow(cells...)
	}
	return rows.flushRows()
}
