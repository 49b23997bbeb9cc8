// Package cli implements the commands of the tidemark binary, one file per command or group of commands.
package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// repeatedSignalDelay absorbs a signal that arrives twice, once directly and once through the process group.
const repeatedSignalDelay = time.Second

// newRootCommand lists every command, in the groups of the help text.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tidemark",
		Short: "A replicated key-value store in which any replica answers exact reads at a recent timestamp",
		Long: `Tidemark is a replicated key-value store in which any replica answers exact reads at a recent timestamp.

Every flag can also come from an environment variable: --data-dir from TIDEMARK_DATA_DIR, and so on.
Only the command line says what delete-range, decommission and unsplit remove.`,
		Example:       "  tidemark demo\n  tidemark get shipment/0000000042 --staleness 3s",
		Version:       readBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Run a cluster", newDemoCommand(), newStartCommand(), newInitCommand(), newClusterIDCommand(), newCertsCommand(), newUpgradeCommand())
	addCommandGroup(root, "Read and write", newGetCommand(), newScanCommand(), newCountCommand(), newAggregateCommand(),
		newPutCommand(), newDeleteCommand(), newDeleteRangeCommand(), newCommitCommand(), newIncrementCommand(), newWatchCommand())
	addCommandGroup(root, "Move data in and out", newImportCommand(), newExportCommand(), newBackupCommand(), newRestoreCommand(), newRevertCommand())
	addCommandGroup(root, "Inspect and administer", newStatusCommand(), newTopCommand(), newRangesCommand(), newSplitCommand(), newUnsplitCommand(),
		newTransferLeaseCommand(), newLeasePreferenceCommand(), newRegionCommand(), newHoldCommand(),
		newSettingCommand(), newClockCommand(), newDrainCommand(), newDecommissionCommand(), newRecoverCommand())
	addCommandGroup(root, "Measure", newBenchCommand())
	root.AddCommand(newVersionCommand())
	return root
}

// newParentCommand adds subcommands to parent. By itself, cobra answers a misspelled subcommand with help and success.
func newParentCommand(parent *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	parent.AddCommand(subcommands...)
	parent.Args = cobra.NoArgs
	parent.RunE = func(*cobra.Command, []string) error { return parent.Help() }
	return parent
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// RunProcess runs the process's command line and returns its exit code.
// The first SIGINT or SIGTERM cancels the command's context, and a later one ends the process.
func RunProcess() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatedSignalDelay, stop) })
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs a command line, without the program name, and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// An error that precedes the end of this hook is an error in the command line.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := completeFlags(command, arguments)
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !isParsed {
		err = usageError{err}
	}
	return reportError(command, err)
}

// completeFlags follows the parsing of arguments, the whole command line.
func completeFlags(command *cobra.Command, arguments []string) error {
	return errors.Join(checkOmittedValues(command.Flags(), arguments), applyEnvironment(command.Flags()),
		command.ValidateRequiredFlags(), command.ValidateFlagGroups())
}
