package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
)

// oldestRangeCount ranges are listed, so that one outdated replica can be told from a general loss.
const oldestRangeCount = 5

type recoveryView struct {
	// IsRecovered is false for a preview. It is true, with only Generation, if nothing was left to do.
	IsRecovered        bool                   `json:"is_recovered"`
	Generation         meta.ClusterGeneration `json:"generation"`
	Survivors          []meta.NodeID          `json:"surviving_nodes,omitempty"`
	LostNodes          []meta.NodeID          `json:"lost_nodes,omitempty"`
	CompleteThrough    string                 `json:"complete_through,omitempty"`
	WriteFloor         string                 `json:"write_floor,omitempty"`
	MajorityRangeCount int                    `json:"majority_range_count"`
	MinorityRangeCount int                    `json:"minority_range_count"`
	OldestRanges       []recoveredRangeView   `json:"oldest_ranges"`
	EmptyRanges        []recoveredRangeView   `json:"ranges_without_survivor"`
}

type recoveredRangeView struct {
	Start           string `json:"start"`
	End             string `json:"end"`
	CompleteThrough string `json:"complete_through,omitempty"`
}

func (r *recoverRun) printNothingToDo(generation meta.ClusterGeneration) error {
	if r.output.isJSON {
		return printJSON(r.command.OutOrStdout(), recoveryView{IsRecovered: true, Generation: generation})
	}
	return printLine(r.command.OutOrStdout(), "All nodes of cluster generation %d are running. There is nothing left to recover.", generation)
}

func (r *recoverRun) printPlan(plan *recovery.Plan, isRecovered bool) error {
	empty := plan.ListEmptyRanges()
	minority := slices.DeleteFunc(slices.Clone(plan.Ranges), func(planned recovery.PlannedRange) bool { return planned.IsEmpty || planned.HasMajority })
	slices.SortStableFunc(minority, func(a, b recovery.PlannedRange) int { return cmp.Compare(a.Closed, b.Closed) })
	view := recoveryView{
		IsRecovered: isRecovered, Generation: plan.Generation, Survivors: plan.Survivors, LostNodes: plan.LostNodes,
		CompleteThrough: plan.CompleteThrough.String(), WriteFloor: plan.WriteFloor.String(),
		MajorityRangeCount: len(plan.Ranges) - len(minority) - len(empty), MinorityRangeCount: len(minority),
	}
	var oldestErr, emptyErr error
	view.OldestRanges, oldestErr = r.describeRanges(minority[:min(len(minority), oldestRangeCount)])
	view.EmptyRanges, emptyErr = r.describeRanges(empty)
	if err := cmp.Or(oldestErr, emptyErr); err != nil {
		return err
	}
	if r.output.isJSON {
		return printJSON(r.command.OutOrStdout(), view)
	}
	return printRecoveryText(r.command.OutOrStdout(), plan, &view)
}

func (r *recoverRun) describeRanges(ranges []recovery.PlannedRange) ([]recoveredRangeView, error) {
	views := make([]recoveredRangeView, len(ranges))
	for i, planned := range ranges {
		var startErr, endErr error
		views[i].Start, startErr = r.output.formatKey(planned.Info.Descriptor.Span.Start)
		views[i].End, endErr = r.output.formatKey(planned.Info.Descriptor.Span.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, err
		}
		if !planned.IsEmpty && r.output.isJSON {
			views[i].CompleteThrough = planned.Closed.String()
		} else if !planned.IsEmpty {
			views[i].CompleteThrough = formatTimestamp(int64(planned.Closed))
		}
	}
	return views, nil
}

func printRecoveryText(output io.Writer, plan *recovery.Plan, view *recoveryView) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Nodes:   %s surviving, %s lost\n", formatCount(len(view.Survivors)), formatCount(len(view.LostNodes)))
	fmt.Fprintf(&text, "Ranges:  %s with a majority, which lose nothing; %s with a minority; %s without a survivor\n",
		formatCount(view.MajorityRangeCount), formatCount(view.MinorityRangeCount), formatCount(len(view.EmptyRanges)))
	if plan.CompleteThrough != 0 {
		fmt.Fprintf(&text, "Data:    complete through %s in every range with a survivor\n", formatTimestamp(int64(plan.CompleteThrough)))
	}
	err := errors.Join(printRangeViews(&text, "Oldest ranges with a minority", view.OldestRanges), printRangeViews(&text, "Ranges without a survivor", view.EmptyRanges))
	switch {
	case view.IsRecovered:
		fmt.Fprintf(&text, "\nRecovered as cluster generation %d. New writes are above %s.\n", view.Generation, formatTimestamp(int64(plan.WriteFloor)))
	case len(view.EmptyRanges) > 0:
		text.WriteString("\nNothing has changed. To recover, add --confirm-stopped and --allow-empty-ranges.\n")
	default:
		text.WriteString("\nNothing has changed. To recover, add --confirm-stopped.\n")
	}
	_, writeErr := io.WriteString(output, text.String())
	return cmp.Or(err, writeErr)
}

func printRangeViews(text *strings.Builder, title string, ranges []recoveredRangeView) error {
	if len(ranges) == 0 {
		return nil
	}
	fmt.Fprintf(text, "\n%s:\n", title)
	rows := newTable(text, "START", "END", "COMPLETE THROUGH")
	for _, view := range ranges {
		rows.addRow(cmp.Or(view.Start, "(first key)"), cmp.Or(view.End, "(no end)"), cmp.Or(view.CompleteThrough, "-"))
	}
	return rows.flushRows()
}
