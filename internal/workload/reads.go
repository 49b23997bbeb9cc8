package workload

import (
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sample"
)

// Every read is compared with the history up to maxUnsampledRate. Above it, a random sample is:
// maxUnsampledRate reads per second, or minSampleFraction if that is more.
const (
	maxUnsampledRate  = 200_000
	minSampleFraction = 0.105
)

// pendingRead is all that passes from a lane to the completion of its read. It fits one cache line.
type pendingRead struct {
	lane  *lane
	times requestTimes
	bound hlc.Timestamp
	// keys aliases singleKey if it has one element.
	keys              []sample.KeyIndex
	singleKey         [1]sample.KeyIndex
	component         uint16
	isSampled, isIdle bool
}

func (l *lane) startRead(times requestTimes) {
	component := l.run.readMix.drawComponent(l.random)
	spec := &l.run.spec.Reads[component]
	pending := &pendingRead{lane: l, times: times, component: uint16(component)}
	pending.isSampled = l.random.Float64() < l.getSampleFraction(times.invoked)
	l.keys, pending.isIdle = l.run.readMix.samplers[component].drawKeys(l.keys, l.random, times.scheduled)
	if spec.AbsentFraction > 0 && spec.Operation == OperationGet {
		for i, key := range l.keys {
			if l.random.Float64() < spec.AbsentFraction {
				l.keys[i] = key.GetGapKey()
			}
		}
	}
	pending.keys = append(pending.singleKey[:0], l.keys...)

	request := &l.request
	request.setKeys(l.run.spec.Keys, l.keys, spec.Operation == OperationScan)
	request.Mode, request.Route = l.run.readModes[component], spec.Route
	if request.Mode != meta.ReadStrong {
		pending.bound = l.region.Driver.GetTimestamp(-spec.Staleness)
	}
	request.Bound = pending.bound
	l.region.Driver.StartRead(request, pending)
}

func (l *lane) getSampleFraction(elapsed time.Duration) float64 {
	laneRate := float64(l.rate)
	if l.rate == MaxRate {
		laneRate = float64(l.sentCount) / max(elapsed.Seconds(), 0.1)
	}
	return max(maxUnsampledRate/(laneRate*float64(l.laneCount*l.run.config.Generator.Count)), minSampleFraction)
}

// FinishRead implements ReadReceiver.
func (p *pendingRead) FinishRead(answer *ReadAnswer, err error) {
	r := p.lane.run
	spec, mode := &r.spec.Reads[p.component], r.readModes[p.component]
	outcome := requestOutcome{name: spec.Name, times: p.times, returned: r.getElapsed(), code: getErrorCode(err, meta.CodeUnavailable), isIdle: p.isIdle}
	if mode != meta.ReadStrong && spec.Route != client.RouteLeaseholder {
		outcome.routing = routingMiss
		if err == nil {
			outcome.routing = classifyRouting(answer.servedBy, p.lane.region.Name)
		}
	}
	local := r.sinks.lockSink()
	if err == nil {
		local.recorder.RecordRead(&checker.Read{
			Interval: r.getInterval(p.times.invoked, outcome.returned), Keys: p.keys, Mode: mode, Bound: p.bound,
			IsSampled: p.isSampled, Timestamp: answer.timestamp, Rows: answer.rows,
		}, r.readBackKeys.addKey)
	}
	p.lane.finishRequest(local, outcome)
}

// routingOutcome is a read's contribution to the follower hit fraction.
type routingOutcome uint8

const (
	// routingExcluded is a read that no follower of the client's region should have served.
	routingExcluded routingOutcome = iota
	routingHit
	routingMiss
)

func classifyRouting(servedBy []client.ServedBy, region meta.Region) routingOutcome {
	outcome := routingExcluded
	for _, replica := range servedBy {
		switch {
		case replica.Region == region && replica.Role == client.RoleLeaseholder:
		case replica.Region == region && replica.IsFirstAttempt:
			outcome = routingHit
		default:
			return routingMiss
		}
	}
	return outcome
}

// readReceiverFunc adapts a function to ReadReceiver.
type readReceiverFunc func(*ReadAnswer, error)

func (f readReceiverFunc) FinishRead(answer *ReadAnswer, err error) { f(answer, err) }

// startStrongRead sends a read that is recorded in the history and not measured, and passes its answer on to done.
func (r *run) startStrongRead(driver Driver, keys []sample.KeyIndex, isReadBack bool, done readReceiverFunc) {
	request := &ReadRequest{Mode: meta.ReadStrong, Route: client.RouteNearest}
	request.setKeys(r.spec.Keys, keys, false)
	invoked := r.getElapsed()
	driver.StartRead(request, readReceiverFunc(func(answer *ReadAnswer, err error) {
		if err == nil {
			local := r.sinks.lockSink()
			local.recorder.RecordRead(&checker.Read{
				Interval: r.getInterval(invoked, r.getElapsed()), Keys: keys, Mode: meta.ReadStrong,
				IsReadBack: isReadBack, IsSampled: true, Timestamp: answer.timestamp, Rows: answer.rows,
			}, r.readBackKeys.addKey)
			r.sinks.unlockSink(local)
		}
		done(answer, err)
	}))
}
