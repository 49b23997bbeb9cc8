package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	handoverPollInterval = 250 * time.Millisecond
	handoverStallTimeout = 15 * time.Second
	// writeOffRepeatInterval is the period at which a stalled decommission of a written-off node is requested again.
	writeOffRepeatInterval = 3 * time.Second
	// majorityCheckTimeout lets the new leaseholders hear from their followers, and report that.
	majorityCheckTimeout = 3 * time.Second
	// maxFailedPolls lets a handover outlast an election of the system group.
	maxFailedPolls = 40
)

const writeOffNotice = `Restarted nodes were waiting for node %[1]d to confirm that their disks are current. They now go on without that.
If they are on their own disks, nothing is lost. If one was restored from a snapshot, this gives up the acknowledged writes
since then that only it and node %[1]d held, and the join of any node that is stopped. In that case keep the data directory of node %[1]d.`

type handoverOutput struct {
	Node           nodeOutput `json:"node"`
	LeaseCount     uint64     `json:"lease_count"`
	ReplicaCount   uint64     `json:"replica_count"`
	IsComplete     bool       `json:"is_complete"`
	AwaitedNodeIDs []uint32   `json:"awaited_node_ids,omitempty"`
	// IsNeededForMajority means that a drained node must keep running.
	IsNeededForMajority bool `json:"is_needed_for_majority,omitempty"`
	// IsWrittenOff means that the decommission has ended the wait of restarted nodes.
	IsWrittenOff bool `json:"is_written_off,omitempty"`
}

// handover is a drain or a decommission, as the command follows it.
type handover struct {
	// requestProgress starts the handover unless isCheckOnly, and reports on it.
	requestProgress func(ctx context.Context, node *rpcclient.Client, nodeID meta.NodeID, isCheckOnly bool) (*tidemarkv1.Progress, error)
	movesReplicas   bool
	stage           string
	conclusion      string

	isJSON, isCancelled, isDetached bool
	region                          meta.Region
}

func newDrainCommand() *cobra.Command {
	return newHandoverCommand(&cobra.Command{
		Use:   "drain [NODE_ID]",
		Short: "Move all leases off a node, before maintenance",
		Long: `Move all leases off a node (by default the one at --host), and wait until it has none.
The node keeps its replicas and serves follower reads. It takes leases again after a restart or --cancel.
SIGTERM drains a node too, so an ordinary restart does not need this command.`,
		Example: "  tidemark drain 4\n  tidemark drain 4 --cancel",
		Args:    requireArguments("[NODE_ID]"),
	}, &handover{
		stage: "Draining", conclusion: "holds no leases and can be stopped",
		requestProgress: func(ctx context.Context, node *rpcclient.Client, nodeID meta.NodeID, isCheckOnly bool) (*tidemarkv1.Progress, error) {
			response, err := node.Drain(ctx, &tidemarkv1.DrainRequest{NodeId: uint32(nodeID), IsCheckOnly: isCheckOnly})
			return response.GetProgress(), err
		},
	})
}

func newDecommissionCommand() *cobra.Command {
	return newHandoverCommand(&cobra.Command{
		Use:   "decommission [NODE_ID]",
		Short: "Move all replicas off a node and remove it from the cluster",
		Long: `Move all replicas off a node, live or dead, and remove it for good. The command is refused if too few
nodes would remain. Interrupting it does not stop the decommission; run it again to follow the progress.
If no other node can take the voters without giving a region a majority, it waits for one; --region gives up a region.
If the node is down and a restarted node waits for it, its ID is revoked: it cannot return, and --cancel is refused.
If that restarted node is on an old disk, the writes that only the two held are lost.`,
		Example: "  tidemark decommission 4\n  tidemark decommission 4 --cancel\n  tidemark decommission --region eu-west",
		Args:    requireArguments("[NODE_ID]"),
	}, &handover{
		stage: "Decommissioning", conclusion: "is removed; its process and data directory are no longer needed", movesReplicas: true,
		requestProgress: func(ctx context.Context, node *rpcclient.Client, nodeID meta.NodeID, isCheckOnly bool) (*tidemarkv1.Progress, error) {
			response, err := node.Decommission(ctx, &tidemarkv1.DecommissionRequest{NodeId: uint32(nodeID), IsCheckOnly: isCheckOnly})
			return response.GetProgress(), err
		},
	})
}

func newHandoverCommand(command *cobra.Command, h *handover) *cobra.Command {
	addJSONFlag(command, &h.isJSON)
	command.Flags().BoolVar(&h.isCancelled, "cancel", false, "return the node to service")
	command.Flags().BoolVar(&h.isDetached, "no-wait", false, "start or check the handover, and return at once")
	if h.movesReplicas {
		h.registerRegionFlag(command)
	}
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, arguments []string) error {
		if h.region != "" {
			return h.decommissionRegion(command, node)
		}
		nodeID, err := resolveNodeID(command.Context(), node, arguments)
		if err != nil {
			return err
		}
		progress, err := h.runHandover(command, node, nodeID)
		if err != nil {
			return err
		}
		return h.printResult(command, progress)
	})
	return command
}

