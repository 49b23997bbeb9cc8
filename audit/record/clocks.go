package record

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// clockDetectionTime is what a node gets to notice its wrong clock and to give up its leases.
const clockDetectionTime = 3 * time.Second

// stepTwoClocks gives two nodes different wrong clocks, and then corrects the first. It samples each clock while it is wrong.
func (in *injection) stepTwoClocks() error {
	const samplingDuration = 2 * time.Second
	first, second := in.narrowTo(in.nodes[0]), in.narrowTo(in.nodes[1])
	if err := errors.Join(
		first.setFaults(jsonObject{"clock_offset": chooseElement(in.random, "-1h", "-5s", "5s", "1h")}),
		second.setFaults(jsonObject{"clock_offset": chooseElement(in.random, "-2h", "-2s", "2s", "2h")}),
	); err != nil {
		return err
	}
	sleepFor(in.ctx, clockDetectionTime)
	in.sampleWrongClocks(samplingDuration)
	if err := first.setFaults(jsonObject{}); err != nil {
		return err
	}
	second.sampleWrongClocks(samplingDuration)
	return nil
}

func (in *injection) sampleWrongClocks(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, index := range in.nodes {
			_, metrics, err := in.exchangeHTTP(index, "/metrics", nil)
			if err != nil {
				continue
			}
			in.addWrongClockSample(history.ClockSample{
				Node: index, At: in.getNow(),
				IsClockHealthy:    !bytes.Contains(metrics, []byte("\ntidemark_clock_healthy 0\n")),
				HasWritableLeases: !bytes.Contains(metrics, []byte("\ntidemark_writable_leases 0\n")),
			})
		}
	}
}

// getSimulatedOffset returns the offset that the demo gave the node's clock. A fault's clock_offset adds to it.
func (n *node) getSimulatedOffset() (time.Duration, error) {
	for _, argument := range n.Command {
		if value, isFound := strings.CutPrefix(argument, "--simulated-clock-offset="); isFound {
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
