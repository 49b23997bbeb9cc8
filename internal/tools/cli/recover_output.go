package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
)

type recoveryOutput struct {
	// IsRecovered is false for a preview. It is true, with only Generation, if nothing was left to do.
	IsRecovered        bool                   `json:"is_recovered"`
	Generation         meta.ClusterGeneration `json:"generation"`
	NewClusterID       string                 `json:"new_cluster_id,omitempty"`
	Survivors          []meta.NodeID          `json:"surviving_nodes,omitempty"`
	LostNodes          []meta.NodeID          `json:"lost_nodes,omitempty"`
	PromotedRegions    []meta.Region          `json:"promoted_regions,omitempty"`
	CompleteThrough    string                 `json:"complete_through,omitempty"`
	WriteLowerBound    string                 `json:"write_floor,omitempty"`
	MajorityRangeCount int                    `json:"majority_range_count"`
	MinorityRangeCount int                    `json:"minority_range_count"`
	OldestRanges       []recoveredRangeOutput `json:"oldest_ranges"`
	EmptyRanges        []recoveredRangeOutput `json:"ranges_without_survivor"`
	transactionLossOutput
}

type recoveredRangeOutput struct {
	Start           string `json:"start"`
	End             string `json:"end"`
	CompleteThrough string `json:"complete_through,omitempty"`
	// RestoreFlags is set for a range without a survivor.
	RestoreFlags string `json:"restore_flags,omitempty"`
}

func (r *recoverRun) printNothingToDo(generation meta.ClusterGeneration) error {
	if r.output.isJSON {
		return printJSON(r.command.OutOrStdout(), recoveryOutput{IsRecovered: true, Generation: generation})
	}
	return printLine(r.command.OutOrStdout(), "All nodes of cluster generation %d are running. There is nothing left to recover.", generation)
}

func (r *recoverRun) printPlan(outcome *recovery.Outcome, isRecovered bool) error {
	document, err := r.describeOutcome(outcome, isRecovered)
	if err != nil {
		return err
	}
	if r.output.isJSON {
		return printJSON(r.command.OutOrStdout(), document)
	}
	return printRecoveryText(r.command.OutOrStdout(), outcome, &document)
}

func (r *recoverRun) describeOutcome(outcome *recovery.Outcome, isRecovered bool) (recoveryOutput, error) {
	document := recoveryOutput{
		IsRecovered: isRecovered, Generation: outcome.Generation, Survivors: outcome.Survivors, LostNodes: outcome.LostNodes,
		CompleteThrough: outcome.CompleteThrough.String(), WriteLowerBound: outcome.WriteLowerBound.String(),
		MajorityRangeCount: outcome.MajorityRangeCount, MinorityRangeCount: outcome.MinorityRangeCount, PromotedRegions: outcome.PromotedRegions,
	}
	if isRecovered {
		document.NewClusterID = outcome.NewClusterID
	}
	var oldestErr, emptyErr, transactionErr error
	document.OldestRanges, oldestErr = r.describeRanges(outcome.OldestRanges)
	document.EmptyRanges, emptyErr = r.describeRanges(outcome.ListEmptyRanges())
	document.transactionLossOutput, transactionErr = r.describeTransactionLosses(&outcome.Transactions)
	return document, cmp.Or(oldestErr, emptyErr, transactionErr)
}

func (r *recoverRun) describeRanges(ranges []recovery.Loss) ([]recoveredRangeOutput, error) {
	outputs := make([]recoveredRangeOutput, len(ranges))
	for i, loss := range ranges {
		var startErr, endErr error
		outputs[i].Start, startErr = r.output.formatKey(loss.Span.Start)
		outputs[i].End, endErr = r.output.formatKey(loss.Span.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, err
		}
		switch {
		case loss.IsEmpty:
			outputs[i].RestoreFlags = formatRestoreFlags(loss.Span)
		case r.output.isJSON:
			outputs[i].CompleteThrough = loss.CompleteThrough.String()
		default:
			outputs[i].CompleteThrough = formatCompleteThrough(loss.CompleteThrough)
		}
	}
	return outputs, nil
}

