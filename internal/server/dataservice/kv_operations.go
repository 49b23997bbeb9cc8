package dataservice

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The fields of Call. A result has the number of its request in Reply, except that of get_each.
const (
	idField protowire.Number = iota + 1
	timeoutField
	getField
	getEachField
	scanField
	putField
	deleteField
	writeField
	commitField
	incrementField
	deleteRangeField
	countField
	getTopologyField
	sendTimestampField
	aggregateField
)

// kvOperation is a unary method, and the pipeline call with the same request.
// Its handler is in a file kv_NAME.go.
type kvOperation struct {
	// method is the full name of the unary method. A pipeline call needs the same role.
	method string
	// isWrite subjects a pipeline call to write admission, and exempts its reply from the memory limit.
	isWrite bool
	// elementBytes is reserved for each occurrence of batchField before a request is decoded. It is zero without a batch.
	elementBytes int
	start        callStarter
}

// callStarter starts an admitted call. Unless it returns an error, it leads to one call of finishCall.
type callStarter func(ctx context.Context, c *pipelineCall) error

// kvOperations is indexed by the request's field number in Call.
var kvOperations = [...]*kvOperation{
	getField: {
		method: tidemarkv1.KV_Get_FullMethodName, elementBytes: decodedKeyBytes,
		start: startGet,
	},
	getEachField: {
		method: tidemarkv1.KV_Get_FullMethodName, elementBytes: decodedKeyBytes,
		start: startGet,
	},
	scanField: {
		method: tidemarkv1.KV_Scan_FullMethodName,
		start:  newUnaryStarter(tidemarkv1.KVServer.Scan),
	},
	countField: {
		method: tidemarkv1.KV_Count_FullMethodName,
		start:  newUnaryStarter(tidemarkv1.KVServer.Count),
	},
	aggregateField: {
		method: tidemarkv1.KV_Aggregate_FullMethodName,
		start:  newUnaryStarter(tidemarkv1.KVServer.Aggregate),
	},
	putField: {
		method: tidemarkv1.KV_Put_FullMethodName, isWrite: true,
		start: newUnaryStarter(tidemarkv1.KVServer.Put),
	},
	deleteField: {
		method: tidemarkv1.KV_Delete_FullMethodName, isWrite: true,
		start: newUnaryStarter(tidemarkv1.KVServer.Delete),
	},
	writeField: {
		method: tidemarkv1.KV_Write_FullMethodName, isWrite: true, elementBytes: decodedMutationBytes,
		start: newUnaryStarter(tidemarkv1.KVServer.Write),
	},
	commitField: {
		method: tidemarkv1.KV_Commit_FullMethodName, isWrite: true, elementBytes: decodedMutationBytes,
		start: newUnaryStarter(tidemarkv1.KVServer.Commit),
	},
	incrementField: {
		method: tidemarkv1.KV_Increment_FullMethodName, isWrite: true,
		start: newUnaryStarter(tidemarkv1.KVServer.Increment),
	},
	deleteRangeField: {
		method: tidemarkv1.KV_DeleteRange_FullMethodName, isWrite: true,
		start: newUnaryStarter(tidemarkv1.KVServer.DeleteRange),
	},
	getTopologyField: {
		method: tidemarkv1.Directory_GetTopology_FullMethodName,
		start:  startGetTopology,
	},
}

// getElementBytes returns kvOperation.elementBytes for the full name of a method.
func getElementBytes(method string) int {
	for _, operation := range kvOperations {
		if operation != nil && operation.method == method {
			return operation.elementBytes
		}
	}
	return 0
}
