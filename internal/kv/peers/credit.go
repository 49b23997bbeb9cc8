package peers

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A node sends a peer log entries only within the credit that the peer grants, so the peer never has to drop a message.
// All other items are small, and need none (journal/peer-credits.md).
//
// Credit is no condition of safety. Each header replaces the last one, and a sender without credit repeats its request.
// So neither side needs to know of the other's restart, or of a lost or reordered message.

// The flags in the first byte of a message, beside its Urgency.
const (
	urgencyMask = 0x0f
	// flagCredit means that a creditHeader follows that byte.
	flagCredit = 0x40
	// flagBlocked asks for a message as soon as the receiver can grant credit.
	flagBlocked = 0x20
	// flagEpoch means that the header ends with Header.Epoch, which is otherwise its StartEpoch.
	flagEpoch = 0x10
)

// creditHeaderBytes is fixed, because the header is written when the message leaves.
const creditHeaderBytes = 24

// transitFactor times a peer's demandBytes covers its entries of a long round trip. They take no memory while this node keeps up,
// so they may double the peer's share.
const transitFactor = 2

// minGrantDivisor keeps a blocked peer from getting its share in many small grants.
const minGrantDivisor = 4

type creditHeader struct {
	// sentBytes is the size of all entries that the sender has sent to the receiver.
	sentBytes int64
	// receivedBytes repeats the receiver's last sentBytes, beyond which it may send windowBytes.
	receivedBytes, windowBytes int64
}

// credit is the state of both directions between this node and one peer.
type credit struct {
	// This node may send entries while sentBytes is below limitBytes, which is valid if hasGrant is true.
	sentBytes, limitBytes int64
	hasGrant              bool
	// isBlocked means that entries wait for credit.
	isBlocked bool

	// receivedBytes is the peer's last sentBytes. Of those, openBytes wait for the next sync, and syncingBytes for the one in progress.
	receivedBytes, openBytes, syncingBytes int64
	// shareBytes is the peer's part of the budget, and demandBytes the moving sum of its synced entries, which determines that.
	shareBytes, demandBytes int64
	// awaitsGrant is true from the peer's flagBlocked to the next message to it.
	awaitsGrant bool
}

// UsesCredit reports whether a ChannelRaft message is from a sender that keeps within its credit.
func UsesCredit(message []byte) bool { return len(message) > 0 && message[0]&flagCredit != 0 }

// HasCredit reports whether p may be sent further entries. The last append may exceed the credit, so that any size gets through.
func (ob *Outboxes) HasCredit(p *Peer) bool {
	c := &p.credit
	if !c.hasGrant {
		return !ob.HasCredits || c.sentBytes < ob.getShare(p) // The peer's budget is probably that of this node.
	}
	return c.sentBytes < c.limitBytes
}

// GetCredit returns the size of the entries that p may be sent, or zero before its first grant.
func (p *Peer) GetCredit() int64 { return max(p.credit.limitBytes-p.credit.sentBytes, 0) }

// SpendCredit counts entries in the next message to p.
func (ob *Outboxes) SpendCredit(p *Peer, sizeBytes int) {
	if ob.HasCredits {
		p.credit.sentBytes += int64(sizeBytes)
	}
}

// IsBlocked reports whether entries for p wait for credit.
func (p *Peer) IsBlocked() bool { return p.credit.isBlocked }

// SetBlocked records whether entries for p wait for credit. With true, it asks p for some, and must be repeated in case that is lost.
func (ob *Outboxes) SetBlocked(p *Peer, isBlocked bool) {
	if p.credit.isBlocked = isBlocked; isBlocked {
		ob.SendPromptly(p)
	}
}

// SendPromptly makes a message to p leave at the end of this pass, even without an item.
func (ob *Outboxes) SendPromptly(p *Peer) {
	ob.ReserveItem(p, UrgencyDeferred, 0)
	p.outbox.urgency = max(p.outbox.urgency, UrgencyReply)
}

