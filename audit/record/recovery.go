package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	replicaCount = 3
	// followerStaleness is the age at which every replica must serve reads.
	followerStaleness = 3 * time.Second
)

// listRanges returns every range, and records the boundaries that the audit did not request.
func (r *recorder) listRanges(gateway history.NodeIndex) ([]rangeInfo, error) {
	reply, err := r.sendControl(gateway, fmt.Sprintf("/v1/ranges?limit=%d", MaxKeyCount), nil)
	for _, info := range reply.Ranges {
		r.addBoundary(info.Start, 0)
	}
	return reply.Ranges, err
}

// listRangeKeys returns the first history key at or after the start of each range.
func (r *recorder) listRangeKeys(gateway history.NodeIndex) (keys []string, err error) {
	ranges, err := r.listRanges(gateway)
	for _, info := range ranges {
		keys = append(keys, max(info.Start, r.keys[0]))
	}
	return keys, err
}

func (r *recorder) verifyNodeReady(index history.NodeIndex) error {
	if status, content, err := r.exchangeHTTP(index, "/readyz", nil); status != http.StatusOK {
		return errors.Join(fmt.Errorf("/readyz on the node at index %d returned %d %q", index, status, content), err)
	}
	return nil
}

func (r *recorder) verifyNodesReady() error {
	hasSystemLeader := false
	for _, index := range r.listAllNodes() {
		if err := r.verifyNodeReady(index); err != nil {
			return err
		}
		reply, err := r.sendControl(index, "/v1/status/node", nil)
		if err != nil {
			return err
		}
		r.addNodeID(index, reply.Status.Node.ID)
		if reply.System != nil && reply.System.UnderReplicatedCount > 0 {
			return fmt.Errorf("%d ranges are under-replicated", reply.System.UnderReplicatedCount)
		}
		hasSystemLeader = hasSystemLeader || reply.System != nil
	}
	if !hasSystemLeader {
		return errors.New("the system group has no leader")
	}
	return nil
}

// forEachKey calls action for up to maxConcurrentKeyCount keys at a time, and returns the error of the first key that has one.
func forEachKey(keys []string, action func(key string) error) error {
	const maxConcurrentKeyCount = 128
	errs, semaphore := make([]error, len(keys)), make(chan struct{}, maxConcurrentKeyCount)
	var group sync.WaitGroup
	for i, key := range keys {
		semaphore <- struct{}{}
		group.Go(func() {
			errs[i] = action(key)
			<-semaphore
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

// chooseProbeKey returns a key of the range. In a range of padding keys, it is an absent one, because their values are large.
func (r *recorder) chooseProbeKey(info rangeInfo) string {
	if info.End != "" && info.End <= r.keys[0] {
		if key := info.Start + "\x00"; key < info.End {
			return key
		}
		return info.Start // The range has no other key.
	}
	return max(info.Start, r.keys[0])
}

// probeKey sends read for key over HTTP. It records the read unless key is outside the history.
func (r *recorder) probeKey(gateway history.NodeIndex, key string, read history.Read) history.Call {
	read.Keys = []string{key}
	if key < r.keys[0] {
		return r.endpoints[selectHTTP(gateway)].getKeys(&read).Call
	}
	return r.getKeys(selectHTTP(gateway), read).Call
}

// verifyRangeServes requires that voters cover all regions, and that each serves a 3 s read of key. A learner or a removed replica may serve it too,
// but does not count toward a majority. The strong read of all history keys in verifyRecovered omits the padding ranges, so they get one here.
func (r *recorder) verifyRangeServes(key string, voters []history.NodeID) error {
	read := history.Read{Route: history.RouteLocal, Mode: history.ModeStaleness, Staleness: followerStaleness}
	servingNodes := r.listNodes(func(index history.NodeIndex) bool { return r.probeKey(index, key, read).Code == history.CodeOK })
	isMissing := func(id history.NodeID) bool { return !slices.Contains(servingNodes, r.findCurrentNode(id)) }
	if len(voters) < replicaCount || slices.ContainsFunc(voters, isMissing) {
		return fmt.Errorf("the nodes at the indexes %v serve a 3 s read of %q; expected at least %d voters and all of the node IDs %v",
			servingNodes, key, replicaCount, voters)
	}
	for _, n := range r.cluster.Nodes {
		if !slices.ContainsFunc(voters, func(id history.NodeID) bool { return r.cluster.Nodes[r.findCurrentNode(id)].Region == n.Region }) {
			return fmt.Errorf("the voters %v of %q include no node in %s", voters, key, n.Region)
		}
	}
	if key >= r.keys[0] {
		return nil
	}
	call := r.probeKey(0, key, history.Read{Route: history.RouteNearest, Mode: history.ModeStrong})
	return convertToError(call, fmt.Sprintf("a strong read of %q", key))
}

// verifyRecovered succeeds if all nodes are ready, and every range serves a strong read and, on all voters, a 3 s read.
func (r *recorder) verifyRecovered() error {
	if err := r.verifyNodesReady(); err != nil {
		return err
	}
	ranges, err := r.listRanges(0)
	if err != nil {
		return err
	}
	keys, voters := make([]string, len(ranges)), map[string][]history.NodeID{}
	for i, info := range ranges {
		keys[i] = r.chooseProbeKey(info)
		voters[keys[i]] = info.Replicas
	}
	if err := forEachKey(keys, func(key string) error { return r.verifyRangeServes(key, voters[key]) }); err != nil {
		return err
	}
	read := r.getKeys(selectHTTP(0), history.Read{Keys: r.keys, Route: history.RouteNearest, Mode: history.ModeStrong})
	return convertToError(read.Call, "a strong read of all keys")
}

// recordRecovery waits for verify to succeed, and completes phase with the result.
func (r *recorder) recordRecovery(ctx context.Context, phase history.Phase, verify func() error) error {
	err := waitUntil(ctx, verify)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	phase.RecoveredAt = r.getNow()
	if err != nil {
		phase.RecoveryError = err.Error()
	}
	r.addPhase(phase)
	fmt.Fprintf(r.config.Progress, "%s  %-38s nodes at %v, recovery %s\n", time.Unix(0, int64(phase.Start)).UTC().Format("15:04:05.000"),
		phase.Name, phase.AffectedNodes, time.Duration(phase.RecoveredAt-phase.End).Round(100*time.Millisecond))
	return err
}

// verifyIdleCluster requires that replicas keep serving without writes, and that every range then takes a write.
func (r *recorder) verifyIdleCluster(ctx context.Context) error {
	phase := history.Phase{Name: "no load", Start: r.getNow()}
	sleepFor(ctx, followerStaleness+time.Second)
	phase.End = r.getNow()
	if err := r.recordRecovery(ctx, phase, r.verifyRecovered); err != nil {
		return err
	}
	phase = history.Phase{Name: "a write to every range", Start: r.getNow(), End: r.getNow()}
	return r.recordRecovery(ctx, phase, func() error {
		keys, err := r.listRangeKeys(0)
		return errors.Join(err, forEachKey(keys, func(key string) error { return r.putKey(0, key) }), r.verifyRecovered())
	})
}
