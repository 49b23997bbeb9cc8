package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// These tests apply the rules of docs/api.md, "Writes", to each kind of write through each interface.
// The rules for abandoned writes need virtual time, and are in package router.

type writeKind string

const (
	kindPut         writeKind = "put"
	kindDelete      writeKind = "delete"
	kindIncrement   writeKind = "increment"
	kindBatch       writeKind = "batch"
	kindCommit      writeKind = "commit"
	kindDeleteRange writeKind = "delete-range"
)

// testWrite changes keys. Only a commit has several, or a readTimestamp. A batch also deletes an absent key.
type testWrite struct {
	client.WriteOptions
	kind          writeKind
	keys          []string
	readTimestamp client.Timestamp
}

// writeOutcome has a timestamp, or else a code.
type writeOutcome struct {
	timestamp client.Timestamp
	code      meta.Code
}

func newWriteOutcome[Timestamp ~int64](timestamp Timestamp, err error) writeOutcome {
	if requestErr, hasCode := errors.AsType[*meta.Error](err); hasCode {
		return writeOutcome{code: requestErr.Code}
	} else if err != nil {
		return writeOutcome{code: apiconvert.FromStatus(err).Code}
	}
	return writeOutcome{timestamp: client.Timestamp(timestamp)}
}

func (w *testWrite) runInGo(ctx context.Context, database *client.Client) writeOutcome {
	key, value := []byte(w.keys[0]), []byte("1")
	switch w.kind {
	case kindPut:
		return newWriteOutcome(database.Put(ctx, key, value, w.WriteOptions))
	case kindDelete:
		return newWriteOutcome(database.Delete(ctx, key, w.WriteOptions))
	case kindIncrement:
		result, err := database.Increment(ctx, key, 1, w.WriteOptions)
		return newWriteOutcome(result.Timestamp, err)
	case kindBatch:
		results := requireValue(database.WriteBatch(ctx, []client.Write{{Key: []byte("absent"), IsDelete: true}, {Key: key, Value: value, WriteOptions: w.WriteOptions}}))
		return newWriteOutcome(results[1].Timestamp, errors.Join(results[0].Err, results[1].Err))
	case kindDeleteRange:
		return newWriteOutcome(database.DeleteRange(ctx, client.DeleteRangeRequest{Prefix: key, MinTimestamp: w.MinTimestamp, MaxTimestamp: w.MaxTimestamp}))
	default:
		request := client.CommitRequest{MinTimestamp: w.MinTimestamp, MaxTimestamp: w.MaxTimestamp, RequestID: w.RequestID, ReadTimestamp: w.readTimestamp}
		for _, key := range w.keys {
			request.Writes = append(request.Writes, client.CommitWrite{Key: []byte(key), Value: value})
		}
		if w.IfTimestamp != nil {
			request.Checks = []client.Check{{Key: key, IfTimestamp: *w.IfTimestamp}}
		}
		if w.readTimestamp != 0 {
			request.ReadKeys = [][]byte{key}
		}
		return newWriteOutcome(database.Commit(ctx, request))
	}
}

