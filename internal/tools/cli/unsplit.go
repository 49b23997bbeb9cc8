package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// unsplitConcurrency is the number of keys that are released at a time.
const unsplitConcurrency = 32

func newUnsplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unsplit [KEY]",
		Short: "Let ranges merge at requested split keys",
		Long: `Release a key of 'tidemark split' or 'init --split-keys', or a boundary that a release without merges has made.
The ranges on both sides then merge once they are small and idle. A key that starts no range is ignored.`,
		Example: "  tidemark unsplit shipment/0000000050\n  tidemark unsplit --prefix shipment/\n  tidemark unsplit --all",
	}
	var output outputFlags
	output.registerFlags(command)
	prefixText := command.Flags().String("prefix", "", "release every split key with this `prefix`")
	isAll := command.Flags().Bool("all", false, "release every split key")
	command.MarkFlagsMutuallyExclusive("prefix", "all")
	markCommandLineOnly(command.Flags(), "prefix", "all")
	refuseRepeatedFlags(command.Flags(), "prefix")
	refuseEmptyFlags(command.Flags(), "prefix")
	command.Args = cobra.MatchAll(requireArguments("[KEY]"), func(_ *cobra.Command, arguments []string) error {
		if hasKey := len(arguments) > 0; hasKey == (*isAll || *prefixText != "") {
			return errors.New("expected one of KEY, a non-empty --prefix and --all")
		}
		return nil
	})
	runWithNode(command, adminTimeout, func(node *rpcclient.Client, arguments []string) error {
		name, text, release := "prefix", *prefixText, releasePrefix
		if len(arguments) > 0 {
			name, text, release = "key", arguments[0], releaseKey
		}
		key, err := output.encoding.decodeArgument(name, text)
		if err != nil {
			return err
		}
		count, err := release(command.Context(), node, key)
		if err != nil {
			return err
		}
		if output.isJSON {
			return printJSON(command.OutOrStdout(), map[string]int{"released_count": count})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "split keys released: %d\n", count)
		return err
	})
	return command
}

// releaseKey returns 1 if a range starts at key, and otherwise 0.
func releaseKey(ctx context.Context, node *rpcclient.Client, key []byte) (count int, _ error) {
	response, err := node.Unsplit(ctx, &tidemarkv1.UnsplitRequest{Key: key})
	if string(response.GetRange().GetStart()) == string(key) {
		count = 1
	}
	return count, err
}

// releasePrefix returns the number of ranges that start with prefix, apart from the first of the keyspace.
func releasePrefix(ctx context.Context, node *rpcclient.Client, prefix []byte) (count int, _ error) {
	span := meta.NewPrefixSpan(prefix)
	for key := prefix; ; {
		page, err := node.Directory.ListRanges(ctx, &tidemarkv1.ListRangesRequest{StartKey: key, Limit: rangePageSize})
		if err != nil || len(page.GetRanges()) == 0 {
			return count, err
		}
		calls, callCtx := errgroup.WithContext(ctx)
		calls.SetLimit(unsplitConcurrency)
		for _, listed := range page.GetRanges() {
			if key = listed.GetEnd(); len(listed.GetStart()) > 0 && span.ContainsKey(listed.GetStart()) {
				count++
				calls.Go(func() error {
					_, err := releaseKey(callCtx, node, listed.GetStart())
					return err
				})
			}
		}
		if err := calls.Wait(); err != nil || len(key) == 0 || !span.EndsAfter(key) {
			return count, err
		}
	}
}