// DivideBudget runs once per interval. budgetBytes bounds the entries from all peers that wait for a sync, apart from transitFactor.
// The peers get one half in equal shares, so that each can start at once, and the other in proportion to their recent entries.
func (ob *Outboxes) DivideBudget(all []*Peer, budgetBytes int64) {
	var totalDemandBytes int64
	for _, p := range all {
		totalDemandBytes += p.credit.demandBytes
	}
	ob.baseShareBytes = max(budgetBytes/2/int64(max(len(all)-1, 1)), 1)
	for _, p := range all {
		c := &p.credit
		demandShareBytes := int64(float64(budgetBytes/2) * float64(c.demandBytes) / float64(max(totalDemandBytes, 1)))
		// More than half of the budget could overflow the sender's backlog in the transport.
		c.shareBytes, c.demandBytes = min(ob.baseShareBytes+demandShareBytes, budgetBytes/2), c.demandBytes/2
	}
}

// RecordSyncStart follows the start of a sync of the node's log. The entries of a message count against the credit until they are synced.
func RecordSyncStart(all []*Peer) {
	for _, p := range all {
		p.credit.syncingBytes, p.credit.openBytes = p.credit.openBytes, 0
	}
}

// RecordSyncEnd follows its end.
func RecordSyncEnd(all []*Peer) {
	for _, p := range all {
		p.credit.demandBytes, p.credit.syncingBytes = p.credit.demandBytes+p.credit.syncingBytes, 0
	}
}

// GrantCredit runs once per pass, and answers the blocked peers for which there is credit again.
func (ob *Outboxes) GrantCredit(all []*Peer) {
	for _, p := range all {
		if p.credit.awaitsGrant && ob.canGrant(p) {
			ob.SendPromptly(p)
		}
	}
}

func (ob *Outboxes) getShare(p *Peer) int64 { return max(p.credit.shareBytes, ob.baseShareBytes) }

func (ob *Outboxes) getWindow(p *Peer) int64 {
	if ob.IsIntakePaused {
		return 0
	}
	c, shareBytes := &p.credit, ob.getShare(p)
	transitBytes := min(transitFactor*c.demandBytes, shareBytes)
	return max(shareBytes+transitBytes-c.openBytes-c.syncingBytes, 0)
}

func (ob *Outboxes) canGrant(p *Peer) bool { return ob.getWindow(p) > ob.getShare(p)/minGrantDivisor }

// writeCreditHeader completes a message that has space for the header.
func (ob *Outboxes) writeCreditHeader(p *Peer, message []byte) {
	c := &p.credit
	if c.awaitsGrant = c.awaitsGrant && !ob.canGrant(p); c.isBlocked {
		message[0] |= flagBlocked
	}
	for i, value := range [...]int64{c.sentBytes, c.receivedBytes, ob.getWindow(p)} {
		binary.LittleEndian.PutUint64(message[1+8*i:], uint64(value))
	}
}

func decodeCreditHeader(decoder *wire.Decoder) creditHeader {
	var values [creditHeaderBytes / 8]int64
	if encoded := decoder.ReadFixed(creditHeaderBytes); encoded != nil {
		for i := range values {
			if values[i] = int64(binary.LittleEndian.Uint64(encoded[8*i:])); values[i] < 0 {
				decoder.Fail()
			}
		}
	}
	return creditHeader{sentBytes: values[0], receivedBytes: values[1], windowBytes: values[2]}
}

func (c *credit) recordHeader(header *Header) {
	// After a lost message or a restart, the difference includes entries that have not arrived.
	arrivedBytes := min(max(header.credit.sentBytes-c.receivedBytes, 0), int64(header.sizeBytes))
	c.receivedBytes, c.awaitsGrant = header.credit.sentBytes, header.flags&flagBlocked != 0
	c.openBytes += arrivedBytes

	// A peer that has restarted has received nothing, and one that has missed this node's restart repeats an earlier count.
	receivedBytes := header.credit.receivedBytes
	if receivedBytes == 0 || receivedBytes > c.sentBytes {
		receivedBytes = c.sentBytes
	}
	c.limitBytes, c.hasGrant = receivedBytes+header.credit.windowBytes, true
}