// resolveNodeID returns the ID in the optional argument, or else that of the connected node.
func resolveNodeID(ctx context.Context, node *rpcclient.Client, arguments []string) (meta.NodeID, error) {
	if len(arguments) > 0 {
		return parseNodeID(arguments[0])
	}
	response, err := node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
	return meta.NodeID(response.GetTopology().GetNodeId()), err
}

func (h *handover) runHandover(command *cobra.Command, node *rpcclient.Client, nodeID meta.NodeID) (*tidemarkv1.Progress, error) {
	ctx := command.Context()
	if h.isCancelled {
		response, err := node.Decommission(ctx, &tidemarkv1.DecommissionRequest{NodeId: uint32(nodeID), IsCancelled: true})
		return response.GetProgress(), err
	}
	progress, err := h.requestProgress(ctx, node, nodeID, false)
	if err != nil || h.isDetached {
		return progress, err
	}
	return h.followHandover(command, node, nodeID, progress)
}

// followHandover polls from progress on, until the handover is complete or needs the operator to act on other nodes.
func (h *handover) followHandover(
	command *cobra.Command, node *rpcclient.Client, nodeID meta.NodeID, progress *tidemarkv1.Progress,
) (*tidemarkv1.Progress, error) {
	ctx := command.Context()
	line := newProgressLine(command.ErrOrStderr())
	defer line.eraseLine()
	remainder, changedAt, requestedAt := "", time.Now(), time.Now()
	for failedPollCount := 0; !progress.GetIsComplete() || progress.GetIsNeededForMajority() && time.Since(changedAt) < majorityCheckTimeout; {
		if len(progress.GetAwaitedNodeIds()) > 0 {
			break
		}
		details := h.describeRemainder(progress)
		if details != remainder {
			remainder, changedAt = details, time.Now()
		} else if time.Since(changedAt) > handoverStallTimeout {
			details += "; stalled: no other node takes them"
		}
		line.showProgress(fmt.Sprintf("%s node %d", h.stage, nodeID), details)
		time.Sleep(handoverPollInterval)
		// Repeating the first request would undo a --cancel from another terminal. But a write-off is final,
		// and each leader of the system group needs the request before it gives up the node's region.
		isRepeated := h.movesReplicas && progress.GetIsWrittenOff() && min(time.Since(changedAt), time.Since(requestedAt)) > writeOffRepeatInterval
		if isRepeated {
			requestedAt = time.Now()
		}
		switch latest, err := h.requestProgress(ctx, node, nodeID, !isRepeated); {
		case err == nil:
			progress, failedPollCount = latest, 0
		case (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)) && failedPollCount < maxFailedPolls:
			failedPollCount++
		case errors.Is(err, client.ErrConditionFailed):
			return nil, err
		default:
			return nil, markHandoverStarted(fmt.Errorf("node %d had %s; run the command again to follow it: %w", nodeID, remainder, err))
		}
	}
	return progress, nil
}

// markHandoverStarted makes a failure outcome_unknown, because any other code says that the command had no effect.
func markHandoverStarted(err error) error {
	if errors.Is(err, context.Canceled) {
		return err
	}
	return meta.NewError(meta.CodeOutcomeUnknown, "%v", err)
}

func (h *handover) describeRemainder(progress *tidemarkv1.Progress) string {
	leases := formatQuantity(progress.GetLeaseCount(), "lease")
	if h.movesReplicas {
		return formatQuantity(progress.GetReplicaCount(), "replica") + " and " + leases + " left"
	}
	return leases + " left"
}

func (h *handover) printResult(command *cobra.Command, progress *tidemarkv1.Progress) error {
	document := handoverOutput{
		Node: newNodeOutput(progress.GetNode()), LeaseCount: progress.GetLeaseCount(),
		ReplicaCount: progress.GetReplicaCount(), IsComplete: progress.GetIsComplete(), AwaitedNodeIDs: progress.GetAwaitedNodeIds(),
		IsNeededForMajority: progress.GetIsNeededForMajority(), IsWrittenOff: progress.GetIsWrittenOff(),
	}
	if document.IsWrittenOff {
		_, _ = fmt.Fprintf(command.ErrOrStderr(), writeOffNotice+"\n", document.Node.ID) // The result follows, also if this fails.
	}
	switch output := command.OutOrStdout(); {
	case h.isJSON:
		return printJSON(output, document)
	case h.isCancelled:
		return printLine(output, "Node %d is in service.", document.Node.ID)
	case len(document.AwaitedNodeIDs) > 0:
		return printLine(output, "Node %d is revoked. The cluster also waits for nodes %v: start or decommission them.", document.Node.ID, document.AwaitedNodeIDs)
	case document.IsNeededForMajority:
		return printLine(output, "Node %d holds no leases, but ranges or the system group may have no majority without it. See 'tidemark status' before you stop it.", document.Node.ID)
	case document.IsComplete && document.IsWrittenOff:
		return printLine(output, "Node %d is removed.", document.Node.ID)
	case document.IsComplete:
		return printLine(output, "Node %d %s.", document.Node.ID, h.conclusion)
	default:
		return printLine(output, "%s node %d: %s.", h.stage, document.Node.ID, h.describeRemainder(progress))
	}
}
