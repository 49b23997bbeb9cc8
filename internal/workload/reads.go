package workload

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sample"
)

// Every read is compared with the history up to maxUnsampledRate. Above it, a random sample is:
// maxUnsampledRate reads per second, or minSampleFraction if that is more.
const (
	maxUnsampledRate  = 200_000
	minSampleFraction = 0.105
)

// checkedRead is a ReadCall with what the checker needs to know of it.
type checkedRead struct {
	ReadCall
	keys      []sample.KeyIndex
	keyBuffer []byte
}

// prepareCall sets up the call for r.keys.
func (r *checkedRead) prepareCall(shape sample.KeyShape, region meta.Region, isScan bool) {
	r.ReadCall = ReadCall{Keys: r.Keys[:0], rows: r.rows[:0], Finish: r.Finish, region: region, IsScan: isScan, Route: client.RouteNearest}
	r.keyBuffer = r.keyBuffer[:0]
	formatKey := func(key sample.KeyIndex) []byte {
		start := len(r.keyBuffer)
		r.keyBuffer = shape.AppendKey(r.keyBuffer, key)
		return r.keyBuffer[start:len(r.keyBuffer):len(r.keyBuffer)]
	}
	if isScan {
		r.Span = meta.Span{Start: formatKey(r.keys[0]), End: formatKey(r.keys[len(r.keys)-1] + 1)}
		r.RowLimit = len(r.keys)
		return
	}
	for _, key := range r.keys {
		r.Keys = append(r.Keys, formatKey(key))
	}
}

func (r *checkedRead) describeAnswer(interval checker.Interval) checker.Read {
	return checker.Read{Interval: interval, Keys: r.keys, Mode: r.Mode, Bound: r.Bound, IsSampled: true, Timestamp: r.timestamp, Rows: r.rows}
}

// readLane sends the read mix.
type readLane struct {
	*lane
	requests sync.Pool
}

type readRequest struct {
	checkedRead
	spec              *ReadSpec
	times             requestTimes
	isSampled, isIdle bool
}

func newReadLane(base *lane) startRequestFunc {
	l := &readLane{lane: base}
	l.requests.New = func() any {
		request := &readRequest{}
		request.Finish = func(err error) { l.finishRead(request, err) }
		return request
	}
	return l.startRead
}

func (l *readLane) startRead(times requestTimes) {
	component := l.run.readMix.drawComponent(l.random)
	spec := &l.run.spec.Reads[component]
	request := l.requests.Get().(*readRequest)
	request.spec, request.times = spec, times
	request.isSampled = l.random.Float64() < l.getSampleFraction(times.invoked)
	request.keys, request.isIdle = l.run.readMix.samplers[component].drawKeys(request.keys, l.random, times.scheduled)
	if spec.AbsentFraction > 0 && spec.Operation == OperationGet {
		for i, key := range request.keys {
			if l.random.Float64() < spec.AbsentFraction {
				request.keys[i] = key.GetGapKey()
			}
		}
	}
	request.prepareCall(l.run.spec.Keys, l.region.Name, spec.Operation == OperationScan)
	request.Mode, request.Route = l.run.readModes[component], spec.Route
	if request.Mode != meta.ReadStrong {
		request.Bound = l.region.Driver.GetTimestamp(-spec.Staleness)
	}
	l.region.Driver.StartRead(&request.ReadCall)
}

func (l *readLane) getSampleFraction(elapsed time.Duration) float64 {
	laneRate := float64(l.rate)
	if l.rate == MaxRate {
		laneRate = float64(l.sentCount) / max(elapsed.Seconds(), 0.1)
	}
	return max(maxUnsampledRate/(laneRate*float64(l.laneCount*l.run.config.Generator.Count)), minSampleFraction)
}

func (l *readLane) finishRead(request *readRequest, err error) {
	outcome := requestOutcome{
		name: request.spec.Name, times: request.times, returned: l.run.getElapsed(),
		code: getErrorCode(err, meta.CodeUnavailable), isIdle: request.isIdle,
	}
	if request.Mode != meta.ReadStrong && request.Route != client.RouteLeaseholder {
		outcome.routing = request.routing
		if err != nil {
			outcome.routing = routingMiss
		}
	}
	l.mutex.Lock()
	l.measurements.recordRequest(l.run, outcome)
	if err == nil {
		answer := request.describeAnswer(l.run.getInterval(request.times.invoked, outcome.returned))
		answer.IsSampled = request.isSampled
		l.recorder.RecordRead(&answer, l.run.readBackKeys.addKey)
	}
	l.mutex.Unlock()
	clear(request.rows)
	l.requests.Put(request)
	l.releaseSlot()
}
