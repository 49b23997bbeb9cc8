package record

import (
	"bytes"
	"errors"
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
