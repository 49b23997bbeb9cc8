package record

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// Only these values make history.NetworkFault.IsUnbounded true. A stall of 2 s takes five losses of one packet.
const (
	highLossPercent   = 30
	lowBytesPerSecond = 50_000
)

func (in *injection) chooseDelay() time.Duration {
	return chooseElement(in.random, 150*time.Millisecond, 400*time.Millisecond, time.Second, 2*time.Second)
}

func (in *injection) chooseDelayFault() jsonObject {
	return jsonObject{"network_delay": in.chooseDelay().String()}
}

func (in *injection) chooseLossFault() jsonObject {
	return jsonObject{"network_loss_percent": chooseElement(in.random, 5, highLossPercent)}
}

func (in *injection) chooseBandwidthFault() jsonObject {
	return jsonObject{"network_bytes_per_second": chooseElement(in.random, lowBytesPerSecond, 500_000)}
}

func (in *injection) chooseSlowDiskFault() jsonObject {
	return jsonObject{"disk_operations_per_second": chooseElement(in.random, 1, 5, 100), "disk_bytes_per_second": 4 * mebibyte}
}

func (in *injection) degradeNodes(faults jsonObject) error {
	fmt.Fprintf(in.config.Progress, "the nodes at %v get the faults %v\n", in.nodes, faults)
	return in.setFaults(faults)
}

func (in *injection) delayPackets() error {
	in.networkFault.Delay = in.chooseDelay()
	return in.degradeNodes(jsonObject{"network_delay": in.networkFault.Delay.String()})
}

func (in *injection) losePackets() error {
	faults := in.chooseLossFault()
	in.networkFault.IsUnbounded = faults["network_loss_percent"] == highLossPercent
	return in.degradeNodes(faults)
}

func (in *injection) limitBandwidth() error {
	faults := in.chooseBandwidthFault()
	in.networkFault.IsUnbounded = faults["network_bytes_per_second"] == lowBytesPerSecond
	return in.degradeNodes(faults)
}

// probeReadiness requests /readyz from the affected nodes for duration, as a load balancer does. No probe waits for the previous one.
func (in *injection) probeReadiness(duration time.Duration) {
	const interval = 500 * time.Millisecond
	for delay := time.Duration(0); delay < duration; delay += interval {
		for _, index := range in.nodes {
			in.faultRequests.Go(func() {
				sleepFor(in.ctx, delay)
				probe := history.Call{Gateway: index, Start: in.getNow()}
				if err := in.verifyNodeReady(index); err != nil {
					probe.Code, probe.Message = history.CodeUnavailable, err.Error()
				}
				probe.End = in.getNow()
				in.updateHistory(func(h *history.History) { h.ReadinessProbes = append(h.ReadinessProbes, probe) })
			})
		}
	}
}

func (in *injection) slowDownDisks() error { return in.degradeNodes(in.chooseSlowDiskFault()) }

// delayBeyondTimeout delivers the affected node's forwarded writes, votes and heartbeats after their senders have given up.
func (in *injection) delayBeyondTimeout() error {
	const delay = 9 * time.Second
	setDelay := func() error { // The reply is delayed too, so the request times out.
		_ = in.setFaults(jsonObject{"network_delay": delay.String()})
		return nil
	}
	return runSteps(setDelay, in.createDelay(delay-responseTimeout+time.Second, delay))
}

// degradeRandomNodes changes each node's degradations and wall clock several times, and restarts one node each time.
func (in *injection) degradeRandomNodes() error {
	const changeCount = 3
	choices := []func() jsonObject{
		in.chooseDelayFault, in.chooseLossFault, in.chooseSlowDiskFault,
		func() jsonObject { return jsonObject{"clock_offset": in.chooseClockOffset()} },
	}
	degradeNode := func(index history.NodeIndex, _ *node) error {
		faults := jsonObject{}
		for _, chooseFault := range choices {
			if in.random.IntN(3) == 0 {
				maps.Copy(faults, chooseFault())
			}
		}
		return waitUntil(in.ctx, func() error { return in.narrowTo(index).setFaults(faults) })
	}
	for range changeCount {
		restarted := in.narrowTo(in.chooseOneNode()...)
		if err := runSteps(
			func() error { return in.forEachNode(degradeNode) }, in.createDelay(time.Second, 4*time.Second),
			chooseElement(in.random, restarted.killNodes, restarted.terminateNodes), restarted.startNodes,
		); err != nil {
			return err
		}
	}
	return nil
}

// degradeReplicas lets one replica apply just too late for 3 s reads, and delays the other two. Its gateway's reads
// then go to another region, and their hedges come back to it.
func (in *injection) degradeReplicas() error {
	return errors.Join(
		in.narrowTo(in.nodes[0]).degradeNodes(jsonObject{"apply_delay": chooseDuration(in.random, 3*time.Second, 3500*time.Millisecond).String()}),
		in.narrowTo(in.nodes[1:]...).degradeNodes(jsonObject{"network_delay": "150ms", "network_loss_percent": 10}),
	)
}

// restartNodesInTurn is the manual's rolling restart. Each node loads its read cache while the writes continue.
func (in *injection) restartNodesInTurn() error {
	return in.forEachNode(func(index history.NodeIndex, _ *node) error {
		restarted := in.narrowTo(index)
		return runSteps(restarted.terminateNodes, restarted.startNodes, func() error {
			return waitUntil(in.ctx, func() error { return in.verifyNodeReady(index) })
		})
	})
}
