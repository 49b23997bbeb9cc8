package cli

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type holdOutput struct {
	ID         uint64  `json:"id,string"`
	Timestamp  int64   `json:"timestamp,string"`
	TTLSeconds float64 `json:"ttl_seconds"`
	Label      string  `json:"label"`
	IsPartial  bool    `json:"is_partial"`
}

func newHoldCommand() *cobra.Command {
	return newParentCommand(&cobra.Command{
		Use:   "hold",
		Short: "List and release history holds",
		Long: `A hold keeps a timestamp readable beyond the retention period, as during an export.
No node collects the versions that were replaced after the oldest held timestamp, so a hold uses disk space.`,
		Example: "  tidemark hold list\n  tidemark hold release 4815162342",
	}, newHoldListCommand(), newHoldReleaseCommand())
}

func newHoldListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the history holds", Example: "  tidemark hold list --json", Args: requireArguments()}
	var isJSON bool
	addJSONFlag(command, &isJSON)
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, _ []string) error {
		response, err := node.ListHolds(command.Context(), &tidemarkv1.ListHoldsRequest{})
		if err != nil {
			return err
		}
		if !isJSON {
			return printHolds(command.OutOrStdout(), response.GetHolds())
		}
		holds := []holdOutput{}
		for _, hold := range response.GetHolds() {
			holds = append(holds, holdOutput{
				ID: hold.GetId(), Timestamp: hold.GetTimestamp(), TTLSeconds: hold.GetTtl().AsDuration().Seconds(),
				Label: hold.GetLabel(), IsPartial: hold.GetIsPartial(),
			})
		}
		return printJSON(command.OutOrStdout(), map[string][]holdOutput{"holds": holds})
	})
	return command
}

func printHolds(output io.Writer, holds []*tidemarkv1.Hold) error {
	if len(holds) == 0 {
		return printLine(output, "The cluster has no history holds.")
	}
	rows := newTable(output, "HOLD", "TIMESTAMP", "EXPIRES IN", "PARTIAL", "LABEL")
	for _, hold := range holds {
		rows.addRow(formatNumber(hold.GetId()), formatTimestamp(hold.GetTimestamp()), hold.GetTtl().AsDuration().Round(time.Second).String(),
			strconv.FormatBool(hold.GetIsPartial()), cmp.Or(hold.GetLabel(), "-"))
	}
	return rows.flushRows()
}

func newHoldReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "release HOLD",
		Short:   "Release a history hold",
		Long:    "Release a hold by its ID. Its owner cannot renew it, and the owner's reads can then fail with history_collected.",
		Example: "  tidemark hold release 4815162342",
		Args:    requireArguments("HOLD"),
	}
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return meta.NewError(meta.CodeInvalidArgument, "HOLD is %.64q, expected an ID from 'tidemark hold list'", arguments[0])
		}
		response, err := node.ListHolds(command.Context(), &tidemarkv1.ListHoldsRequest{})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(response.GetHolds(), func(hold *tidemarkv1.Hold) bool { return hold.GetId() == id }) {
			return meta.NewError(meta.CodeConditionFailed, "hold %d does not exist; see 'tidemark hold list'", id)
		}
		_, err = node.Directory.ReleaseHold(command.Context(), &tidemarkv1.ReleaseHoldRequest{HoldId: id})
		// Unlike a *rpcclient.ConnectError, a node's own answer can follow the proposal of the release.
		if _, isUnsent := errors.AsType[*rpcclient.ConnectError](err); !isUnsent && errors.Is(err, &meta.Error{Code: meta.CodeUnavailable}) {
			return meta.NewError(meta.CodeOutcomeUnknown, "hold %d may or may not be released: %v", id, err)
		} else if err != nil {
			return err
		}
		return printLine(command.OutOrStdout(), "Released hold %d.", id)
	})
	return command
}
