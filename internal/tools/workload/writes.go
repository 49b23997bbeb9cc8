package workload

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

type writeRequest struct {
	WriteCall
	spec  *WriteSpec
	times requestTimes
	keys  []sample.KeyIndex
	// firstSequence is that of Writes[0]. The others follow consecutively.
	firstSequence uint32
	buffer        []byte
	// minTimestamp is that of OperationDeleteRange, or else zero.
	minTimestamp hlc.Timestamp
}

var writeRequestPool = sync.Pool{New: func() any { return &writeRequest{} }}

func (l *lane) startWrite(times requestTimes) {
	component := l.run.writeMix.drawComponent(l.random)
	spec := &l.run.spec.Writes[component]
	if spec.Operation == OperationIncrement {
		l.startIncrement(component, times)
		return
	}
	if spec.Operation == OperationAddition {
		l.startAddition(component, times)
		return
	}
	request := writeRequestPool.Get().(*writeRequest)
	request.spec, request.times, request.Finish = spec, times, func() { l.finishWrite(request) }
	request.keys, _ = l.run.writeMix.samplers[component].drawKeys(request.keys, l.random, times.scheduled)
	writeCount := len(request.keys)
	request.firstSequence = l.run.nextSequence.Add(uint32(writeCount)) - uint32(writeCount)
	request.Writes, request.buffer, request.minTimestamp = request.Writes[:0], request.buffer[:0], 0
	request.Results = slices.Grow(request.Results[:0], writeCount)[:writeCount]
	for i, key := range request.keys {
		l.run.readBackKeys.addKey(key)
		keyStart := len(request.buffer)
		request.buffer = l.run.spec.Keys.AppendKey(request.buffer, key)
		write := client.Write{Key: request.buffer[keyStart:], IsDelete: spec.Operation == OperationDelete || spec.Operation == OperationDeleteRange}
		if !write.IsDelete {
			request.buffer = sample.AppendValue(request.buffer, write.Key, l.getWriteID(request, i), spec.ValueBytes.drawValue(l.random))
			write.Value, write.TTL = request.buffer[keyStart+len(write.Key):], spec.TTL
		}
		request.Writes = append(request.Writes, write)
	}
	if spec.Operation.isConditional() {
		l.readVersions(request)
	} else {
		l.sendWrites(request)
	}
}

func (l *lane) sendWrites(request *writeRequest) {
	switch operation := request.spec.Operation; {
	case operation.isCommit():
		go runCommit(l.region.Driver.(transactionDriver), &request.WriteCall)
	case operation == OperationDeleteRange:
		go l.runDeleteRange(request)
	default:
		l.region.Driver.StartWrite(&request.WriteCall)
	}
}

func (l *lane) getWriteID(request *writeRequest, index int) sample.WriteID {
	if request.spec.Operation.isCommit() {
		index = 0
	}
	return sample.WriteID{Writer: l.run.writer, Sequence: request.firstSequence + uint32(index)}
}

// readVersions reads the request's keys, and then sends the writes with the versions as their conditions.
func (l *lane) readVersions(request *writeRequest) {
	l.run.startStrongRead(l.region.Driver, request.keys, false, func(answer *ReadAnswer, err error) {
		if err != nil {
			l.recordWriteOutcome(l.run.sinks.lockSink(), request, requestOutcome{returned: l.run.getElapsed(), code: getErrorCode(err, meta.CodeUnavailable)})
			return
		}
		versions := make(map[string]hlc.Timestamp, len(answer.rows))
		for _, row := range answer.rows {
			versions[string(row.Key)] = row.Timestamp
		}
		for i := range request.Writes {
			request.Writes[i].IfTimestamp = new(versions[string(request.Writes[i].Key)])
		}
		request.times.invoked = l.run.getElapsed()
		go l.sendWrites(request)
	})
}

func (l *lane) finishWrite(request *writeRequest) {
	outcome := requestOutcome{returned: l.run.getElapsed()}
	interval := l.run.getInterval(request.times.invoked, outcome.returned)
	local := l.run.sinks.lockSink()
	for i, result := range request.Results {
		write := checker.Write{
			Interval: interval, Key: request.keys[i], ID: l.getWriteID(request, i), IsDelete: request.Writes[i].IsDelete,
			Code: getErrorCode(result.Err, meta.CodeOutcomeUnknown), Timestamp: result.Timestamp, IsAtomic: request.spec.Operation.isCommit(),
			TTL: request.Writes[i].TTL, MinTimestamp: request.minTimestamp,
		}
		if condition := request.Writes[i].IfTimestamp; condition != nil && !isConflictOfOtherKey(result.Err, request.Writes[i].Key) {
			write.HasCondition, write.IfTimestamp = true, *condition
		}
		local.recorder.RecordWrite(write)
		l.run.recordWatchedWrite(&write)
		if request.spec.Operation.isConditional() && write.Code == meta.CodeConditionFailed {
			outcome.hasConflict = true
		} else {
			outcome.code = cmp.Or(outcome.code, write.Code)
		}
	}
	isPlainWrite := len(request.Writes) == 1 && !request.spec.Operation.isConditional()
	if isPlainWrite && outcome.code == "" && request.Results[0].Region == l.region.Name && l.run.isMeasured(request.times.scheduled) {
		latency, measured := outcome.returned-request.times.scheduled, l.getMeasurements(local)
		measured.LocalWrites.recordLatency(latency)
		measured.LocalWriteOverhead.recordLatency(latency - l.region.NearestRoundTrip)
	}
	l.recordWriteOutcome(local, request, outcome)
}

// recordWriteOutcome unlocks local, and releases request.
func (l *lane) recordWriteOutcome(local *sink, request *writeRequest, outcome requestOutcome) {
	outcome.name, outcome.times = request.spec.Name, request.times
	writeRequestPool.Put(request)
	l.finishRequest(local, outcome)
}
