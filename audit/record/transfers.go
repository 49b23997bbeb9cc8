package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	maxTransferCount = 8
	// Transfers start from transferLeadTime before their target fails until transferLagTime after, so that it fails at each of their steps.
	transferLeadTime = 250 * time.Millisecond
	transferLagTime  = 50 * time.Millisecond
	// These enclose the 500 ms after which a source reverses a transfer, and the 1.2 s after which a new term resolves it.
	minOutageDuration = 300 * time.Millisecond
	maxOutageDuration = 1600 * time.Millisecond
)

// transfer is a lease that can move from source to target.
type transfer struct {
	key            string
	source, target history.NodeIndex
	targetID       history.NodeID
}

// listTransfers returns the possible transfers of the ranges with recorded keys, in random order.
func (in *injection) listTransfers() (transfers []transfer) {
	_, reply := in.sendRequest(in.chooseNode(in.random), fmt.Sprintf("/v1/ranges?limit=%d", MaxKeyCount), nil)
	for _, info := range reply.Ranges {
		key := max(info.Start, in.keys[heldKeyIndex+1])
		if _, isRecorded := slices.BinarySearch(in.keys, key); !isRecorded || info.End != "" && key >= info.End {
			continue
		}
		for _, id := range info.Replicas {
			if t := (transfer{key, in.findNode(info.Leaseholder), in.findNode(id), id}); t.source >= 0 && t.target >= 0 && t.source != t.target {
				transfers = append(transfers, t)
			}
		}
	}
	in.random.Shuffle(len(transfers), func(i, j int) { transfers[i], transfers[j] = transfers[j], transfers[i] })
	return transfers
}

// chooseTransferLink returns the target and the source of a possible transfer.
func (in *injection) chooseTransferLink() []history.NodeIndex {
	if transfers := in.listTransfers(); len(transfers) > 0 {
		return []history.NodeIndex{transfers[0].target, transfers[0].source}
	}
	return nil
}

func (in *injection) chooseTransferTarget() []history.NodeIndex {
	link := in.chooseTransferLink()
	return link[:min(1, len(link))]
}

// probeTransfer reads the newest data of t's range at the replicas of its source and target, and sometimes writes it.
// If both acted as the leaseholder, one would miss a write of the other, or have closed its timestamp.
func (r *recorder) probeTransfer(random *rand.Rand, t transfer) {
	if random.IntN(8) == 0 {
		write := r.createPut(t.key)
		r.sendWrite(r.chooseTarget(random), &write, "")
		r.addWrite(write)
		return
	}
	read := history.Read{Keys: []string{t.key}, Route: history.RouteLocal, Mode: history.ModeStrong}
	switch random.IntN(4) {
	case 0:
		read.Mode, read.Staleness = history.ModeMaxStaleness, r.config.Retention/2
	case 1:
		read.Mode, read.Route, read.Bound = history.ModeTimestamp, history.RouteLeaseholder, r.chooseTimestamp(random, 0, 400*time.Millisecond)
	}
	r.getKeys(chooseInterface(random, chooseElement(random, t.source, t.target)), read)
}

// startTransfers starts transfers to the first affected node, preferably from the second, and probes their ranges
// for probeDuration. It returns after transferLeadTime.
func (in *injection) startTransfers(probeDuration time.Duration) error {
	var transfers []transfer
	if err := waitUntil(in.ctx, func() error {
		transfers = slices.DeleteFunc(in.listTransfers(), func(t transfer) bool { return t.target != in.nodes[0] })
		if len(transfers) == 0 {
			return fmt.Errorf("the node at index %d follows no range", in.nodes[0])
		}
		return nil
	}); err != nil {
		return err
	}
	isFromOtherNode := func(t transfer) bool { return !slices.Contains(in.nodes, t.source) }
	if preferred := slices.DeleteFunc(slices.Clone(transfers), isFromOtherNode); len(preferred) > 0 {
		transfers = preferred
	}
	for _, t := range transfers[:min(len(transfers), maxTransferCount)] {
		delay, random := chooseDuration(in.random, 0, transferLeadTime+transferLagTime), rand.New(rand.NewPCG(in.random.Uint64(), 0))
		in.faultRequests.Go(func() {
			sleepFor(in.ctx, delay)
			in.sendAdminCall(t.source, "/v1/admin/transfer-lease", jsonObject{"key": t.key, "node_id": t.targetID})
		})
		in.faultRequests.Go(func() {
			ctx, cancel := context.WithTimeout(in.ctx, probeDuration)
			defer cancel()
			startPeriodically(ctx, random, 25*time.Millisecond, func(random *rand.Rand) { in.probeTransfer(random, t) })
		})
	}
	sleepFor(in.ctx, transferLeadTime)
	return nil
}

// failTransferTarget kills, pauses or isolates the affected node while leases move to it.
func (in *injection) failTransferTarget() error {
	offsets, err := in.skewClocks()
	if err := errors.Join(err, in.startTransfers(nodeResumeTime+time.Second)); err != nil {
		return err
	}
	isolate := func() error {
		return in.setFaults(jsonObject{"blocked_nodes": in.listUnaffectedNodeIDs(), "clock_offset": offsets[in.nodes[0]]})
	}
	return chooseElement(in.random, in.killNodes, in.pauseNodes, isolate)()
}

func (in *injection) cutTransferLink() error {
	return errors.Join(in.startTransfers(nodeResumeTime), in.cutLink())
}

// interruptTransfers makes the target of transfers silent, or their source, or one after the other. It does so several times.
func (in *injection) interruptTransfers() error {
	const interruptionCount = 4
	for range interruptionCount {
		link, err := waitForSelection(in.ctx, in.chooseTransferLink)
		if err != nil {
			return err
		}
		target, source := link[0], link[1]
		silentNodes := chooseElement(in.random, link[:1], link[:1], link[1:], link)
		offsets, err := in.narrowTo(target).skewClocks()
		probeDuration := time.Second + time.Duration(len(silentNodes))*maxOutageDuration
		if err := errors.Join(err, in.narrowTo(target, source).startTransfers(probeDuration)); err != nil {
			return err
		}
		for _, index := range silentNodes {
			if err := in.narrowTo(index).interruptNode(link, offsets[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// interruptNode blocks, stalls or pauses the affected node, which is one end of link, and then heals it.
func (in *injection) interruptNode(link []history.NodeIndex, clockOffset string) error {
	isOtherEnd := func(index history.NodeIndex) bool { return index != in.nodes[0] && slices.Contains(link, index) }
	blockedIDs := chooseElement(in.random, in.listUnaffectedNodeIDs(), in.listNodeIDs(isOtherEnd))
	direction := chooseElement(in.random, "blocked_nodes", "blocked_outgoing", "blocked_incoming")
	block := func() error { return in.setFaults(jsonObject{direction: blockedIDs, "clock_offset": clockOffset}) }
	stall := func() error { return in.setFaults(jsonObject{"disk_stall": true, "clock_offset": clockOffset}) }
	if err := chooseElement(in.random, block, block, block, stall, in.pauseNodes)(); err != nil {
		return err
	}
	sleepFor(in.ctx, chooseDuration(in.random, minOutageDuration, maxOutageDuration))
	return errors.Join(in.cluster.Nodes[in.nodes[0]].ensureRunning(), in.setFaults(jsonObject{"clock_offset": clockOffset}))
}
