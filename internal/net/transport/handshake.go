package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// Preamble starts every connection between nodes. A hello frame follows, and the acceptor
// answers with a frame that is empty, or holds the reason for which it rejects the connection.
const Preamble = "TDMKPEER"

const (
	// handshakeMarker precedes the protobuf of a hello or a refusal, and never changes. The releases before
	// clusterversion.First start a hello with a lower number, and refuse in plain text.
	handshakeMarker   = "\x07"
	maxHandshakeBytes = 4 << 10
	handshakeTimeout  = 5 * time.Second
	// tunnelChannel marks a connection that carries a client protocol instead of frames. It leaves numbers for new channels.
	tunnelChannel meta.Channel = 100
	// probeChannel marks a connection on which the acceptor sends only a frame with its processID.
	probeChannel = tunnelChannel + 1
	// relayChannel marks a tunnel that the acceptor extends to a third node.
	relayChannel = probeChannel + 1
)

var errRefused = errors.New("handshake refused")

// generationError is the handshake's rejection by a node of the same cluster, in another generation.
type generationError struct{ generation meta.ClusterGeneration }

func (e generationError) Error() string {
	return fmt.Sprintf("the node is in cluster generation %d", e.generation)
}

// hello introduces the dialling node. Its endpoint lets the acceptor reply to a node that is
// new or has moved, before the system group has said so.
type hello struct {
	clusterID  string
	generation meta.ClusterGeneration
	from, to   meta.NodeID
	channel    meta.Channel
	endpoint   endpoint
	processID  processID
	versions   clusterversion.Range
}

func (h hello) encodeHello() []byte {
	return wire.AppendProto([]byte(handshakeMarker), &controlv1.Hello{
		Versions: h.versions.ToProto(), ClusterId: h.clusterID, Generation: uint32(h.generation),
		FromNodeId: uint32(h.from), ToNodeId: uint32(h.to), Channel: uint32(h.channel),
		Address: h.endpoint.address, Region: string(h.endpoint.region), ProcessId: uint64(h.processID),
	})
}

func decodeHello(payload []byte) (hello, error) {
	encoded, hasMarker := bytes.CutPrefix(payload, []byte(handshakeMarker))
	if !hasMarker {
		return hello{}, fmt.Errorf("version mismatch: the dialling node uses %v; start it with the newer release", clusterversion.Range{})
	}
	var message controlv1.Hello
	if err := message.UnmarshalVT(encoded); err != nil {
		return hello{}, err
	}
	channel := message.GetChannel()
	isChannelKnown := channel < uint32(meta.ChannelCount) || channel >= uint32(tunnelChannel) && channel <= uint32(lastParallelChannel)
	if message.GetFromNodeId() == 0 || message.GetProcessId() == 0 || !isChannelKnown {
		return hello{}, wire.ErrMalformed
	}
	return hello{
		clusterID:  message.GetClusterId(),
		generation: meta.ClusterGeneration(message.GetGeneration()),
		from:       meta.NodeID(message.GetFromNodeId()),
		to:         meta.NodeID(message.GetToNodeId()),
		channel:    meta.Channel(channel),
		endpoint:   endpoint{address: message.GetAddress(), region: meta.Region(message.GetRegion())},
		processID:  processID(message.GetProcessId()),
		versions:   clusterversion.FromProto(message.GetVersions()),
	}, nil
}

// checkRecipient returns an error unless the hello is meant for the given node.
func (h hello) checkRecipient(local *Config) error {
	clusterID, nodeID := local.ClusterID, local.NodeID
	switch {
	case h.clusterID != clusterID:
		return fmt.Errorf("the address belongs to cluster %s, not to cluster %s", clusterID, h.clusterID)
	case h.generation != local.Generation:
		return generationError{local.Generation}
	case h.to != nodeID:
		return fmt.Errorf("the address belongs to node %d, not to node %d", nodeID, h.to)
	case h.from == nodeID:
		return fmt.Errorf("both ends have node ID %d", nodeID)
	}
	_, err := local.Versions.GetRange().Negotiate(h.versions)
	return err
}

func encodeRefusal(err error) []byte {
	refusal := controlv1.Refusal{Reason: err.Error()}
	if other, isOther := errors.AsType[generationError](err); isOther {
		refusal.Generation = new(uint32(other.generation))
	}
	if mismatch, isMismatch := errors.AsType[*clusterversion.MismatchError](err); isMismatch {
		refusal.Versions = mismatch.Local.ToProto()
	}
	return wire.AppendProto([]byte(handshakeMarker), &refusal)
}

// decodeRefusal returns the reason for which a hello with the given versions was refused.
func decodeRefusal(payload []byte, versions clusterversion.Range) error {
	encoded, hasMarker := bytes.CutPrefix(payload, []byte(handshakeMarker))
	if !hasMarker {
		return &clusterversion.MismatchError{Local: versions}
	}
	var refusal controlv1.Refusal
	switch err := refusal.UnmarshalVT(encoded); {
	case err != nil:
		return err
	case refusal.Generation != nil:
		return generationError{meta.ClusterGeneration(refusal.GetGeneration())}
	case refusal.GetVersions() != nil:
		return &clusterversion.MismatchError{Local: versions, Remote: clusterversion.FromProto(refusal.GetVersions())}
	}
	return errors.New(refusal.GetReason())
}

// sendHello runs the dialling side of the handshake. A frame with firstPayload follows the hello at once, unless that is nil.
func sendHello(conn io.ReadWriter, h hello, firstPayload []byte) error {
	request := bytes.NewBufferString(Preamble)
	_ = writeFrame(request, h.encodeHello())
	if firstPayload != nil {
		_ = writeFrame(request, firstPayload)
	}
	if _, err := request.WriteTo(conn); err != nil {
		return err
	}
	refusal, err := (&frameReader{reader: conn, limitBytes: maxHandshakeBytes}).readFrame()
	if len(refusal) > 0 {
		return fmt.Errorf("%w: %w", errRefused, decodeRefusal(refusal, h.versions))
	}
	return err
}

// receiveHello runs the accepting side of the handshake.
func receiveHello(conn net.Conn, local *Config, admit func(hello, net.Conn) error) (hello, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	preamble := make([]byte, len(Preamble))
	if _, err := io.ReadFull(conn, preamble); err != nil || string(preamble) != Preamble {
		return hello{}, errors.Join(fmt.Errorf("preamble is %q, expected %q", preamble, Preamble), err)
	}
	payload, err := (&frameReader{reader: conn, limitBytes: maxHandshakeBytes}).readFrame()
	if err != nil {
		return hello{}, err
	}
	h, err := decodeHello(payload)
	if err == nil {
		err = h.checkRecipient(local)
	}
	if err == nil {
		err = admit(h, conn)
	}
	if err != nil {
		return hello{}, errors.Join(err, writeFrame(conn, encodeRefusal(err)))
	}
	// The connection is registered, so a failure is left to its next read.
	_, _ = writeFrame(conn, nil), conn.SetDeadline(time.Time{})
	return h, nil
}
