package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// Exit codes. docs/cli.md lists them.
const (
	exitSuccess         = 0
	exitFailure         = 1
	exitUsage           = 2
	exitConditionFailed = 3
	exitUnavailable     = 4
	exitOutcomeUnknown  = 5
	exitDenied          = 6
	exitDecommissioned  = 7
	exitInterrupted     = 130
)

var exitCodes = map[meta.Code]int{
	meta.CodeInvalidArgument:  exitUsage,
	meta.CodeConditionFailed:  exitConditionFailed,
	meta.CodeUnavailable:      exitUnavailable,
	meta.CodeOverloaded:       exitUnavailable,
	meta.CodeNotClosed:        exitUnavailable,
	meta.CodeOutcomeUnknown:   exitOutcomeUnknown,
	meta.CodeUnauthenticated:  exitDenied,
	meta.CodePermissionDenied: exitDenied,
}

// usageError is an error in the command line.
type usageError struct{ error }

// newUsageError returns an error that ends the process with exitUsage and a pointer to --help.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// partialWriteError is the error of a command of many writes, of which some may have taken effect.
type partialWriteError struct{ error }

// markPartialWrite makes err, if any, end the process with exitOutcomeUnknown if mayHaveWritten is true.
func markPartialWrite(err error, mayHaveWritten bool) error {
	if err != nil && mayHaveWritten {
		return partialWriteError{err}
	}
	return err
}

// reportError prints err and returns its exit code.
func reportError(command *cobra.Command, err error) int {
	message := strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted")
	lines := strings.Split(strings.TrimSpace(message), "\n")
	for i, line := range lines {
		lines[i] = escapeText(strings.ReplaceAll(line, "\t", "  "))
	}
	command.PrintErrln("Error:", strings.Join(lines, "\n"))
	if _, isPartial := errors.AsType[partialWriteError](err); isPartial {
		return exitOutcomeUnknown
	}
	if _, isUsage := errors.AsType[usageError](err); isUsage {
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	if errors.Is(err, recovery.ErrUnnamedNode) {
		command.PrintErrln("Start each such node. Only if its disk is lost for good, name it with --lost-nodes or --lost-regions.")
	} else if failure, isConnectError := errors.AsType[*rpcclient.ConnectError](err); isConnectError {
		command.PrintErrln(getConnectHint(failure))
	}
	if requestErr, isRequestError := errors.AsType[*meta.Error](err); isRequestError && exitCodes[requestErr.Code] != 0 {
		if requestErr.Reason != "" {
			command.PrintErrf("Reason: %s. Retry after %s.\n", escapeText(string(requestErr.Reason)), requestErr.RetryAfter)
		}
		return exitCodes[requestErr.Code]
	}
	if errors.Is(err, system.ErrDecommissioned) || errors.Is(err, system.ErrDiverged) || errors.Is(err, system.ErrDuplicateNode) {
		return exitDecommissioned
	}
	if errors.Is(err, context.Canceled) {
		return exitInterrupted
	}
	return exitFailure
}

func getConnectHint(failure *rpcclient.ConnectError) string {
	switch {
	case failure.IsRefused():
		return "No node listens there. Start one with 'tidemark demo' or 'tidemark start', or pass --host."
	case strings.Contains(failure.Reason, "DNS lookup"):
		return "Check the host name, and this machine's name servers."
	case strings.Contains(failure.Reason, "certificate"):
		return "Check that --certs-dir belongs to this cluster, and that the node's certificate names the host in --host."
	default:
		return "Check that --host is a node's gRPC address (not its HTTP address), and pass --certs-dir exactly if the node has it."
	}
}
