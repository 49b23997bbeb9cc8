package cli

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func newDeleteRangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-range [PREFIX]",
		Short: "Delete all keys with a prefix, or in an interval",
		Long: `Delete the keys that start with PREFIX, or those from --start up to --end. Reads at earlier timestamps still see them.
The deletion is atomic in each range. The command prints the highest commit timestamp once all ranges have committed.
After exit code 5 some ranges may be deleted, and the command can be repeated. After any other failure none is.`,
		Example: `  tidemark delete-range shipment/2025-
  tidemark delete-range --start event/000100 --end event/000200`,
		Args: requireArguments("[PREFIX]"),
	}
	var flags writeFlags
	flags.registerBoundFlags(command)
	prefix := command.Flags().String("prefix", "", "the same as the argument")
	start := command.Flags().String("start", "", "first `key` of the interval")
	end := command.Flags().String("end", "", "`key` after the interval (default: the end of the keyspace)")
	isAll := command.Flags().Bool("all", false, "delete every key")
	markCommandLineOnly(command.Flags(), "prefix", "start", "end", "all")
	refuseRepeatedFlags(command.Flags(), "prefix", "start", "end")
	refuseEmptyFlags(command.Flags(), "prefix", "start", "end")
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		if len(arguments) > 0 {
			if err := command.Flags().Set("prefix", arguments[0]); err != nil {
				return newUsageError("argument PREFIX: %w", err)
			}
		}
		if err := refuseIgnoredVariables(command.Flags(), "prefix", "start", "end"); err != nil {
			return err
		}
		options, optionsErr := flags.buildOptions()
		request := &tidemarkv1.DeleteRangeRequest{All: *isAll, MinTimestamp: options.GetMinTimestamp(), MaxTimestamp: options.GetMaxTimestamp()}
		var prefixErr, startErr, endErr error
		request.Prefix, prefixErr = flags.encoding.decodeArgument("prefix", *prefix)
		request.Start, startErr = flags.encoding.decodeArgument("start", *start)
		request.End, endErr = flags.encoding.decodeArgument("end", *end)
		if err := errors.Join(optionsErr, prefixErr, startErr, endErr); err != nil {
			return err
		}
		if err := flags.beginWrite(command, node); err != nil {
			return err
		}
		request.MinTimestamp, request.MaxTimestamp = options.GetMinTimestamp(), options.GetMaxTimestamp() // beginWrite may have converted them.
		response, err := runBoundedDeletion(command, node, request)
		if err != nil {
			return err
		}
		return flags.printCommit(command, response.GetTimestamp())
	})
	return command
}

// runBoundedDeletion limits the request's MaxTimestamp to the cluster time at the end of --timeout, and waits for that after an
// unknown outcome. A deletion has no request ID, so only this keeps a paused gateway from deleting the writes of later commands.
func runBoundedDeletion(command *cobra.Command, node *rpcclient.Client, request *tidemarkv1.DeleteRangeRequest) (*tidemarkv1.DeleteRangeResponse, error) {
	ctx, cancel := newReadContext(command)
	defer cancel()
	firstKey := []byte(cmp.Or(string(request.GetPrefix()), string(request.GetStart()), "\x00"))
	read, err := node.Get(ctx, &tidemarkv1.GetRequest{
		Keys: [][]byte{firstKey[:min(len(firstKey), meta.MaxKeyBytes)]}, Options: &tidemarkv1.ReadOptions{TrustLease: true},
	})
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	present, limit := read.GetReadTimestamp(), cmp.Or(request.GetMaxTimestamp(), math.MaxInt64)
	request.MaxTimestamp = present + min(time.Until(deadline).Nanoseconds(), limit-present)
	response, err := node.DeleteRange(ctx, request)
	if failure, isRequestError := errors.AsType[*meta.Error](err); isRequestError && failure.Code == meta.CodeOutcomeUnknown {
		<-ctx.Done()
		return nil, meta.NewError(failure.Code, "%s; no write above timestamp %d is deleted", failure.Message, request.GetMaxTimestamp())
	}
	return response, err
}
