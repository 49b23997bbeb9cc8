package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

func newBenchCheckCommand() *cobra.Command {
	var output benchOutputFlags
	var shard workload.Shard
	var options checker.Options
	command := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Merge the histories of one run's generators, check them and report",
		Example: "  tidemark bench check us-east.history us-west.history eu-west.history",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var files []*os.File
			for _, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				files = append(files, file)
			}
			options.ShardIndex, options.ShardCount = shard.Index, shard.Count
			report, err := workload.CheckHistories(command.Context(), files, options)
			if err != nil {
				return err
			}
			return output.printReport(command, report)
		},
	}
	command.Flags().Var(&shard, "shard", "check only this part of the keys")
	command.Flags().DurationVar(&options.ClockUncertainty, "clock-uncertainty", 50*time.Millisecond, "bound on the difference between the generators' clocks")
	output.registerFlags(command)
	return command
}