func (w *testWrite) buildCall() *v1.Call {
	key, value := []byte(w.keys[0]), []byte("1")
	options := &v1.WriteOptions{
		IfTimestamp: (*int64)(w.IfTimestamp), MinTimestamp: int64(w.MinTimestamp), MaxTimestamp: int64(w.MaxTimestamp), RequestId: w.RequestID,
	}
	put := &v1.PutRequest{Key: key, Value: value, Options: options}
	switch w.kind {
	case kindPut:
		return &v1.Call{Request: &v1.Call_Put{Put: put}}
	case kindDelete:
		return &v1.Call{Request: &v1.Call_Delete{Delete: &v1.DeleteRequest{Key: key, Options: options}}}
	case kindIncrement:
		return &v1.Call{Request: &v1.Call_Increment{Increment: &v1.IncrementRequest{Key: key, Delta: 1, Options: options}}}
	case kindBatch:
		return &v1.Call{Request: &v1.Call_Write{Write: &v1.WriteRequest{Mutations: []*v1.Mutation{
			{Operation: &v1.Mutation_Delete{Delete: &v1.DeleteRequest{Key: []byte("absent")}}}, {Operation: &v1.Mutation_Put{Put: put}},
		}}}}
	case kindDeleteRange:
		request := &v1.DeleteRangeRequest{Prefix: key, MinTimestamp: options.GetMinTimestamp(), MaxTimestamp: options.GetMaxTimestamp()}
		return &v1.Call{Request: &v1.Call_DeleteRange{DeleteRange: request}}
	default:
		request := &v1.KVCommitRequest{
			MinTimestamp: options.GetMinTimestamp(), MaxTimestamp: options.GetMaxTimestamp(), RequestId: w.RequestID, ReadTimestamp: int64(w.readTimestamp),
		}
		for _, key := range w.keys {
			request.Writes = append(request.Writes, &v1.CommitWrite{Key: []byte(key), Value: value})
		}
		if w.IfTimestamp != nil {
			request.Checks = []*v1.Check{{Key: key, IfTimestamp: options.GetIfTimestamp()}}
		}
		if w.readTimestamp != 0 {
			request.ReadKeys = [][]byte{key}
		}
		return &v1.Call{Request: &v1.Call_Commit{Commit: request}}
	}
}

func convertBatchResponse(response *v1.WriteResponse, err error) writeOutcome {
	if err != nil {
		return newWriteOutcome(int64(0), err)
	}
	results := response.GetResults()
	return writeOutcome{client.Timestamp(results[1].GetTimestamp()), meta.Code(results[0].GetError().GetCode() + results[1].GetError().GetCode())}
}

func convertResponse(response interface{ GetTimestamp() int64 }, err error) writeOutcome {
	return newWriteOutcome(response.GetTimestamp(), err)
}

func (w *testWrite) runInGRPC(ctx context.Context, kv v1.KVClient) writeOutcome {
	switch call := w.buildCall(); w.kind {
	case kindPut:
		return convertResponse(kv.Put(ctx, call.GetPut()))
	case kindDelete:
		return convertResponse(kv.Delete(ctx, call.GetDelete()))
	case kindIncrement:
		return convertResponse(kv.Increment(ctx, call.GetIncrement()))
	case kindBatch:
		return convertBatchResponse(kv.Write(ctx, call.GetWrite()))
	case kindDeleteRange:
		return convertResponse(kv.DeleteRange(ctx, call.GetDeleteRange()))
	default:
		return convertResponse(kv.Commit(ctx, call.GetCommit()))
	}
}

func (w *testWrite) runInPipeline(pipeline testPipeline) writeOutcome {
	pipeline.sendCalls(w.buildCall())
	reply := pipeline.receiveReplies(1)[0]
	if reply.GetWrite() != nil {
		return convertBatchResponse(reply.GetWrite(), nil)
	}
	timestamp := max(reply.GetPut().GetTimestamp(), reply.GetDelete().GetTimestamp(), reply.GetIncrement().GetTimestamp(),
		reply.GetCommit().GetTimestamp(), reply.GetDeleteRange().GetTimestamp())
	return writeOutcome{client.Timestamp(timestamp), meta.Code(reply.GetError().GetCode())}
}

