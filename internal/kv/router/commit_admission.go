package router

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// If one range refuses an attempt, the others have prepared and must abort in vain, and have held back their readers.
// So an attempt starts only once all its ranges seem available, and all their leaseholders have capacity.

// rangeProbe is a strong read without keys, which all commits that need its range share.
type rangeProbe struct {
	rangeID RangeID
	// err and hasTimedOut are valid once finished is closed.
	finished    chan struct{}
	err         *Error
	hasTimedOut bool
}

// listProbes starts or joins a probe of each range of parts that may be unavailable.
func (c *Client) listProbes(parts []transaction.Part) (probes []*rangeProbe) {
	for i := range parts {
		info := parts[i].Range
		_, hasFailed := c.commits.failedRanges.Load(info.Descriptor.RangeID)
		if !hasFailed && !c.dependsOnNodes(info, c.isDown) {
			continue
		}
		probe, isRunning := c.commits.probes.LoadOrStore(info.Descriptor.RangeID, &rangeProbe{rangeID: info.Descriptor.RangeID, finished: make(chan struct{})})
		if probes = append(probes, probe.(*rangeProbe)); !isRunning {
			go c.runProbe(probe.(*rangeProbe), chooseProbeSpan(&parts[i]))
		}
	}
	return probes
}

// chooseProbeSpan copies a span of part, because the rest of its range may be outside the prefixes of the client's identity.
func chooseProbeSpan(part *transaction.Part) meta.Span {
	if len(part.ReadSpans) > 0 {
		return meta.Span{Start: bytes.Clone(part.ReadSpans[0].Start), End: bytes.Clone(part.ReadSpans[0].End)}
	}
	anchor := part.FindAnchor()
	return meta.Span{Start: bytes.Clone(anchor), End: slices.Concat(anchor, []byte{0})}
}

func (c *Client) runProbe(probe *rangeProbe, span meta.Span) {
	defer close(probe.finished)
	defer c.commits.probes.Delete(probe.rangeID)
	var read *multiRead
	if read, probe.err = c.beginMultiRead(c.lifetime, &ReadOptions{}); probe.err != nil {
		return
	}
	if probe.err = read.resolveByRange([]meta.Span{span}); probe.err == nil {
		c.commits.failedRanges.Delete(probe.rangeID)
	}
	probe.hasTimedOut = c.time.ReadMonotonic() >= read.plan.deadline
}

// waitForProbes returns false without an error if a probe has timed out.
func (c *commitCall) waitForProbes(probes []*rangeProbe) (isAvailable bool, _ *Error) {
	for _, probe := range probes {
		switch {
		case !c.waitForSignal(c.deadline, probe.finished):
			return false, newRangeTimeoutError(probe.rangeID)
		case probe.err == nil:
		case probe.hasTimedOut:
			return false, nil
		default:
			return false, probe.describeFailure()
		}
	}
	return true, nil
}

// describeFailure drops the message of a probe, which may quote a key of another caller's commit.
func (p *rangeProbe) describeFailure() *Error {
	if p.err.Code == meta.CodeUnauthenticated || p.err.Code == meta.CodePermissionDenied { // A gateway's probe has no identity.
		return p.err
	}
	return &Error{Code: p.err.Code, Timestamp: p.err.Timestamp, Message: fmt.Sprintf("range %d of the commit does not serve requests", p.rangeID)}
}

func newRangeTimeoutError(rangeID RangeID) *Error {
	return meta.NewError(meta.CodeUnavailable, "range %d of the commit did not become available before the timeout", rangeID)
}

// waitForSignal reports whether signal is closed before instant, and before the call must end.
func (c *commitCall) waitForSignal(instant hlc.Instant, signal <-chan struct{}) bool {
	c.waitUntil(instant, signal)
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
