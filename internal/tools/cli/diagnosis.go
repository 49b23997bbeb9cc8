package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const causeNone = string(store.LagNone)

type diagnosisOutput struct {
	Range    rangeOutput     `json:"range"`
	Replicas []replicaOutput `json:"replicas"`
}

type replicaOutput struct {
	RangeID         meta.RangeID  `json:"range_id"`
	NodeID          meta.NodeID   `json:"node_id"`
	Region          string        `json:"region"`
	Error           string        `json:"error,omitempty"`
	IsLeaseholder   bool          `json:"is_leaseholder"`
	Term            meta.Term     `json:"term"`
	AppliedIndex    meta.LogIndex `json:"applied_index"`
	AnnouncedIndex  meta.LogIndex `json:"announced_index"`
	ClosedTimestamp int64         `json:"closed_timestamp,string"`
	SizeBytes       int64         `json:"size_bytes"`
	Lag             milliseconds  `json:"lag_ms"`
	Cause           string        `json:"cause"`
	Explanation     string        `json:"explanation"`
}

func newReplicaOutput(status *tidemarkv1.ReplicaStatus) replicaOutput {
	return replicaOutput{
		RangeID: meta.RangeID(status.GetRange().GetRangeId()), NodeID: meta.NodeID(status.GetNodeId()), Region: status.GetRegion(),
		Error: status.GetError(), IsLeaseholder: status.GetIsServing(), Term: meta.Term(status.GetTerm()),
		AppliedIndex: meta.LogIndex(status.GetAppliedIndex()), AnnouncedIndex: meta.LogIndex(status.GetAnnouncedIndex()),
		ClosedTimestamp: status.GetClosedTimestamp(), SizeBytes: status.GetSizeBytes(), Lag: milliseconds(status.GetLag().AsDuration()),
		Cause: status.GetCause(), Explanation: status.GetExplanation(),
	}
}

func diagnoseKey(command *cobra.Command, node *rpcclient.Client, keyText string, output outputFlags) error {
	key, err := output.encoding.decodeArgument("--key", keyText)
	if err != nil {
		return err
	}
	response, err := node.DiagnoseKey(command.Context(), &tidemarkv1.DiagnoseKeyRequest{Key: key})
	if err != nil {
		return err
	}
	var document diagnosisOutput
	if document.Range, err = newRangeOutput(response.GetRange(), output); err != nil {
		return err
	}
	for _, replica := range response.GetReplicas() {
		document.Replicas = append(document.Replicas, newReplicaOutput(replica))
	}
	if output.isJSON {
		return printJSON(command.OutOrStdout(), document)
	}
	return printDiagnosis(command.OutOrStdout(), document)
}

func printDiagnosis(output io.Writer, document diagnosisOutput) error {
	if err := printRangeTable(output, document.Range); err != nil {
		return err
	}
	fmt.Fprintln(output)
	rows := newTable(output, "NODE", "REGION", "ROLE", "TERM", "APPLIED", "ANNOUNCED", "LAG", "CAUSE")
	var findings []string
	for _, replica := range document.Replicas {
		if replica.Error != "" {
			rows.addRow(formatNumber(replica.NodeID), replica.Region, "-", "-", "-", "-", "-", "no answer")
			findings = append(findings, fmt.Sprintf("node %d: %s", replica.NodeID, replica.Error))
			continue
		}
		role, lag := "follower", replica.Lag.String()
		if replica.IsLeaseholder {
			role = "leaseholder"
		}
		if replica.ClosedTimestamp == 0 {
			lag = "-"
		}
		rows.addRow(formatNumber(replica.NodeID), replica.Region, role, formatNumber(replica.Term),
			formatNumber(replica.AppliedIndex), formatNumber(replica.AnnouncedIndex), lag, replica.Cause)
		if replica.Cause != causeNone {
			findings = append(findings, fmt.Sprintf("node %d: %s", replica.NodeID, replica.Explanation))
		}
	}
	if err := rows.flushRows(); err != nil {
		return err
	}
	if len(findings) == 0 {
		fmt.Fprintln(output, "\nNo replica is behind.")
	}
	statusPrinter{output: output}.printList("Why", findings, len(findings))
	return nil
}
