package workload

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// Every read is compared with the history up to maxUnsampledRate. Above it, a random sample is:
// maxUnsampledRate reads per second, or minSampleFraction if that is more.
const (
	maxUnsampledRate  = 200_000
	minSampleFraction = 0.105
)

// readDraw is what the lane decides about a read, besides its component and its keys.
type readDraw struct {
	times             requestTimes
	isSampled, isIdle bool
}

// pendingRead is all that passes from a lane to the completion of its read.
type pendingRead struct {
	lane *lane
	readDraw
	bound     hlc.Timestamp
	keys      []sample.KeyIndex
	component int
}

// startRead sends a read, or adds it to a batch for sendBatches.
func (l *lane) startRead(times requestTimes) {
	component := l.run.readMix.drawComponent(l.random)
	spec := &l.run.spec.Reads[component]
	draw := readDraw{times: times, isSampled: l.random.Float64() < l.getSampleFraction(times.invoked)}
	sampler := l.run.readMix.samplers[component]
	if l.batches != nil && spec.isPointRead() {
		var position keyPosition
		position, draw.isIdle = sampler.drawPosition(l.random, times.scheduled, 1)
		l.addToBatch(component, position, draw)
		return
	}
	l.keys, draw.isIdle = sampler.drawKeys(l.keys, l.random, times.scheduled)
	l.drawAbsentKeys(spec, l.keys)
	request := l.buildReadRequest(component, l.keys)
	pending := &pendingRead{lane: l, readDraw: draw, bound: request.Bound, keys: slices.Clone(l.keys), component: component}
	switch request.Output {
	case meta.OutputCount:
		StartBlockingRead(request, pending, l.region.Driver.(intervalDriver).readCount)
	case meta.OutputGroups:
		pending.startAggregate(request)
	default:
		l.region.Driver.StartRead(request, pending)
	}
}

func (s *ReadSpec) isPointRead() bool { return s.Operation == OperationGet && s.KeyCount.Max == 1 }

// drawAbsentKeys replaces a random spec.AbsentFraction of keys with their gap keys.
func (l *lane) drawAbsentKeys(spec *ReadSpec, keys []sample.KeyIndex) {
	if spec.AbsentFraction > 0 && spec.Operation == OperationGet {
		for i, key := range keys {
			if l.random.Float64() < spec.AbsentFraction {
				keys[i] = key.GetGapKey()
			}
		}
	}
}

// buildReadRequest returns a request that is valid until the next call.
func (l *lane) buildReadRequest(component int, keys []sample.KeyIndex) *ReadRequest {
	request, spec := &l.request, &l.run.spec.Reads[component]
	request.setKeys(l.run.spec.Keys, keys, spec.Operation.hasInterval())
	request.IsReverse, request.Output = spec.IsReverse, spec.getOutput()
	request.Mode, request.Route, request.Bound = l.run.readModes[component], spec.Route, 0
	request.TrustsLease = spec.TrustsLease
	if request.Mode != meta.ReadStrong {
		request.Bound = l.region.Driver.GetTimestamp(-spec.Staleness)
	}
	return request
}

func (l *lane) getSampleFraction(elapsed time.Duration) float64 {
	laneRate := float64(l.rate)
	if l.rate == MaxRate {
		laneRate = float64(l.sentCount) / max(elapsed.Seconds(), 0.1)
	}
	return max(maxUnsampledRate/(laneRate*float64(l.laneCount*l.run.config.Generator.Count)), minSampleFraction)
}

func (p *pendingRead) newOutcome(err error) requestOutcome {
	r := p.lane.run
	return requestOutcome{
		name: r.spec.Reads[p.component].Name, times: p.times, returned: r.getElapsed(), code: getErrorCode(err, meta.CodeUnavailable), isIdle: p.isIdle,
	}
}

// FinishRead implements ReadReceiver.
func (p *pendingRead) FinishRead(answer *ReadAnswer, err error) {
	r := p.lane.run
	spec, mode := &r.spec.Reads[p.component], r.readModes[p.component]
	outcome := p.newOutcome(err)
	if mode != meta.ReadStrong && spec.Route != client.RouteLeaseholder && spec.Operation != OperationCount {
		outcome.routing = routingMiss
		if err == nil {
			outcome.routing = classifyRouting(answer.servedBy, p.lane.region.Name)
			outcome.isRemote = slices.ContainsFunc(answer.servedBy, func(replica client.ServedBy) bool { return replica.Region != p.lane.region.Name })
			outcome.isHedged = slices.ContainsFunc(answer.servedBy, func(replica client.ServedBy) bool { return replica.IsHedged })
		}
	}
	if err == nil && spec.IsReverse {
		slices.Reverse(answer.rows)
	}
	if err == nil && spec.getOutput() != meta.OutputRows {
		p.compareWithScan(answer, outcome)
	} else {
		p.recordAnswer(answer, err == nil, outcome)
	}
}

func (p *pendingRead) recordAnswer(answer *ReadAnswer, isChecked bool, outcome requestOutcome) {
	r := p.lane.run
	local, mode := r.sinks.lockSink(), r.readModes[p.component]
	if isChecked {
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