// formatRestoreFlags returns the flags that select exactly span. No command decodes the escape sequences of a printed key.
func formatRestoreFlags(span meta.Span) string {
	flags := "--encoding base64"
	if len(span.Start) > 0 {
		flags += " --start " + encodingBase64.formatText(span.Start)
	}
	if len(span.End) > 0 {
		flags += " --end " + encodingBase64.formatText(span.End)
	}
	return flags
}

// lowestTimestamp is Outcome.CompleteThrough if a range has no closed timestamp.
const lowestTimestamp hlc.Timestamp = 1

func formatCompleteThrough(timestamp hlc.Timestamp) string {
	if timestamp <= lowestTimestamp {
		return "no known timestamp"
	}
	return formatTimestamp(int64(timestamp))
}

func printRecoveryText(output io.Writer, outcome *recovery.Outcome, document *recoveryOutput) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Nodes:   %s surviving, %s lost\n", formatCount(len(document.Survivors)), formatCount(len(document.LostNodes)))
	fmt.Fprintf(&text, "Ranges:  %s with a majority, which lose nothing; %s with a minority; %s without a survivor\n",
		formatCount(document.MajorityRangeCount), formatCount(document.MinorityRangeCount), formatCount(len(document.EmptyRanges)))
	if outcome.CompleteThrough == lowestTimestamp {
		text.WriteString("Data:    some ranges are complete through no known timestamp, because their survivors have closed none\n")
	} else if outcome.CompleteThrough != 0 {
		fmt.Fprintf(&text, "Data:    complete through %s in every range with a survivor\n", formatTimestamp(int64(outcome.CompleteThrough)))
	}
	for _, region := range outcome.PromotedRegions {
		fmt.Fprintf(&text, "Region:  %s changes from read-only to ordinary, because fewer than three other nodes survive\n", region)
	}
	if outcome.NewClusterID != "" {
		fmt.Fprintf(&text, "Cluster: %s, because all nodes are copies at other addresses. Update --cluster-id before you add a node\n", cmp.Or(document.NewClusterID, "a new ID"))
	}
	err := errors.Join(
		printRangeOutputs(&text, "Oldest ranges with a minority", "COMPLETE THROUGH", document.OldestRanges),
		printRangeOutputs(&text, "Ranges without a survivor", "FLAGS FOR RESTORE", document.EmptyRanges),
		printTransactionLosses(&text, &document.transactionLossOutput))
	switch {
	case document.IsRecovered:
		fmt.Fprintf(&text, "\nRecovered as cluster generation %d. New writes are above %s.\n", document.Generation, formatTimestamp(int64(outcome.WriteLowerBound)))
	case len(document.EmptyRanges) > 0:
		text.WriteString("\nNothing has changed. To recover, add --confirm-stopped and --allow-empty-ranges.\n")
	default:
		text.WriteString("\nNothing has changed. To recover, add --confirm-stopped.\n")
	}
	if !document.IsRecovered && outcome.Transactions.MayBreakAtomicity() {
		text.WriteString("Keeping partial transactions also needs --allow-partial-transactions.\n")
	}
	_, writeErr := io.WriteString(output, text.String())
	return cmp.Or(err, writeErr)
}

func printRangeOutputs(text *strings.Builder, title, lastHeading string, ranges []recoveredRangeOutput) error {
	if len(ranges) == 0 {
		return nil
	}
	fmt.Fprintf(text, "\n%s:\n", title)
	rows := newTable(text, "START", "END", lastHeading)
	for _, document := range ranges {
		rows.addRow(cmp.Or(document.Start, "(first key)"), cmp.Or(document.End, "(no end)"), cmp.Or(document.CompleteThrough, document.RestoreFlags))
	}
	return rows.flushRows()
}
