package cli

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const commitOperations = "put KEY VALUE, delete KEY, add KEY DELTA, or check KEY TIMESTAMP"

func newCommitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "commit [OPERATION]...",
		Short: "Write several keys atomically",
		Long: "Write several keys at one timestamp. Each OPERATION is " + commitOperations + `.
An add changes a decimal int64 as increment does, and fails the commit if the value is no such number or would overflow.
A check requires that TIMESTAMP is the key's current version; 0 means that it is absent. If one fails, nothing is written.
Put -- before the operations if a key, value or delta starts with a dash.
` + writeHelp,
		Example: `  tidemark commit put shipment/42 truck-9 delete truck/7/42 put truck/9/42 loaded
  tidemark commit check booking/7 0 put booking/7 confirmed put customer/3/booking/7 confirmed
  tidemark commit put shipment/42 delivered add total/delivered 1
  tidemark commit --file transaction.json`,
		Args: cobra.ArbitraryArgs,
	}
	var flags writeFlags
	flags.registerCommonFlags(command)
	var ttl ttlValue
	command.Flags().Var(&ttl, "ttl", "time from the commit until the rows of its puts expire, unless --file gives them another (default: never)")
	path := command.Flags().String("file", "", "`file` with the JSON body of POST /v1/commit, in place of operations; - is standard input")
	markReplacedByArgument(command.Flags(), "file", 1)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		options, optionsErr := flags.buildOptions()
		encoded, requestErr := flags.buildCommit(command, arguments, *path, time.Duration(ttl), options)
		if err := errors.Join(requestErr, optionsErr); err != nil {
			return err
		}
		ctx, err := flags.beginTimedWrite(command, node)
		if err == nil && flags.timeOfDayOffset != 0 {
			encoded, err = flags.buildCommit(command, arguments, *path, time.Duration(ttl), options)
		}
		if err != nil {
			return err
		}
		response, err := node.Commit(ctx, encoded)
		if err != nil {
			return err
		}
		return flags.printCommit(command, response.GetTimestamp())
	})
	return command
}

// buildCommit converts the times of --file by the present timeOfDayOffset.
func (f *writeFlags) buildCommit(
	command *cobra.Command, arguments []string, path string, ttl time.Duration, options *tidemarkv1.WriteOptions,
) (*tidemarkv1.KVCommitRequest, error) {
	request, err := f.readCommit(command, arguments, path)
	if err != nil {
		return nil, err
	}
	for i, write := range request.Writes {
		if !write.IsDelete && !write.IsAddition {
			request.Writes[i].TTL = cmp.Or(write.TTL, ttl)
		}
	}
	encoded := dataservice.EncodeCommit(&request)
	return encoded, errors.Join(
		mergeOption("--min-timestamp", &encoded.MinTimestamp, options.GetMinTimestamp()),
		mergeOption("--max-timestamp", &encoded.MaxTimestamp, options.GetMaxTimestamp()),
		mergeOption("--request-id", &encoded.RequestId, options.GetRequestId()),
	)
}

func mergeOption[Value comparable](flagName string, field *Value, flagValue Value) error {
	merged := cmp.Or(flagValue, *field)
	if merged != cmp.Or(*field, flagValue) {
		return newUsageError("%s is %v, but --file has %v", flagName, flagValue, *field)
	}
	*field = merged
	return nil
}

func (f *writeFlags) readCommit(command *cobra.Command, arguments []string, path string) (request router.CommitRequest, err error) {
	if (len(arguments) == 0) == (path == "") {
		return router.CommitRequest{}, newUsageError("commit needs either operations or --file")
	}
	if path == "" {
		return parseOperations(arguments, f.encoding)
	}
	if f.fileText == nil {
		if f.fileText, err = readInput(command, path, httpapi.MaxCommitBodyBytes); err != nil {
			return router.CommitRequest{}, newUsageError("--file %s: %w", path, err)
		}
	}
	var encoding httpapi.Encoding
	if f.encoding != encodingText {
		encoding = httpapi.EncodingBase64
	}
	request, f.fileTimesOfDay, err = httpapi.ParseCommit(f.fileText, encoding, f.timeOfDayOffset)
	return request, err
}

