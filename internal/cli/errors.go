package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// usageError is an error in the command line.
type usageError struct{ error }

// newUsageError returns an error that ends the process with exitUsage and a pointer to --help.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// reportError prints err and returns its exit code.
func reportError(command *cobra.Command, err error) int {
	lines := strings.Split(strings.TrimSpace(err.Error()), "\n")
	for i, line := range lines {
		lines[i] = escapeText(strings.ReplaceAll(line, "\t", "  "))
	}
	command.PrintErrln("Error:", strings.Join(lines, "\n"))
	switch {
	case errors.As(err, new(usageError)):
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	default:
		return exitFailure
	}
}
