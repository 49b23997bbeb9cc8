package cli

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/tools/recoveryclient"
)

const (
	// recoveryTimeout allows for a node that replays its log and deletes outdated replicas.
	recoveryTimeout                            = 5 * time.Minute
	writablePollInterval, writableStallTimeout = time.Second, time.Minute
)

// recoverRun is one run of the recover command.
type recoverRun struct {
	host                               hostFlags
	output                             outputFlags
	lostNodes, lostRegions, otherHosts []string
	isConfirmed, allowsEmptyRanges     bool
	allowsPartialTransactions          bool
	allowsUnchecked, isClockConfirmed  bool

	command *cobra.Command
}

func newRecoverCommand() *cobra.Command {
	r := &recoverRun{}
	r.command = &cobra.Command{
		Use:   "recover",
		Short: "Continue a cluster whose majority is lost, restored or at new addresses",
		Long: `Continue a cluster from the nodes that survive, when the others will never return. It can give up acknowledged writes.
It also restores a cluster from copies of its data directories, and accepts new addresses of a majority, which loses nothing.

Name every node that does not answer as lost. The command then shows through which timestamp the survivors have all data,
and the ranges without a survivor. It changes nothing until you add --confirm-stopped.

All survivors restart within their processes, in a new cluster generation that rejects the lost nodes.
The command connects to each of them, and waits until all ranges take writes. If it is interrupted or fails, run it again.`,
		Example: `  tidemark recover --lost-regions us-west,eu-west
  tidemark recover --lost-regions us-west,eu-west --lost-nodes 7 --confirm-stopped`,
		Args: requireArguments(),
		RunE: func(*cobra.Command, []string) error { return r.recoverCluster() },
	}
	r.host.registerFlags(r.command, recoveryTimeout)
	r.output.registerFlags(r.command)
	flags := r.command.Flags()
	flags.Lookup("host").Usage = "gRPC `address` of any surviving node"
	flags.StringSliceVar(&r.lostNodes, "lost-nodes", nil, "`IDs` of lost nodes")
	flags.StringSliceVar(&r.lostRegions, "lost-regions", nil, "`regions` whose nodes are all lost")
	flags.StringSliceVar(&r.otherHosts, "other-hosts", nil, "`addresses` of survivors that no other survivor knows")
	flags.BoolVar(&r.isConfirmed, "confirm-stopped", false, "confirm that the lost nodes and the originals of copies stay stopped, and recover")
	flags.BoolVar(&r.isClockConfirmed, "confirm-clock", false, "confirm that the survivors' wall clocks are right, if they expire rows with a TTL")
	flags.BoolVar(&r.allowsPartialTransactions, "allow-partial-transactions", false, "keep the transactions of which only some ranges survive")
	flags.BoolVar(&r.allowsEmptyRanges, "allow-empty-ranges", false, "restart the ranges without a survivor empty")
	flags.BoolVar(&r.allowsUnchecked, "allow-unchecked", false, "count a lost node as stopped if its name does not resolve or its network has no route")
	return r.command
}

func (r *recoverRun) newCoordinator() (*recovery.Coordinator, error) {
	config, err := r.host.loadConfig()
	if err != nil {
		return nil, err
	}
	request := recovery.Request{Addresses: append([]string{config.Address}, r.otherHosts...)}
	for _, text := range r.lostNodes {
		nodeID, err := parseNodeID(text)
		if err != nil {
			return nil, err
		}
		request.LostNodes = append(request.LostNodes, nodeID)
	}
	for _, region := range r.lostRegions {
		request.LostRegions = append(request.LostRegions, meta.Region(region))
	}
	endpoints := recoveryclient.NewEndpoints(r.command.Context(), config, r.allowsUnchecked)
	return recovery.NewCoordinator(endpoints, recovery.AttemptID(rand.Uint64()|1), request)
}

func (r *recoverRun) recoverCluster() error {
	coordinator, err := r.newCoordinator()
	if err != nil {
		return err
	}
	return r.runCoordinator(coordinator)
}

