package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/tools/bulk"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

func newBenchLoadCommand() *cobra.Command {
	var cluster benchClusterFlags
	var load sample.Load
	var streamCount int
	command := &cobra.Command{
		Use:   "load",
		Short: "Load the sample shipments into a running cluster",
		Long: `Load the sample shipments into a running cluster. It is safe to repeat, and refuses to replace a row that bench has not written.

With --generator INDEX/COUNT, this process loads one of COUNT equal parts.`,
		Example: `  tidemark bench split-keys --keys 1000000 --ranges 1000 > split-keys.txt
  tidemark init --split-keys split-keys.txt
  tidemark bench load --cluster cluster.json --keys 1000000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			manifest, spec, err := cluster.readFiles()
			if err != nil {
				return err
			}
			if cluster.keyCount < 1 {
				return newUsageError("--keys is %d, expected at least 1", cluster.keyCount)
			}
			if streamCount < 1 {
				return newUsageError("--streams is %d, expected at least 1", streamCount)
			}
			connection, err := cluster.connectToCluster(command.Context(), manifest)
			if err != nil {
				return err
			}
			defer connection.Close()

			partIndex, partCount := cluster.generator.Index, max(cluster.generator.Count, 1)
			firstKey := partIndex * cluster.keyCount / partCount
			load.Shape, load.ValueBytes = spec.GetKeyShape(), cluster.valueBytes
			load.FirstKey, load.KeyCount = sample.KeyIndex(firstKey), (partIndex+1)*cluster.keyCount/partCount-firstKey
			load.StreamCount = max(streamCount/partCount, 1)
			if !cluster.overwritesRows {
				if err := connection.CheckRowsOfLoad(command.Context(), load); err != nil {
					return explainForeignRow(err)
				}
			}
			start := time.Now()
			writeRows := func() error { return load.Run(command.Context(), sample.NewPutRows(connection.GetClient())) }
			if err := bulk.WriteInOneGeneration(command.Context(), connection.GetClient(), writeRows); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Loaded %d keys in %.1f s.\n", load.KeyCount, time.Since(start).Seconds())
			return nil
		},
	}
	cluster.registerFlags(command)
	command.Flags().Lookup("keys").Usage = "`number` of keys, over all generators"
	command.Flags().IntVar(&load.Concurrency, "concurrency", sample.DefaultLoadConcurrency, "`number` of batches in flight")
	command.Flags().IntVar(&streamCount, "streams", sample.DefaultLoadStreamCount,
		"`number` of ascending series of keys over all generators, each of which has at least one; with hundreds, nodes write each row once more")
	return command
}

func newBenchSplitKeysCommand() *cobra.Command {
	var keyCount, rangeCount int
	command := &cobra.Command{
		Use:     "split-keys",
		Short:   "Print the split keys that spread the sample shipments evenly, for init --split-keys",
		Example: "  tidemark bench split-keys --keys 1000000 --ranges 1000 > split-keys.txt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if rangeCount < 1 || keyCount < rangeCount || keyCount > sample.Shipments.GetCapacity() {
				return newUsageError("--ranges is %d and --keys is %d, expected 1 <= ranges <= keys <= %d", rangeCount, keyCount, sample.Shipments.GetCapacity())
			}
			var lines []byte
			for _, key := range sample.Shipments.ListSplitKeys(keyCount, rangeCount) {
				lines = append(append(lines, key...), '\n')
			}
			_, err := command.OutOrStdout().Write(lines)
			return err
		},
	}
	command.Flags().IntVar(&keyCount, "keys", 10_000, "`number` of keys")
	command.Flags().IntVar(&rangeCount, "ranges", 100, "`number` of ranges")
	return command
}
