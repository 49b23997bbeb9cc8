package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const readHelp = `
Rows go to standard output as KEY<tab>VALUE, with control characters escaped. The timestamp and the replicas
that answered go to standard error. Without a time flag the read is strong, and the leaseholder answers.`

// readFlags select a read's timestamp and route.
type readFlags struct {
	outputFlags
	staleness, maxStaleness time.Duration
	timestamp, minTimestamp timestampValue
	route                   client.Route
	trustsLease             bool
}

func (f *readFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.staleness, "staleness", 0, "read exactly this long ago; from 3s on, a nearby follower answers")
	flags.Var(&f.timestamp, "timestamp", "read at exactly this time, in Unix nanoseconds or RFC 3339")
	flags.DurationVar(&f.maxStaleness, "max-staleness", 0, "read the newest data that the nearest replicas have, at most this old")
	flags.Var(&f.minTimestamp, "min-timestamp", "read the newest data that the nearest replicas have, at or after this time")
	flags.BoolVar(&f.trustsLease, "trust-lease", false, "save a strong read one round trip; it can then miss writes after a pause of the leaseholder's machine")
	command.MarkFlagsMutuallyExclusive("staleness", "timestamp", "max-staleness", "min-timestamp", "trust-lease")
	addChoiceFlag(command, &f.route, "route", "which replica answers, as seen from --host",
		client.RouteNearest, client.RouteNearestOnly, client.RouteLeaseholder, client.RouteLocal)
	f.outputFlags.registerFlags(command)
}

// newReadContext applies one --timeout to a read and to the checks of its RFC 3339 time.
func newReadContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	timeout, _ := command.Flags().GetDuration("timeout") // runWithNode has registered the flag.
	return context.WithTimeout(command.Context(), timeout)
}

func (f *readFlags) checkTimeFlags(ctx context.Context, node *rpcclient.Client) error {
	canWait := f.route != client.RouteLocal && f.route != client.RouteNearestOnly
	return cmp.Or(f.timestamp.checkTimeOfDay(ctx, node, false, canWait), f.minTimestamp.checkTimeOfDay(ctx, node, true, canWait))
}

func (f *readFlags) buildOptions(ctx context.Context, command *cobra.Command, node *rpcclient.Client) (*tidemarkv1.ReadOptions, error) {
	if err := f.checkTimeFlags(ctx, node); err != nil {
		return nil, err
	}
	maxStaleness := f.maxStaleness
	if staleness := max(f.staleness, maxStaleness); staleness > 0 {
		_, reduction, err := node.WaitForConfirmedClock(ctx, staleness, maxStaleness > 0)
		if err != nil {
			return nil, err
		}
		maxStaleness -= reduction
	}
	options := &tidemarkv1.ReadOptions{Route: tidemarkv1.Route(tidemarkv1.Route_value["ROUTE_"+strings.ToUpper(string(f.route))])}
	options.TrustLease = f.trustsLease
	switch {
	case command.Flags().Changed("staleness"):
		options.Time = &tidemarkv1.ReadOptions_Staleness{Staleness: durationpb.New(f.staleness)}
	case command.Flags().Changed("max-staleness"):
		options.Time = &tidemarkv1.ReadOptions_MaxStaleness{MaxStaleness: durationpb.New(maxStaleness)}
	case f.timestamp.isSet:
		options.Time = &tidemarkv1.ReadOptions_Timestamp{Timestamp: int64(f.timestamp.timestamp)}
	case f.minTimestamp.isSet:
		options.Time = &tidemarkv1.ReadOptions_MinTimestamp{MinTimestamp: int64(f.minTimestamp.timestamp)}
	}
	return options, nil
}