func (r *recoverRun) runCoordinator(coordinator *recovery.Coordinator) error {
	if coordinator.IsCommitUnfinished() {
		if !r.isConfirmed {
			return meta.NewError(meta.CodeConditionFailed, "only some survivors have started cluster generation %d; add --confirm-stopped to finish that recovery", coordinator.GetGeneration())
		}
		if err := coordinator.FinishCommit(); err != nil {
			return newUnfinishedError(err)
		}
	}
	preview := coordinator.Preview()
	switch unreported := coordinator.GetUnreportedOutcome(); {
	case preview == nil && unreported == nil:
		// An earlier run may have been interrupted after its report.
		if err := r.waitForWrites(coordinator); err != nil {
			return err
		}
		return r.printNothingToDo(coordinator.GetGeneration())
	case preview == nil:
		return r.finishRecovery(coordinator, unreported)
	case !r.isConfirmed:
		return r.printPlan(preview.Outcome, false)
	}
	if err := r.checkPlan(preview); err != nil {
		return err
	}
	line := newProgressLine(r.command.ErrOrStderr())
	line.showProgress("Recovering", formatQuantity(len(preview.Survivors), "node")+" will restart")
	plan, err := coordinator.Recover(preview, r.checkPlan)
	if line.eraseLine(); err != nil {
		return newUnfinishedError(err)
	}
	return r.finishRecovery(coordinator, plan.Outcome)
}

// finishRecovery prints the outcome of a committed plan, and waits until the ranges take writes.
func (r *recoverRun) finishRecovery(coordinator *recovery.Coordinator, outcome *recovery.Outcome) error {
	if err := r.printPlan(outcome, true); err != nil || !r.isConfirmed {
		return err
	}
	if err := coordinator.RemoveOutcome(outcome); err != nil {
		fmt.Fprintf(r.command.ErrOrStderr(), "Warning: the report of a later recovery may include this one: %v\n", err)
	}
	return r.waitForWrites(coordinator)
}

// waitForWrites does nothing in a preview.
func (r *recoverRun) waitForWrites(coordinator *recovery.Coordinator) error {
	if !r.isConfirmed {
		return nil
	}
	if err := r.waitForWritableRanges(coordinator); err != nil {
		return fmt.Errorf("nothing is left to recover, but some ranges may take no writes yet; see \"tidemark status\", or run the command again to wait: %w", err)
	}
	return nil
}

// waitForWritableRanges returns nil once every range has had a leaseholder that takes writes.
func (r *recoverRun) waitForWritableRanges(coordinator *recovery.Coordinator) error {
	line := newProgressLine(r.command.ErrOrStderr())
	defer line.eraseLine()
	for previousCount, changedAt := 0, time.Now(); ; {
		rangeCount, err := coordinator.CountUnwritableRanges()
		switch {
		case err != nil || rangeCount == 0:
			return err
		case rangeCount != previousCount:
			previousCount, changedAt = rangeCount, time.Now()
		case time.Since(changedAt) > writableStallTimeout:
			return meta.NewError(meta.CodeUnavailable, "none of the remaining %s has become writable within %v", formatQuantity(rangeCount, "range"), writableStallTimeout)
		}
		line.showProgress("Resuming", "writes wait in "+formatQuantity(rangeCount, "range"))
		if err := retry.SleepFor(r.command.Context(), writablePollInterval); err != nil {
			return err
		}
	}
}

func (r *recoverRun) checkPlan(plan *recovery.Plan) error {
	if plan.UnconfirmedStep != 0 && !r.isClockConfirmed {
		return meta.NewError(meta.CodeConditionFailed, "the survivors' wall clocks show %s, which would shorten every TTL by %v; "+
			"add --confirm-clock if that time is right, and otherwise correct the clocks",
			plan.WriteLowerBound.Time().Format(time.RFC3339), plan.UnconfirmedStep.Round(time.Second))
	}
	if emptyCount := len(plan.ListEmptyRanges()); emptyCount > 0 && !r.allowsEmptyRanges {
		return meta.NewError(meta.CodeConditionFailed,
			"no replica of %s survives; list them without --confirm-stopped, and add --allow-empty-ranges to give up their data", formatQuantity(emptyCount, "range"))
	}
	_, err := r.describeOutcome(plan.Outcome, false) // A key that --encoding cannot show must stop the command before it commits.
	return cmp.Or(r.checkAtomicity(plan), err)
}

func newUnfinishedError(cause error) error {
	return fmt.Errorf("the recovery is unfinished, and nodes may be suspended until you run the command again: %w", cause)
}