func parseOperations(arguments []string, encoding byteEncoding) (request router.CommitRequest, err error) {
	operandCounts := map[string]int{"put": 2, "delete": 1, "add": 2, "check": 2}
	for len(arguments) > 0 {
		name, operands := arguments[0], arguments[1:]
		if operandCounts[name] == 0 || len(operands) < operandCounts[name] {
			return request, newUsageError("operation %.64q is unknown or incomplete, expected %s", name, commitOperations)
		}
		arguments = operands[operandCounts[name]:]
		key, err := encoding.decodeArgument("key", operands[0])
		if err != nil {
			return request, err
		}
		switch name {
		case "put":
			value, err := encoding.decodeArgument("value", operands[1])
			if err != nil {
				return request, err
			}
			request.Writes = append(request.Writes, router.CommitWrite{Key: key, Value: value})
		case "delete":
			request.Writes = append(request.Writes, router.CommitWrite{Key: key, IsDelete: true})
		case "add":
			delta, err := strconv.ParseInt(operands[1], 10, 64)
			if err != nil {
				return request, newUsageError("the delta of key %.64q is %.64q, expected a decimal int64", operands[0], operands[1])
			}
			request.Writes = append(request.Writes, router.CommitWrite{Key: key, IsAddition: true, Delta: delta})
		case "check":
			var version timestampValue
			if err := version.Set(operands[1]); err != nil {
				return request, newUsageError("check of key %.64q: %w", operands[0], err)
			}
			request.Checks = append(request.Checks, router.Check{Key: key, IfTimestamp: version.timestamp})
		}
	}
	return request, nil
}

// incrementOutput has the fields of the HTTP response.
type incrementOutput struct {
	Value     int64 `json:"value,string"`
	Timestamp int64 `json:"timestamp,string"`
}

func newIncrementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "increment KEY [DELTA]",
		Short: "Add to a counter",
		Long: `Add DELTA, by default 1, to a value that is a decimal int64, and print the sum. An absent key counts as 0.
Any other value, or an overflow, has exit code 3. Put -- before a negative DELTA.
Exit code 5 means that the outcome is unknown. With --request-id, the command can then be repeated without adding twice.`,
		Example: `  tidemark increment delivered/today
  tidemark increment stock/pallets 12 --request-id delivery-81`,
		Args: requireArguments("KEY", "[DELTA]"),
	}
	var flags writeFlags
	flags.registerFlags(command)
	runWithNode(command, dataTimeout, func(node *rpcclient.Client, arguments []string) error {
		key, keyErr := flags.encoding.decodeArgument("key", arguments[0])
		delta, deltaErr := parseDelta(arguments[1:])
		options, optionsErr := flags.buildOptions()
		if err := errors.Join(keyErr, deltaErr, optionsErr); err != nil {
			return err
		}
		ctx, err := flags.beginTimedWrite(command, node)
		if err != nil {
			return err
		}
		response, err := node.Increment(ctx, &tidemarkv1.IncrementRequest{Key: key, Delta: delta, Options: options})
		if err != nil {
			return err
		}
		output := incrementOutput{Value: response.GetValue(), Timestamp: response.GetTimestamp()}
		return flags.printResult(command, output.Timestamp, output.Value, output)
	})
	return command
}

func parseDelta(arguments []string) (int64, error) {
	if len(arguments) == 0 {
		return 1, nil
	}
	delta, err := strconv.ParseInt(arguments[0], 10, 64)
	if err != nil {
		return 0, newUsageError("DELTA is %.64q, expected a decimal int64", arguments[0])
	}
	return delta, nil
}
