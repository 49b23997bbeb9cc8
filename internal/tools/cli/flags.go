package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// choiceValue is a flag that takes one of a fixed set of words.
type choiceValue[T ~string] struct {
	value   *T
	choices []T
}

// addChoiceFlag adds a flag, with shell completion, whose default is the first choice.
func addChoiceFlag[T ~string](command *cobra.Command, value *T, name, usage string, choices ...T) {
	*value = choices[0]
	flag := choiceValue[T]{value: value, choices: choices}
	command.Flags().Var(flag, name, usage+": "+strings.Join(flag.listChoices(), ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(flag.listChoices(), cobra.ShellCompDirectiveNoFileComp)))
}

func (c choiceValue[T]) listChoices() []string {
	words := make([]string, len(c.choices))
	for i, choice := range c.choices {
		words[i] = string(choice)
	}
	return words
}

func (c choiceValue[T]) Set(text string) error {
	if !slices.Contains(c.choices, T(text)) {
		return fmt.Errorf("expected one of %s", strings.Join(c.listChoices(), ", "))
	}
	*c.value = T(text)
	return nil
}

func (c choiceValue[T]) String() string { return string(*c.value) }
func (choiceValue[T]) Type() string     { return "string" }

// byteSizeValue is a flag such as 512MiB or 2GB.
type byteSizeValue int64

func (b *byteSizeValue) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is not a number of bytes with an optional unit, such as 512MiB", text)
	}
	*b = byteSizeValue(byteCount)
	return nil
}

func (b *byteSizeValue) String() string {
	if *b == 0 {
		return "0" // pflag then omits the default from the help text.
	}
	return humanize.IBytes(uint64(*b))
}

func (*byteSizeValue) Type() string { return "size" }

// timestampValue is a flag in Unix nanoseconds or RFC 3339. It distinguishes zero from absent.
type timestampValue struct {
	timestamp          hlc.Timestamp
	isSet, isTimeOfDay bool
	// offset is the time_of_day_offset that has been subtracted from timestamp.
	offset      time.Duration
	isConverted bool
}

func (t *timestampValue) Set(text string) (err error) {
	t.timestamp, err = hlc.ParseTimestamp(text)
	t.isSet, t.isTimeOfDay = err == nil, hlc.IsTimeOfDay(text)
	return err
}

// checkTimeOfDay refuses a read at an RFC 3339 time while the wall clock of node is off the cluster time.
// If that time precedes a correction of the cluster time, it raises a bound, and refuses any other.
// If canWait is true, it waits until the deadline of ctx for node to get the cluster time.
func (t *timestampValue) checkTimeOfDay(ctx context.Context, node *rpcclient.Client, isBound, canWait bool) error {
	return t.checkAgainstTopology(ctx, func(ctx context.Context) (*tidemarkv1.Topology, error) {
		response, err := node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
		return response.GetTopology(), err
	}, isBound, canWait)
}

// checkAgainstTopology is checkTimeOfDay for the node that answers fetchTopology.
func (t *timestampValue) checkAgainstTopology(
	ctx context.Context, fetchTopology func(context.Context) (*tidemarkv1.Topology, error), isBound, canWait bool,
) error {
	const pollInterval = 50 * time.Millisecond
	if !t.isTimeOfDay {
		return nil
	}
	deadline, _ := ctx.Deadline()
	var refusal error
	for {
		topology, err := fetchTopology(ctx)
		if err != nil {
			if time.Now().Before(deadline) {
				return err
			}
			return cmp.Or(refusal, err)
		}
		converted := *t
		refusal = converted.convertTimeOfDay(topology, isBound)
		if !topology.GetIsClockEstimated() || !canWait || retry.SleepFor(ctx, pollInterval) != nil {
			*t = converted
			return refusal
		}
	}
}

// convertTimeOfDay is one attempt of checkTimeOfDay. A later call keeps the offset, since a request may have used the result.
func (t *timestampValue) convertTimeOfDay(topology *tidemarkv1.Topology, isBound bool) error {
	if !t.isTimeOfDay {
		return nil
	}
	nodeID, floor := meta.NodeID(topology.GetNodeId()), hlc.Timestamp(topology.GetTimeOfDayFloor())
	offset, excessOffset := topology.GetTimeOfDayOffset().AsDuration(), topology.GetExcessClockOffset().AsDuration()
	if !t.isConverted {
		t.timestamp, t.offset, t.isConverted = t.timestamp.ConvertTimeOfDay(offset), offset, true
	}
	if offset != 0 && offset == t.offset {
		excessOffset = 0
	}
	if isBound {
		t.timestamp = max(t.timestamp, floor)
	}
	err := cmp.Or(meta.CheckTimeOfDay(nodeID, excessOffset), meta.CheckPastTimeOfDay(t.timestamp, floor))
	if err == nil && topology.GetIsClockEstimated() {
		return meta.NewUncheckedTimeOfDayError(nodeID)
	}
	return err
}

func (t *timestampValue) String() string { return t.timestamp.String() }
func (*timestampValue) Type() string     { return "timestamp" }

// byteEncoding says how keys and values appear in arguments and output.
type byteEncoding string

const (
	encodingText   byteEncoding = "text"
	encodingBase64 byteEncoding = "base64"
)

func (e *byteEncoding) registerFlags(command *cobra.Command) {
	addChoiceFlag(command, e, "encoding", "encoding of keys and values", encodingText, encodingBase64)
}

// decodeArgument converts the argument with the given name.
func (e byteEncoding) decodeArgument(name, text string) ([]byte, error) {
	if e == encodingText {
		return []byte(text), nil
	}
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, newUsageError("%s %.80q is not base64: %w", name, text, err)
	}
	return decoded, nil
}

// formatText returns data in a form that is safe to print on one line of a terminal.
func (e byteEncoding) formatText(data []byte) string {
	if e == encodingText {
		return escapeText(string(data))
	}
	return base64.StdEncoding.EncodeToString(data)
}

// formatJSON returns data as the content of a JSON string, and refuses to alter it.
func (e byteEncoding) formatJSON(data []byte) (string, error) {
	if e == encodingBase64 {
		return e.formatText(data), nil
	}
	if !utf8.Valid(data) {
		return "", newUsageError("%.40q is not UTF-8 text; pass --encoding base64", data)
	}
	return string(data), nil
}

func parseNodeID(text string) (meta.NodeID, error) {
	nodeID, err := strconv.ParseUint(text, 10, 32)
	if err != nil || nodeID == 0 {
		return 0, newUsageError("node ID %q is not a positive integer; 'tidemark status' lists the IDs", text)
	}
	return meta.NodeID(nodeID), nil
}

// requireArguments accepts exactly the named arguments. A name in brackets is optional, and one that ends in "..." may repeat.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) < len(names) && !strings.HasPrefix(names[len(arguments)], "[") {
			return fmt.Errorf("missing argument %s", strings.TrimSuffix(names[len(arguments)], "..."))
		}
		if len(arguments) > len(names) && (len(names) == 0 || !strings.HasSuffix(names[len(names)-1], "...")) {
			return fmt.Errorf("unexpected argument %q", arguments[len(names)])
		}
		return nil
	}
}
