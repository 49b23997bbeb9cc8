package transport

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A relay carries a tunnel around a failed link. With its hello, the dialling node sends a frame with
// the target's ID, and the relay answers with an empty one once it has its own tunnel to the target.

const (
	// relayDelay is how long a direct dial runs alone. It covers the three round trips of its handshakes.
	relayDelay = 500 * time.Millisecond
	// directProbeInterval separates the dials that run beside a relayed tunnel.
	directProbeInterval = time.Second
	// relayProbeInterval separates the runs of probeRelays for one node.
	relayProbeInterval = time.Second
)

type dialResult struct {
	conn     net.Conn
	err      error
	isDirect bool
	// relay is nil unless conn goes through one.
	relay *peer
}

// DialTunnelOrRelay is DialTunnel, but goes through a third node if nodeID does not answer.
// It then calls onBetterRoute once nodeID answers again or another relay is much faster, unless ctx has ended.
func (t *Transport) DialTunnelOrRelay(ctx context.Context, nodeID meta.NodeID, onBetterRoute func()) (net.Conn, error) {
	to := t.findPeer(nodeID)
	if to == nil {
		return t.DialTunnel(ctx, nodeID)
	}
	result := t.raceDials(ctx, to, nil, to.isRelayed.Load())
	isRelayed := result.err == nil && !result.isDirect
	// After a dial that ran out of time, the next leaves all of its time to the relays.
	if to.isRelayed.Store(isRelayed || ctx.Err() != nil || errors.Is(result.err, context.DeadlineExceeded)); isRelayed {
		go t.probeDirectLink(ctx, to, onBetterRoute)
		go t.probeOtherRelays(ctx, to, result.relay, onBetterRoute)
	} else if errors.Is(result.err, syscall.ECONNREFUSED) && to.isProbingRelays.CompareAndSwap(false, true) {
		go t.probeRelays(to)
	}
	return result.conn, result.err
}

// ExpectRelay makes the next dial of nodeID start its relays at once. It follows the silence of a tunnel.
func (t *Transport) ExpectRelay(nodeID meta.NodeID) {
	if to := t.findPeer(nodeID); to != nil {
		to.isRelayed.Store(true)
	}
}

// probeRelays finds out whether a firewall refused a dial. The dial does not wait for that, since a stopped node must fail at once.
func (t *Transport) probeRelays(to *peer) {
	defer to.isProbingRelays.Store(false)
	if result := t.raceDials(t.ctx, to, nil, true); result.err == nil {
		_ = result.conn.Close()
		to.isRelayed.Store(!result.isDirect)
	}
	_ = retry.SleepFor(t.ctx, relayProbeInterval)
}

// raceDials returns the first success, or else the failure of the direct dial. A dial through currentRelay replaces that, unless it is nil.
// With expectsRelay, the relays start at once, and a closed port does not end them.
func (t *Transport) raceDials(ctx context.Context, to, currentRelay *peer, expectsRelay bool) (direct dialResult) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	delay := relayDelay
	if expectsRelay {
		delay = 0
	}
	directOnly, startRelays := context.WithTimeout(ctx, delay)
	defer startRelays()
	results := make(chan dialResult)
	reportResult := func(result dialResult) {
		select {
		case results <- result:
		case <-ctx.Done():
			if result.err == nil {
				_ = result.conn.Close()
			}
		}
	}
	go func() {
		if currentRelay != nil {
			reportResult(t.dialRelay(ctx, currentRelay, to.id))
			return
		}
		conn, err := t.DialTunnel(ctx, to.id)
		reportResult(dialResult{conn: conn, err: err, isDirect: true})
	}()
	for pendingCount, relaysDue := 1, directOnly.Done(); pendingCount > 0 || relaysDue != nil; {
		select {
		case result := <-results:
			if result.err == nil || result.isDirect && (!expectsRelay && errors.Is(result.err, syscall.ECONNREFUSED) || errors.Is(result.err, errRefused)) {
				return result
			}
			if pendingCount--; result.isDirect {
				direct = result
				startRelays()
			}
		case <-relaysDue:
			relaysDue = nil
			for _, relay := range t.chooseRelays(to, currentRelay) {
				pendingCount++
				go func() { reportResult(t.dialRelay(ctx, relay, to.id)) }()
			}
		case <-ctx.Done():
			return dialResult{err: errors.Join(direct.err, ctx.Err())}
		}
	}
	return direct
}

// chooseRelays returns a random connected peer of each region.
func (t *Transport) chooseRelays(excluded ...*peer) []*peer {
	peers, byRegion := t.listPeers(), map[meta.Region]*peer{}
	for _, index := range rand.Perm(len(peers)) {
		if p := peers[index]; !slices.Contains(excluded, p) && t.IsConnected(p.id) {
			byRegion[p.endpoint.Load().region] = p
		}
	}
	return slices.Collect(maps.Values(byRegion))
}

func (t *Transport) dialRelay(ctx context.Context, relay *peer, target meta.NodeID) dialResult {
	conn, err := t.dialStream(ctx, relay, relayChannel, wire.AppendInt(nil, target))
	if err != nil {
		return dialResult{err: err}
	}
	cancelClose := context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, err = (&frameReader{reader: conn, limitBytes: maxHandshakeBytes}).readFrame()
	if !cancelClose() || err != nil {
		_ = conn.Close()
		return dialResult{err: errors.Join(err, ctx.Err())}
	}
	return dialResult{conn: conn, relay: relay}
}

func (t *Transport) probeDirectLink(ctx context.Context, to *peer, onDirectLink func()) {
	for retry.SleepFor(ctx, directProbeInterval) == nil {
		if conn, err := t.DialTunnel(ctx, to.id); err == nil {
			_ = conn.Close()
			to.isRelayed.Store(false)
			onDirectLink()
			return
		}
	}
}

// probeOtherRelays calls onFasterRelay once a dial through another relay is faster by relayDelay than one through currentRelay.
func (t *Transport) probeOtherRelays(ctx context.Context, to, currentRelay *peer, onFasterRelay func()) {
	for retry.SleepFor(ctx, directProbeInterval) == nil {
		if result := t.raceDials(ctx, to, currentRelay, false); result.relay != nil {
			if _ = result.conn.Close(); result.relay != currentRelay {
				onFasterRelay()
				return
			}
		}
	}
}

// serveRelay copies bytes between source and the node that it names, until either closes its stream.
func (t *Transport) serveRelay(source net.Conn) {
	defer source.Close()
	_ = source.SetReadDeadline(time.Now().Add(handshakeTimeout))
	payload, err := (&frameReader{reader: source, limitBytes: maxHandshakeBytes}).readFrame()
	if err != nil {
		return
	}
	target, err := t.DialTunnel(t.ctx, wire.ReadInt[meta.NodeID](wire.NewDecoder(payload)))
	if err != nil {
		return
	}
	defer target.Close()
	if errors.Join(source.SetReadDeadline(time.Time{}), writeFrame(source, nil)) != nil {
		return
	}
	go func() {
		_, _ = io.Copy(target, source)
		_ = target.Close()
	}()
	_, _ = io.Copy(source, target)
}
