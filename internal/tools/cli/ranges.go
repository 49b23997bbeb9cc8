package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const rangePageSize = 5000

type rangeListOutput struct {
	Ranges []rangeOutput `json:"ranges"`
	// NextStart is the --start of the next page, if there is one.
	NextStart string `json:"next_start,omitempty"`
}

func newRangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ranges",
		Short:   "List ranges with their replicas and leaseholders",
		Long:    "List ranges in key order, as the directory knows them. 'tidemark status --key KEY' asks the replicas themselves.",
		Example: "  tidemark ranges --limit 10\n  tidemark ranges --key shipment/0000000042 --json",
		Args:    requireArguments(),
	}
	var output outputFlags
	output.registerFlags(command)
	keyText := command.Flags().String("key", "", "list only the range that holds this `key`")
	startText := command.Flags().String("start", "", "start with the range that holds this `key`")
	limit := command.Flags().Uint("limit", 1000, "most `ranges` to list; 0 means all")
	command.MarkFlagsMutuallyExclusive("key", "start")
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, _ []string) error {
		startKey, err := output.encoding.decodeArgument("key", cmp.Or(*keyText, *startText))
		if err != nil {
			return err
		}
		isOneRange := command.Flags().Changed("key")
		if isOneRange {
			*limit = 1
		}
		list, err := listRanges(command.Context(), node, startKey, *limit, output)
		if err != nil {
			return err
		}
		if isOneRange {
			list.NextStart = ""
		}
		return printRanges(command, list, output.isJSON)
	})
	return command
}

func listRanges(ctx context.Context, node *rpcclient.Client, startKey []byte, limit uint, output outputFlags) (rangeListOutput, error) {
	var list rangeListOutput
	for {
		pageSize := uint(rangePageSize)
		if limit > 0 {
			pageSize = min(pageSize, limit-uint(len(list.Ranges)))
		}
		page, err := node.Directory.ListRanges(ctx, &tidemarkv1.ListRangesRequest{StartKey: startKey, Limit: uint32(pageSize)})
		if err != nil || len(page.GetRanges()) == 0 {
			return list, err
		}
		for _, location := range page.GetRanges() {
			document, err := newRangeOutput(location, output)
			if err != nil {
				return list, err
			}
			list.Ranges, list.NextStart, startKey = append(list.Ranges, document), document.End, location.GetEnd()
		}
		if len(startKey) == 0 || uint(len(list.Ranges)) == limit {
			return list, nil
		}
	}
}

func printRanges(command *cobra.Command, list rangeListOutput, isJSON bool) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), list)
	}
	if err := printRangeTable(command.OutOrStdout(), list.Ranges...); err != nil || list.NextStart == "" {
		return err
	}
	return printLine(command.ErrOrStderr(), "More ranges follow: pass --start %s, or --limit 0 for all.", list.NextStart)
}

func printRangeTable(output io.Writer, ranges ...rangeOutput) error {
	rows := newTable(output, "RANGE", "START", "END", "LEASEHOLDER", "REPLICAS")
	for _, document := range ranges {
		leaseholder := "unknown"
		if document.Leaseholder != 0 {
			leaseholder = formatNumber(document.Leaseholder)
		}
		replicas := strings.Trim(fmt.Sprint(document.Replicas), "[]")
		if len(document.NonVoters) > 0 {
			replicas += ", non-voting " + strings.Trim(fmt.Sprint(document.NonVoters), "[]")
		}
		rows.addRow(formatNumber(document.RangeID), cmp.Or(document.Start, "(first key)"), cmp.Or(document.End, "(no end)"),
			leaseholder, replicas)
	}
	return rows.flushRows()
}

// printRange follows a change of the range. It fails with outcome_unknown, because any other exit code says that the command had no effect.
func printRange(output io.Writer, encoded *tidemarkv1.Range, flags outputFlags) error {
	document, err := newRangeOutput(encoded, flags)
	if err == nil && flags.isJSON {
		err = printJSON(output, document)
	} else if err == nil {
		err = printRangeTable(output, document)
	}
	if err != nil {
		return meta.NewError(meta.CodeOutcomeUnknown, "the command has taken effect, but printing its range failed: %v", err)
	}
	return nil
}

func newSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "split KEY",
		Short:   "Make a key the start of a range",
		Long:    "Split the range that holds KEY, and print the range that starts at KEY.\nKEY stays the start of a range until 'tidemark unsplit'. Ranges also split and merge by themselves.",
		Example: "  tidemark split shipment/0000000050",
		Args:    requireArguments("KEY"),
	}
	var output outputFlags
	output.registerFlags(command)
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, arguments []string) error {
		key, err := output.encoding.decodeArgument("key", arguments[0])
		if err != nil {
			return err
		}
		response, err := node.Split(command.Context(), &tidemarkv1.SplitRequest{Key: key})
		if err != nil {
			return err
		}
		return printRange(command.OutOrStdout(), response.GetRange(), output)
	})
	return command
}

func newTransferLeaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-lease KEY NODE_ID",
		Short: "Move a range's lease to another of its replicas",
		Long: `Move the lease of the range that holds KEY to a node that has a replica of it.
Rebalancing may move it again; 'tidemark lease-preference' keeps leases in a region.`,
		Example: "  tidemark ranges --key shipment/0000000042\n  tidemark transfer-lease shipment/0000000042 3",
		Args:    requireArguments("KEY", "NODE_ID"),
	}
	var output outputFlags
	output.registerFlags(command)
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, arguments []string) error {
		key, keyErr := output.encoding.decodeArgument("key", arguments[0])
		nodeID, nodeIDErr := parseNodeID(arguments[1])
		if err := errors.Join(keyErr, nodeIDErr); err != nil {
			return err
		}
		response, err := node.TransferLease(command.Context(), &tidemarkv1.TransferLeaseRequest{Key: key, NodeId: uint32(nodeID)})
		if err != nil {
			return err
		}
		return printRange(command.OutOrStdout(), response.GetRange(), output)
	})
	return command
}