func (w *testWrite) runInHTTP(node *testNode) writeOutcome {
	key, formatTimestamp := w.keys[0], func(timestamp client.Timestamp) string { return strconv.FormatInt(int64(timestamp), 10) }
	var writes []map[string]any
	for _, key := range w.keys {
		writes = append(writes, map[string]any{"key": key, "value": "1"})
	}
	body := map[writeKind]map[string]any{
		kindPut: writes[0], kindDelete: {"key": key}, kindIncrement: {"key": key, "delta": 1}, kindDeleteRange: {"prefix": key}, kindCommit: {"writes": writes},
	}[w.kind]
	for name, timestamp := range map[string]client.Timestamp{"min_timestamp": w.MinTimestamp, "max_timestamp": w.MaxTimestamp, "read_timestamp": w.readTimestamp} {
		if timestamp != 0 {
			body[name] = formatTimestamp(timestamp)
		}
	}
	if w.readTimestamp != 0 {
		body["read_keys"] = []string{key}
	}
	if w.RequestID != "" {
		body["request_id"] = w.RequestID
	}
	if w.IfTimestamp != nil && w.kind == kindCommit {
		body["checks"] = []map[string]string{{"key": key, "if_timestamp": formatTimestamp(*w.IfTimestamp)}}
	} else if w.IfTimestamp != nil {
		body["if_timestamp"] = formatTimestamp(*w.IfTimestamp)
	}
	_, text := node.callHTTP(fmt.Sprint("/v1/", w.kind, "?timeout=", testTimeout), string(requireValue(json.Marshal(body))))
	var reply struct {
		Timestamp client.Timestamp `json:"timestamp,string"`
		Error     struct{ Code meta.Code }
	}
	testkit.RequireNoError(node.t, json.Unmarshal([]byte(text), &reply))
	return writeOutcome{reply.Timestamp, reply.Error.Code}
}

// writeRuleTest runs one kind of write through one interface.
type writeRuleTest struct {
	*testing.T
	database *client.Client
	template testWrite
	run      func(*testWrite) writeOutcome
}

// expectOutcome also checks that the keys have changed exactly if isApplied. They exist before the write.
func (r *writeRuleTest) expectOutcome(rule string, write testWrite, expectedCode meta.Code, isApplied bool) client.Timestamp {
	r.Helper()
	ctx := newContext(r.T)
	write.kind, write.keys = r.template.kind, r.template.keys
	var versions []client.Timestamp
	for _, key := range write.keys {
		versions = append(versions, requireValue(r.database.Put(ctx, []byte(key), []byte("0"), client.WriteOptions{})))
	}
	if write.IfTimestamp != nil && *write.IfTimestamp != 0 {
		write.IfTimestamp = &versions[0]
	}
	outcome := r.run(&write)
	if outcome.code != expectedCode || isApplied && outcome.timestamp <= versions[0] {
		r.Errorf("%s: the outcome is %+v after version %d, expected code %q", rule, outcome, versions[0], expectedCode)
	}
	for i, key := range write.keys {
		if version := requireValue(r.database.Get(ctx, []byte(key), client.ReadOptions{})).Timestamp; (version != versions[i]) != isApplied {
			r.Errorf("%s: the version of %q went from %d to %d, but isApplied is %t", rule, key, versions[i], version, isApplied)
		}
	}
	return outcome.timestamp
}

func (r *writeRuleTest) checkRules() {
	const refused = meta.CodeTimestampRefused
	present := r.expectOutcome("no options", testWrite{}, "", true)
	soon, future := present.Add(50*time.Millisecond), present.Add(time.Hour)
	if timestamp := r.expectOutcome("min_timestamp", testWrite{WriteOptions: client.WriteOptions{MinTimestamp: soon, MaxTimestamp: future}}, "", true); timestamp < soon {
		r.Errorf("the write committed at %d, below min_timestamp %d", timestamp, soon)
	}
	refusals := map[string]testWrite{
		"past max_timestamp":   {WriteOptions: client.WriteOptions{MaxTimestamp: present}},
		"future min_timestamp": {WriteOptions: client.WriteOptions{MinTimestamp: future}},
	}
	if r.template.kind == kindCommit {
		refusals["future read_timestamp"] = testWrite{readTimestamp: future}
	}
	for name, write := range refusals {
		r.expectOutcome(name, write, refused, false)
	}
	if r.template.kind == kindDeleteRange {
		return // It has neither if_timestamp nor request_id.
	}
	r.expectOutcome("current if_timestamp", testWrite{WriteOptions: client.WriteOptions{IfTimestamp: &present}}, "", true)
	refusals["wrong if_timestamp"] = testWrite{WriteOptions: client.WriteOptions{IfTimestamp: new(client.Timestamp)}}
	first := r.expectOutcome("new request_id", testWrite{WriteOptions: client.WriteOptions{RequestID: "committed"}}, "", true)
	for name, write := range refusals {
		write.RequestID = "committed"
		if timestamp := r.expectOutcome("committed request_id with "+name, write, "", false); timestamp != first {
			r.Errorf("the repeat with %s returned timestamp %d, expected %d", name, timestamp, first)
		}
		expectedCode := refused
		if write.RequestID = name; write.IfTimestamp != nil {
			expectedCode = meta.CodeConditionFailed
		}
		r.expectOutcome("new request_id with "+name, write, expectedCode, false)
		r.expectOutcome("repeat after "+name, testWrite{WriteOptions: client.WriteOptions{RequestID: name}}, expectedCode, false)
	}
}

