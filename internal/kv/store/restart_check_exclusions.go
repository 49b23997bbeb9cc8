package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// isExcludedVerifier reports whether an exclusion in the recovered log spares the replica the wait for a node.
func (wc *restartChecks) isExcludedVerifier(c *restartCheck, nodeID meta.NodeID) bool {
	return c.isRecovered && wc.exclusions.WasExcluded(nodeID) && !slices.Contains(c.recoveredUncovered, nodeID)
}

// listUncovered returns the absent nodes that may have verified something that the replica lacks, in ascending order.
func (wc *restartChecks) listUncovered(r *localReplica, absent restartcheck.Absences) []meta.NodeID {
	// A restart loses a descriptor that a verifier has reported. Only a former voter may then know that it has been replaced.
	c, isDescriptorLogged := r.check, r.check.GetDescriptorVersion() <= r.state.Descriptor.Version
	if len(absent) == 0 || isDescriptorLogged && !c.MayVote() {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(absent)), func(nodeID meta.NodeID) bool {
		return wc.isExcludedVerifier(c, nodeID) || isDescriptorLogged && c.hasPassed && !c.HasReport(nodeID)
	})
}

// updateExclusions excludes the failed peers whose epoch has ended. One whose disk is stalled has failed, although it sends updates.
func (wc *restartChecks) updateExclusions() {
	if !wc.health.isVerified() {
		return
	}
	for _, p := range wc.peers.All {
		if record, isKnown := wc.deps.Cluster.GetNode(p.ID); isKnown && p.SharedRanges.GetCount() > 0 && !p.IsLive() {
			wc.exclusions.ExcludeIfAbsent(record)
		}
	}
	if !wc.exclusions.IsLogged() || wc.hasCoverageGrown {
		wc.logCurrentExclusions()
	}
}

// logCurrentExclusions does nothing while more replicas are uncovered than a record can list.
func (wc *restartChecks) logCurrentExclusions() {
	var spans []restartcheck.UncoveredSpan
	sizeBytes := 0
	for _, r := range wc.checked {
		if nodeIDs := wc.listUncovered(r, wc.exclusions.GetCurrent()); len(nodeIDs) > 0 {
			spans = append(spans, restartcheck.UncoveredSpan{Span: r.state.Descriptor.Span, Nodes: nodeIDs})
			if sizeBytes += spans[len(spans)-1].EstimateSize(); sizeBytes > restartcheck.MaxUncoveredBytes {
				return
			}
		}
	}
	for _, r := range wc.checked {
		r.check.loggedUncovered = wc.listUncovered(r, wc.exclusions.GetCurrent())
	}
	slices.SortFunc(spans, func(a, b restartcheck.UncoveredSpan) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	wc.hasCoverageGrown = false
	wc.exclusions.LogCurrent(spans)
	wc.log.logExclusions()
}

// logUncoveredReplica precedes the record of a voter for which the logged exclusions would claim too much.
func (wc *restartChecks) logUncoveredReplica(r *localReplica) {
	c := r.check
	nodeIDs := wc.listUncovered(r, wc.exclusions.GetLogged())
	if !slices.ContainsFunc(nodeIDs, func(nodeID meta.NodeID) bool { return !slices.Contains(c.loggedUncovered, nodeID) }) {
		wc.hasCoverageGrown = wc.hasCoverageGrown || len(nodeIDs) < len(c.loggedUncovered)
		return
	}
	c.loggedUncovered = nodeIDs
	spans := []restartcheck.UncoveredSpan{{Span: r.state.Descriptor.Span, Nodes: nodeIDs}}
	wc.exclusions.AddUncovered(spans)
	wc.log.AppendRecord(&nodelog.Record{Kind: nodelog.KindUncovered, Uncovered: spans})
}
