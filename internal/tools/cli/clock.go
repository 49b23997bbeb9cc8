package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func newClockCommand() *cobra.Command {
	return newParentCommand(&cobra.Command{
		Use:   "clock",
		Short: "Decide whether the cluster time follows wall clocks that are far ahead",
		Long: "After a long outage of all nodes, or a jump of most wall clocks, rows with a TTL are refused until you decide.\n" +
			"'tidemark status' shows the time of those clocks. Compare it with a clock that you trust.",
		Example: "  tidemark status\n  tidemark clock confirm",
	},
		newClockDecisionCommand("confirm", "Step the cluster time to the wall clocks, which expires the rows within the step",
			"Confirmed. Within seconds, the cluster time steps forward by %v.\n"),
		newClockDecisionCommand("reject", "Ignore the lead of the wall clocks, and keep all rows",
			"Rejected. The cluster time ignores the lead of %v. Correct the wall clocks.\n"))
}

func newClockDecisionCommand(decision, summary, outputFormat string) *cobra.Command {
	command := &cobra.Command{Use: decision, Short: summary, Example: "  tidemark clock " + decision, Args: requireArguments()}
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, _ []string) error {
		response, err := node.DecideClockStep(command.Context(), &tidemarkv1.DecideClockStepRequest{Decision: decision})
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), outputFormat, response.GetStep().AsDuration().Round(time.Second))
		}
		return err
	})
	return command
}
