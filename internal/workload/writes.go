package workload

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sample"
)

// writeLane sends the write mix.
type writeLane struct {
	*lane
	requests sync.Pool
}

type writeRequest struct {
	WriteCall
	spec  *WriteSpec
	times requestTimes
	keys  []sample.KeyIndex
	// firstSequence is that of Writes[0]. The others follow consecutively.
	firstSequence uint32
	buffer        []byte
}

func newWriteLane(base *lane) startRequestFunc {
	l := &writeLane{lane: base}
	l.requests.New = func() any {
		request := &writeRequest{}
		request.Finish = func() { l.finishWrite(request) }
		return request
	}
	return l.startWrite
}

func (l *writeLane) startWrite(times requestTimes) {
	component := l.run.writeMix.drawComponent(l.random)
	spec := &l.run.spec.Writes[component]
	request := l.requests.Get().(*writeRequest)
	request.spec, request.times = spec, times
	request.keys, _ = l.run.writeMix.samplers[component].drawKeys(request.keys, l.random, times.scheduled)
	writeCount := len(request.keys)
	request.firstSequence = l.run.nextSequence.Add(uint32(writeCount)) - uint32(writeCount)
	request.Writes, request.buffer = request.Writes[:0], request.buffer[:0]
	request.Results = slices.Grow(request.Results[:0], writeCount)[:writeCount]
	for i, key := range request.keys {
		l.run.readBackKeys.addKey(key)
		keyStart := len(request.buffer)
		request.buffer = l.run.spec.Keys.AppendKey(request.buffer, key)
		write := client.Write{Key: request.buffer[keyStart:], IsDelete: spec.Operation == OperationDelete}
		if !write.IsDelete {
			request.buffer = sample.AppendValue(request.buffer, write.Key, l.getWriteID(request, i), spec.ValueBytes.drawValue(l.random))
			write.Value = request.buffer[keyStart+len(write.Key):]
		}
		request.Writes = append(request.Writes, write)
	}
	if spec.Operation == OperationConditionalPut {
		l.readVersions(request)
	} else {
		l.region.Driver.StartWrite(&request.WriteCall)
	}
}

func (l *writeLane) getWriteID(request *writeRequest, index int) sample.WriteID {
	return sample.WriteID{Writer: l.run.writer, Sequence: request.firstSequence + uint32(index)}
}

// readVersions reads the request's keys, and then sends the writes with the versions as their conditions.
func (l *writeLane) readVersions(request *writeRequest) {
	read := &checkedRead{keys: request.keys}
	read.prepareCall(l.run.spec.Keys, l.region.Name, false)
	read.Finish = func(err error) {
		returned := l.run.getElapsed()
		if err != nil {
			l.completeRequest(request, requestOutcome{returned: returned, code: getErrorCode(err, meta.CodeUnavailable)})
			return
		}
		answer := read.describeAnswer(l.run.getInterval(request.times.invoked, returned))
		l.mutex.Lock()
		l.recorder.RecordRead(&answer, l.run.readBackKeys.addKey)
		l.mutex.Unlock()

		versions := make(map[string]hlc.Timestamp, len(read.rows))
		for _, row := range read.rows {
			versions[string(row.Key)] = row.Timestamp
		}
		for i := range request.Writes {
			request.Writes[i].IfTimestamp = new(versions[string(request.Writes[i].Key)])
		}
		request.times.invoked = l.run.getElapsed()
		go l.region.Driver.StartWrite(&request.WriteCall)
	}
	l.region.Driver.StartRead(&read.ReadCall)
}

func (l *writeLane) finishWrite(request *writeRequest) {
	outcome := requestOutcome{returned: l.run.getElapsed()}
	interval := l.run.getInterval(request.times.invoked, outcome.returned)
	l.mutex.Lock()
	for i, result := range request.Results {
		write := checker.Write{
			Interval: interval, Key: request.keys[i], ID: l.getWriteID(request, i), IsDelete: request.Writes[i].IsDelete,
			Code: getErrorCode(result.Err, meta.CodeOutcomeUnknown), Timestamp: result.Timestamp,
		}
		if condition := request.Writes[i].IfTimestamp; condition != nil {
			write.HasCondition, write.IfTimestamp = true, *condition
		}
		l.recorder.RecordWrite(write)
		if write.HasCondition && write.Code == meta.CodeConditionFailed {
			outcome.hasConflict = true
		} else {
			outcome.code = cmp.Or(outcome.code, write.Code)
		}
	}
	isPlainWrite := len(request.Writes) == 1 && request.spec.Operation != OperationConditionalPut
	if isPlainWrite && outcome.code == "" && request.Results[0].Region == l.region.Name && l.run.isMeasured(request.times.scheduled) {
		l.recordLocalWrite(outcome.returned - request.times.scheduled)
	}
	l.mutex.Unlock()
	l.completeRequest(request, outcome)
}

func (l *writeLane) recordLocalWrite(latency time.Duration) {
	l.measurements.LocalWrites.recordLatency(latency)
	l.measurements.LocalWriteOverhead.recordLatency(latency - l.region.NearestRoundTrip)
}

func (l *writeLane) completeRequest(request *writeRequest, outcome requestOutcome) {
	outcome.name, outcome.times = request.spec.Name, request.times
	l.mutex.Lock()
	l.measurements.recordRequest(l.run, outcome)
	l.mutex.Unlock()
	l.requests.Put(request)
	l.releaseSlot()
}