// recheckTimeOfDay follows a read, because node may have restarted or learned of a correction of the cluster time since buildOptions.
func (f *readFlags) recheckTimeOfDay(ctx context.Context, node *rpcclient.Client, readTimestamp client.Timestamp) error {
	if err := f.checkTimeFlags(ctx, node); err != nil || !f.minTimestamp.isTimeOfDay {
		return err
	}
	return meta.CheckTimeOfDayBound(readTimestamp, f.minTimestamp.timestamp)
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read keys at one timestamp",
		Long:  "Read keys at one timestamp. Absent keys have no row, and are not an error except with --raw.\n" + readHelp,
		Example: `  tidemark get shipment/0000000042 --staleness 3s
  tidemark get shipment/0000000001 shipment/0000009999 --json
  tidemark get label/42 --raw > label.pdf`,
		Args: requireArguments("KEY..."),
	}
	var flags readFlags
	flags.registerFlags(command)
	isRaw := command.Flags().Bool("raw", false, "print only the value of one key, unaltered except on a terminal")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		if *isRaw && len(arguments) > 1 {
			return newUsageError("--raw takes one key, got %d", len(arguments))
		}
		ctx, cancel := newReadContext(command)
		defer cancel()
		options, err := flags.buildOptions(ctx, command, node)
		if err != nil {
			return err
		}
		request := &tidemarkv1.GetRequest{Options: options}
		for _, argument := range arguments {
			key, err := flags.encoding.decodeArgument("key", argument)
			if err != nil {
				return err
			}
			request.Keys = append(request.Keys, key)
		}
		printer := newReadPrinter(command, flags.outputFlags)
		response, err := node.Get(ctx, request)
		if err != nil {
			return err
		}
		if err := flags.recheckTimeOfDay(ctx, node, client.Timestamp(response.GetReadTimestamp())); err != nil {
			return err
		}
		if *isRaw {
			return printRawValue(command, arguments[0], response.GetItems())
		}
		if err := printer.addPage(response); err != nil {
			return err
		}
		return printer.printSummary(fmt.Sprintf("%d of %s", len(response.GetItems()), formatQuantity(len(arguments), "key")), "")
	})
	return command
}

func printRawValue(command *cobra.Command, key string, items []*tidemarkv1.Item) error {
	if len(items) == 0 {
		return fmt.Errorf("key %q does not exist", key)
	}
	if isTerminal(command.OutOrStdout()) {
		return printLine(command.OutOrStdout(), "%s", items[0].GetValue())
	}
	_, err := command.OutOrStdout().Write(items[0].GetValue())
	return err
}

type scanFlags struct {
	readFlags
	interval              intervalFlags
	cursor                string
	isReverse, isKeysOnly bool
	rowLimit              uint
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "Read a key prefix or interval at one timestamp",
		Long:  "Read the keys with a prefix, or from --start up to but not including --end, in key order and at one timestamp.\n" + readHelp,
		Example: `  tidemark scan shipment/ --limit 5 --staleness 3s
  tidemark scan --start shipment/0000000100 --end shipment/0000000200 --json`,
		Args: requireArguments("[PREFIX]"),
	}
	var flags scanFlags
	flags.interval.registerFlags(command)
	command.Flags().BoolVar(&flags.isReverse, "reverse", false, "print the same keys in descending order")
	command.Flags().BoolVar(&flags.isKeysOnly, "keys-only", false, "omit the values")
	command.Flags().UintVar(&flags.rowLimit, "limit", 1000, "most `rows` to print; 0 means all")
	command.Flags().StringVar(&flags.cursor, "cursor", "", "continue the scan that printed this `cursor`, at its timestamp")
	refuseEmptyFlags(command.Flags(), "cursor")
	flags.registerFlags(command)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		interval, err := flags.interval.decodeInterval(flags.outputFlags, arguments)
		if err != nil {
			return err
		}
		return runScan(command, node, &flags, interval)
	})
	return command
}

func runScan(command *cobra.Command, node *rpcclient.Client, flags *scanFlags, interval client.Interval) error {
	if flags.cursor != "" {
		flags.minTimestamp = timestampValue{} // The cursor overrides it.
	}
	ctx, cancel := newReadContext(command)
	defer cancel()
	options, err := flags.buildOptions(ctx, command, node)
	if err != nil {
		return err
	}
	request := &tidemarkv1.ScanRequest{
		Prefix: interval.Prefix, Start: interval.Start, End: interval.End, Reverse: flags.isReverse, Cursor: flags.cursor, Options: options,
	}
	printer := newReadPrinter(command, flags.outputFlags)
	printer.omitsValues = flags.isKeysOnly
	// node applies --timeout to each further page.
	for rowCount, pageCtx := uint(0), ctx; ; pageCtx = command.Context() {
		request.Limit, request.KeysOnly = meta.MaxRequestKeys, flags.isKeysOnly
		if flags.rowLimit > 0 {
			request.Limit = uint32(min(flags.rowLimit-rowCount, meta.MaxRequestKeys))
		}
		response, err := node.Scan(pageCtx, request)
		if err == nil && request.GetCursor() == "" {
			err = flags.recheckTimeOfDay(ctx, node, client.Timestamp(response.GetReadTimestamp()))
		}
		if err != nil {
			return err
		}
		if err := printer.addPage(response); err != nil {
			return err
		}
		rowCount += uint(len(response.GetItems()))
		if response.GetCursor() == "" || flags.rowLimit > 0 && rowCount >= flags.rowLimit {
			return printer.printSummary(formatQuantity(uint64(rowCount), "row"), response.GetCursor())
		}
		request.Cursor, request.Options = response.GetCursor(), &tidemarkv1.ReadOptions{Route: request.GetOptions().GetRoute()}
	}
}
