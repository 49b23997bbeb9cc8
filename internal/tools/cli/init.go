package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	initTimeout           = 2 * time.Minute
	nodeStartTimeout      = 10 * time.Second
	nodeStartPollInterval = 100 * time.Millisecond
	// maxSplitFileBytes keeps the request within a node's message limit of 64 MiB.
	maxSplitFileBytes = 48 << 20
)

type initResult struct {
	ClusterID  string       `json:"cluster_id"`
	RangeCount uint64       `json:"range_count"`
	Nodes      []nodeOutput `json:"nodes"`
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Initialize a started cluster, once",
		Long: `Form a cluster from the started nodes that --host finds through --join, and create its ranges.
Every --join address must answer.

The --split-keys file has one key per line, in any order. Blank lines, duplicates, surrounding spaces and
a spreadsheet's quotes are dropped. It may be UTF-8, or UTF-16 with a byte order mark, with any line ends.
Use --encoding base64 for keys that this would alter.`,
		Example: "  tidemark init\n  tidemark init --nodes 9 --split-keys splits.txt --host east-1.example.com:7400 --certs-dir certs",
		Args:    requireArguments(),
	}
	splitKeysPath := command.Flags().String("split-keys", "", "`file` with the keys at which the initial ranges start; - is standard input")
	nodeCount := command.Flags().Uint32("nodes", 0, "wait until this `number` of nodes has started (default: use those found now)")
	var output outputFlags
	output.registerFlags(command)
	runWithNode(command, initTimeout, func(node *rpcclient.Client, _ []string) error {
		request := &tidemarkv1.InitRequest{ExpectedNodeCount: *nodeCount}
		if *splitKeysPath != "" {
			content, err := readInput(command, *splitKeysPath, maxSplitFileBytes)
			if err == nil {
				request.SplitKeys, err = parseSplitKeys(content, output.encoding)
			}
			if err != nil {
				return newUsageError("--split-keys %s: %w", *splitKeysPath, err)
			}
		}
		response, err := requestInit(command, node, request)
		if err != nil {
			return err
		}
		return printInitResult(command.OutOrStdout(), response, output.isJSON)
	})
	return command
}

// requestInit allows for a node that a script has only just started.
func requestInit(command *cobra.Command, node *rpcclient.Client, request *tidemarkv1.InitRequest) (*tidemarkv1.InitResponse, error) {
	line := newProgressLine(command.ErrOrStderr())
	defer line.eraseLine()
	for deadline := time.Now().Add(nodeStartTimeout); ; time.Sleep(nodeStartPollInterval) {
		line.showProgress("Initializing", "")
		response, err := node.Init(command.Context(), request)
		if failure, isConnectError := errors.AsType[*rpcclient.ConnectError](err); !isConnectError || !failure.IsRefused() || time.Now().After(deadline) {
			return response, err
		}
	}
}

func printInitResult(output io.Writer, response *tidemarkv1.InitResponse, isJSON bool) error {
	result := initResult{ClusterID: response.GetClusterId(), RangeCount: response.GetRangeCount()}
	nodeCounts := map[string]int{}
	for _, node := range response.GetNodes() {
		result.Nodes = append(result.Nodes, newNodeOutput(node))
		nodeCounts[node.GetRegion()]++
	}
	if isJSON {
		return printJSON(output, result)
	}
	var regions []string
	for _, region := range slices.Sorted(maps.Keys(nodeCounts)) {
		regions = append(regions, fmt.Sprintf("%d in %s", nodeCounts[region], region))
	}
	return printLine(output, "Initialized cluster %s with %s on %s (%s).", result.ClusterID,
		formatQuantity(result.RangeCount, "range"), formatQuantity(len(result.Nodes), "node"), strings.Join(regions, ", "))
}

// readInput reads a file, or standard input if path is "-".
func readInput(command *cobra.Command, path string, maxBytes int) ([]byte, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("the content exceeds the limit of %s bytes", formatCount(maxBytes))
	}
	return content, err
}

// parseSplitKeys returns the keys of a split file in strictly ascending order.
func parseSplitKeys(content []byte, encoding byteEncoding) ([][]byte, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); len(line) >= 2 && line[0] == '"' && line[len(line)-1] == '"' {
			line = strings.ReplaceAll(line[1:len(line)-1], `""`, `"`)
		}
		key, err := encoding.decodeArgument("key", line)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		case strings.ContainsRune(line, 0):
			return nil, fmt.Errorf("line %d has a NUL byte; save the file as UTF-8 text, or use --encoding base64", index+1)
		case len(key) > meta.MaxKeyBytes:
			return nil, fmt.Errorf("line %d has a key of %d bytes, above the limit of %d", index+1, len(key), meta.MaxKeyBytes)
		case len(key) > 0:
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("the file has no keys")
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), nil
}
