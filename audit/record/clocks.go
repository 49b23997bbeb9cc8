package record

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	// clockDetectionTime is what a node gets to notice its wrong clock.
	clockDetectionTime = 3 * time.Second
	clockOffsetFlag    = "--simulated-clock-offset="
)

// stepAndSampleClocks gives the affected nodes wrong clocks, equal or not, and then corrects the first. It samples each clock while it is wrong.
func (in *injection) stepAndSampleClocks() error {
	const samplingDuration = 2 * time.Second
	epochs, offset, isEqual := map[history.NodeIndex]float64{}, in.chooseClockOffset(), in.random.IntN(2) == 0
	if err := in.forEachNode(func(index history.NodeIndex, _ *node) error {
		metrics, err := in.getMetrics(index)
		epochs[index] = metrics["tidemark_epoch"]
		if !isEqual {
			offset = in.chooseClockOffset()
		}
		return errors.Join(err, in.narrowTo(index).setFaults(jsonObject{"clock_offset": offset}))
	}); err != nil {
		return err
	}
	sleepFor(in.ctx, clockDetectionTime)
	return errors.Join(
		in.sampleWrongClocks(samplingDuration, epochs),
		in.narrowTo(in.nodes[0]).setFaults(jsonObject{}),
		in.narrowTo(in.nodes[1:]...).sampleWrongClocks(samplingDuration, epochs),
	)
}

func (in *injection) chooseClockOffset() string {
	return chooseElement(in.random, "-1h", "-1m", "-5s", "-2s", "2s", "5s", "15m", "1h")
}

func (in *injection) sampleWrongClocks(duration time.Duration, epochs map[history.NodeIndex]float64) error {
	return in.sampleMetrics(duration, func(h *history.History, index history.NodeIndex, metrics map[string]float64) {
		h.WrongClockSamples = append(h.WrongClockSamples, history.ClockSample{
			Node: index, At: in.getNow(), IsClockHealthy: metrics["tidemark_clock_healthy"] != 0,
			HasKeptEpoch: metrics["tidemark_live"] == 1 && metrics["tidemark_epoch"] == epochs[index],
		})
	})
}

// leaveTimeOfDay records that the cluster time may differ from the recorder's clock from now on.
func (r *recorder) leaveTimeOfDay() {
	r.updateHistory(func(h *history.History) { h.TimeOfDayUntil = cmp.Or(h.TimeOfDayUntil, r.getNow()) })
}

// addClockStop records that the affected nodes' clocks have not run since start.
// To a node, a stop looks like a step of its wall clock, which it ignores for a minute. If most do, the cluster time slews.
func (in *injection) addClockStop(start history.Instant) {
	recentNodes := map[history.NodeIndex]bool{}
	in.updateHistory(func(h *history.History) {
		h.ClockStops = append(h.ClockStops, history.ClockStop{Nodes: in.nodes, Start: start, End: in.getNow()})
		for _, stop := range h.ClockStops {
			for _, index := range stop.Nodes {
				if stop.End.Add(outageDuration) > start {
					recentNodes[index] = true
				}
			}
		}
	})
	if 2*len(recentNodes) > len(in.cluster.Nodes) {
		in.leaveTimeOfDay()
	}
}

// stepClocksForGood keeps the clocks ahead for longer than the minute after which the cluster time follows them.
func (in *injection) stepClocksForGood() error {
	in.leaveTimeOfDay()
	return in.setFaults(jsonObject{"clock_offset": chooseElement(in.random, "5s", "15m", "48h")})
}

// restartWithWrongClocks restarts the affected nodes with one offset, which they keep.
func (in *injection) restartWithWrongClocks() error {
	in.leaveTimeOfDay()
	offset := in.chooseClockOffset()
	if err := in.killNodes(); err != nil {
		return err
	}
	for _, index := range in.nodes {
		in.cluster.Nodes[index].setSimulatedOffset(offset)
	}
	sleepFor(in.ctx, chooseDuration(in.random, 0, 5*time.Second))
	return in.healNodes()
}

// restartCutOffWithSlowClock restarts the affected node where it reaches no other, so that it has only its own clocks and its disk.
func (in *injection) restartCutOffWithSlowClock() error {
	const isolationDuration = 8 * time.Second
	n := in.cluster.Nodes[in.nodes[0]]
	command := n.Command
	n.setSimulatedOffset("-1m")
	isAffected := func(index history.NodeIndex) bool { return index == in.nodes[0] }
	isolate := func() error {
		return in.selectOthers().setFaults(jsonObject{"blocked_nodes": in.listNodeIDs(isAffected)})
	}
	if err := runSteps(in.killNodes, isolate, in.startNodes); err != nil {
		return err
	}
	sleepFor(in.ctx, isolationDuration)
	n.Command = command
	return in.killNodes()
}

// setSimulatedOffset takes effect at the node's next start. It leaves the former Command unchanged.
func (n *node) setSimulatedOffset(offset string) {
	isOffset := func(argument string) bool { return strings.HasPrefix(argument, clockOffsetFlag) }
	n.Command = append(slices.DeleteFunc(slices.Clone(n.Command), isOffset), clockOffsetFlag+offset)
}

// getSimulatedOffset returns the offset that the demo gave the node's clock. A fault's clock_offset adds to it.
func (n *node) getSimulatedOffset() (time.Duration, error) {
	for _, argument := range n.Command {
		if value, isFound := strings.CutPrefix(argument, clockOffsetFlag); isFound {
			return time.ParseDuration(value)
		}
	}
	return 0, nil
}

// skewClocks sets the first affected node's clock ahead of all others, behind them or equal to them, within the clock bound.
// It returns each node's clock_offset, which a later fault on that node must repeat.
func (in *injection) skewClocks() (offsets []string, err error) {
	const maxSkew = 225 * time.Millisecond // From true time, so clocks differ by 450 ms.
	skew := chooseElement(in.random, -maxSkew, 0, maxSkew)
	err = in.narrowTo(in.listAllNodes()...).forEachNode(func(index history.NodeIndex, n *node) error {
		simulatedOffset, err := n.getSimulatedOffset()
		offset := -skew
		if index == in.nodes[0] {
			offset = skew
		}
		offsets = append(offsets, (offset - simulatedOffset).String())
		return errors.Join(err, in.narrowTo(index).setFaults(jsonObject{"clock_offset": offsets[index]}))
	})
	return offsets, err
}

// stepClocksForward steps the affected nodes' clocks forward several times. A step matters to the retention period
// only until its detection, so each is short.
func (in *injection) stepClocksForward() error {
	const stepCount = 3
	for range stepCount {
		if err := in.setFaults(jsonObject{"clock_offset": chooseElement(in.random, "2s", "5s", "1h")}); err != nil {
			return err
		}
		sleepFor(in.ctx, chooseDuration(in.random, 100*time.Millisecond, 500*time.Millisecond))
		if err := in.setFaults(jsonObject{}); err != nil {
			return err
		}
		sleepFor(in.ctx, chooseDuration(in.random, 500*time.Millisecond, 2500*time.Millisecond))
	}
	return nil
}