func dialDatabase(t *testing.T, node *testNode) *client.Client {
	t.Helper()
	database := requireValue(client.Dial(newContext(t), client.Config{Addresses: []string{node.config.ListenAddress}, Timeout: testTimeout}))
	t.Cleanup(func() { database.Close() })
	return database
}

func TestEachKindOfWriteFollowsTheRules(t *testing.T) {
	node := startCluster(t, 1)[0]
	database, connection := dialDatabase(t, node), node.dialNode()
	for kindName, testCase := range map[string]struct {
		kind     writeKind
		prefixes string
	}{
		"put": {kindPut, "b"}, "delete": {kindDelete, "b"}, "increment": {kindIncrement, "b"}, "batch": {kindBatch, "b"},
		"commit in one range": {kindCommit, "b1 b2"}, "commit across ranges": {kindCommit, "c b d"}, "delete range": {kindDeleteRange, "b"},
	} {
		for _, interfaceName := range []string{"Go", "gRPC", "Pipeline", "HTTP"} {
			if interfaceName == "HTTP" && testCase.kind == kindBatch {
				continue // HTTP has no batches.
			}
			t.Run(kindName+"/"+interfaceName, func(t *testing.T) {
				t.Parallel()
				ctx := newContext(t)
				test := writeRuleTest{T: t, database: database, template: testWrite{kind: testCase.kind}, run: map[string]func(*testWrite) writeOutcome{
					"Go":       func(w *testWrite) writeOutcome { return w.runInGo(ctx, database) },
					"gRPC":     func(w *testWrite) writeOutcome { return w.runInGRPC(ctx, v1.NewKVClient(connection)) },
					"Pipeline": func(w *testWrite) writeOutcome { return w.runInPipeline(openPipeline(ctx, t, connection)) },
					"HTTP":     func(w *testWrite) writeOutcome { return w.runInHTTP(node) },
				}[interfaceName]}
				for prefix := range strings.FieldsSeq(testCase.prefixes) {
					test.template.keys = append(test.template.keys, prefix+"/"+t.Name())
				}
				test.checkRules()
			})
		}
	}
}

func TestRequestIDPrecedesTheLimitOfRanges(t *testing.T) {
	node := startCluster(t, 1)[0]
	ctx, database := newContext(t), dialDatabase(t, node)
	write := testWrite{kind: kindCommit, WriteOptions: client.WriteOptions{RequestID: "committed"}}
	for index := range meta.MaxTransactionRanges + 1 {
		write.keys = append(write.keys, fmt.Sprintf("key%03d", index))
	}
	first := write.runInGo(ctx, database)
	for _, key := range write.keys {
		node.expectHTTP("/v1/admin/split", fmt.Sprintf(`{"key": %q}`, key), http.StatusOK, "")
	}
	if repeated := write.runInGo(ctx, dialDatabase(t, node)); repeated != first || first.code != "" {
		t.Errorf("the outcome of the repeat is %+v, expected the commit %+v", repeated, first)
	}
	write.RequestID = "refused"
	for range 2 {
		if outcome := write.runInGo(ctx, dialDatabase(t, node)); outcome.code != meta.CodeInvalidArgument {
			t.Errorf("the outcome of a new request_id is %+v, expected invalid_argument", outcome)
		}
	}
}
