package snapshot

import (
	"encoding/binary"
	"log/slog"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

const (
	maxIncomingCount = 512
	// A snapshot is staged once it exceeds 1/stagingDivisor of Receiver.MemoryBytes.
	stagingDivisor = 4
	// One that creates a replica is staged above maxLoggedBytes, because it is then written only once.
	// Its stage takes about stageMemoryBytes.
	maxLoggedBytes, stageMemoryBytes = 256 << 10, 512 << 10
	// The windows of all senders add up to windowMemoryFactor times Receiver.MemoryBytes. They are in memory only while the disk stalls.
	windowMemoryFactor = 2
	// The snapshots of one sync are installed in one pass, during which the thread sends no heartbeat.
	// A sync takes no further snapshot once it has maxCountPerSync, or maxBytesPerSync.
	maxCountPerSync = 16
	maxBytesPerSync = 1 << 20
)

// Verdict is a Destination's answer to a complete snapshot.
type Verdict uint8

// A destination owns the snapshots that it has accepted. It is asked again about those that it has postponed.
const (
	VerdictRefused Verdict = iota
	VerdictPostponed
	VerdictAccepted
)

// Destination is a receiver's view of the local replicas.
type Destination interface {
	// ReviewOffer returns Snapshot.After, and whether the snapshot is needed.
	ReviewOffer(offer *Offer) (after hlc.Timestamp, isNeeded bool)
	HasReplica(offer *Offer) bool
	// GetSpareBytes returns the free space that further replicas may take. It is negative below the placement reserve.
	GetSpareBytes() int64
	AcceptSnapshot(sender meta.NodeID, offer *Offer, complete *Snapshot) Verdict
	// AfterInstallation calls done once the accepted snapshots that are not staged have been installed.
	AfterInstallation(done func())
}

// Receiver collects snapshots, within a bound on memory whatever their size.
type Receiver struct {
	Environment
	Destination Destination
	Stager      history.Stager
	Unversioned history.Unversioned
	MemoryBytes int64
	Logger      *slog.Logger

	transfers []*incoming
	// installingCount and installingBytes cover the accepted snapshots that wait for a sync.
	installingCount, installingBytes int
}

type incoming struct {
	sender   meta.NodeID
	id       TransferID
	offer    Offer
	deadline hlc.Instant
	// sequence is that of the last message, and hasLastChunk whether that ends the transfer.
	sequence     int
	hasLastChunk bool
	after        hlc.Timestamp
	// earlyChunks holds, by sequence, those that wait for an earlier one. The sender's window bounds them.
	earlyChunks map[int]*Message
	// createsReplica is true if the range had no local replica at the offer.
	createsReplica bool
	// encoded holds what has arrived while stager is nil. After that, unstaged holds the chunks that have not been passed to it.
	encoded  []byte
	unstaged [][]byte
	// stager is nil for a small snapshot. It belongs to a background task while isStaging is true.
	stager    *stager
	isStaging bool
	// complete is not nil once the snapshot waits for the destination. Its last chunk is answered after that.
	complete *Snapshot
}

// HandleMessage takes a message for which IsReply is false. It ignores duplicates.
func (r *Receiver) HandleMessage(from meta.NodeID, m *Message) {
	index := slices.IndexFunc(r.transfers, func(t *incoming) bool { return t.sender == from && t.id == m.transferID })
	if index < 0 {
		r.startTransfer(&incoming{sender: from, id: m.transferID, offer: m.offer, sequence: m.sequence}, m.kind == kindOffer)
		return
	}
	t := r.transfers[index]
	if m.sequence <= t.sequence || t.hasLastChunk {
		return
	}
	switch {
	case m.sequence == t.sequence+1:
		for ; m != nil && !t.hasLastChunk; m = t.earlyChunks[t.sequence+1] {
			delete(t.earlyChunks, m.sequence)
			r.addChunk(t, m)
		}
	case m.mayBeEarly:
		t.earlyChunks[m.sequence] = m
	default:
		// A chunk was lost, and none is sent twice.
		t.sequence = m.sequence
		r.endTransfer(t, kindRefuse)
	}
}

func (r *Receiver) addChunk(t *incoming, m *Message) {
	t.sequence, t.after, t.hasLastChunk, r.Throttle.hasReceived = m.sequence, m.after, m.kind == kindLastChunk, true
	if t.stager == nil {
		t.encoded = appendOwned(t.encoded, m.chunk)
	} else {
		t.unstaged = append(t.unstaged, m.chunk)
	}
	t.deadline = r.GetTime().Add(progressTimeout)
	if t.stager == nil && int64(len(t.encoded)) > r.getStagingBytes(t) {
		t.startStaging(r.Stager, r.Unversioned)
	}
	switch {
	case t.stager != nil:
		r.stageChunks(t)
	case t.hasLastChunk:
		r.completeTransfer(t, t.encoded)
	default:
		r.sendReply(t, kindAccept, t.sequence)
	}
}

func (r *Receiver) startTransfer(t *incoming, isOffer bool) {
	isNeeded := false
	if isOffer {
		t.after, isNeeded = r.Destination.ReviewOffer(&t.offer)
		t.createsReplica = !r.Destination.HasReplica(&t.offer)
	}
	if !isNeeded || !r.hasCapacityFor(t) {
		r.sendReply(t, kindRefuse, t.sequence)
		return
	}
	t.earlyChunks = map[int]*Message{}
	t.deadline, r.transfers = r.GetTime().Add(progressTimeout), append(r.transfers, t)
	r.sendReply(t, kindAccept, t.sequence)
}

// getStagingBytes returns the size above which the snapshot is staged.
func (r *Receiver) getStagingBytes(t *incoming) int64 {
	if t.createsReplica {
		return min(r.MemoryBytes/stagingDivisor, maxLoggedBytes)
	}
	if t.after != 0 && r.sumMemoryBytes() > r.MemoryBytes {
		return min(r.MemoryBytes/stagingDivisor, stageMemoryBytes)
	}
	return r.MemoryBytes / stagingDivisor
}

// hasCapacityFor counts a new transfer twice, so that large ones, which last long, leave memory for small ones.
func (r *Receiver) hasCapacityFor(added *incoming) bool {
	return len(r.transfers) < maxIncomingCount && r.sumMemoryBytes()+2*r.getMemoryBytes(added) <= r.MemoryBytes
}

func (r *Receiver) sumMemoryBytes() (sizeBytes int64) {
	for _, t := range r.transfers {
		sizeBytes += r.getMemoryBytes(t)
	}
	return sizeBytes
}

// getMemoryBytes expects an increment to be short, whatever the size of its range.
func (r *Receiver) getMemoryBytes(t *incoming) int64 {
	expectedBytes := min(t.offer.State.SizeBytes, r.MemoryBytes/stagingDivisor)
	if t.createsReplica || t.after != 0 {
		expectedBytes = min(expectedBytes, stageMemoryBytes)
	}
	if t.stager != nil {
		return max(expectedBytes, int64(len(t.stager.head))) // The windows bound its chunks.
	}
	return max(expectedBytes, int64(len(t.encoded)))
}

// IsReceiving reports whether a snapshot of the range is arriving.
func (r *Receiver) IsReceiving(rangeID meta.RangeID) bool {
	return slices.ContainsFunc(r.transfers, func(t *incoming) bool { return t.offer.State.Descriptor.RangeID == rangeID })
}

// GetPendingBytes returns the total size of the snapshots that are arriving, or wait for a sync.
func (r *Receiver) GetPendingBytes() int64 {
	sizeBytes := int64(r.installingBytes)
	for _, t := range r.transfers {
		sizeBytes += t.offer.State.SizeBytes
	}
	return sizeBytes
}

// stageChunks answers chunks only once they are written, so the sender's window bounds those in memory.
func (r *Receiver) stageChunks(t *incoming) {
	if t.isStaging {
		return
	}
	chunks, sequence, isLast := t.unstaged, t.sequence, t.hasLastChunk
	t.unstaged, t.isStaging = nil, true
	var err error
	r.RunInBackground("staging a snapshot", func() error {
		err = t.stager.writeChunks(chunks, isLast)
		return nil
	}, func() {
		switch t.isStaging = false; {
		case !slices.Contains(r.transfers, t):
			r.discardStage(t)
		case err != nil:
			r.dropTransfer(t, err)
		case isLast:
			r.completeTransfer(t, t.stager.head)
		default:
			t.deadline = r.GetTime().Add(progressTimeout)
			if r.sendReply(t, kindAccept, sequence); t.sequence > sequence {
				r.stageChunks(t)
			}
		}
	})
}

func (r *Receiver) completeTransfer(t *incoming, encoded []byte) {
	complete, err := Decode(encoded)
	if err == nil {
		err = complete.validateContent()
	}
	if err != nil {
		r.dropTransfer(t, err)
		return
	}
	if complete.After = t.after; t.stager != nil {
		complete.IsStaged, complete.Stage, complete.NeedsVacantSpan = true, t.stager.stage, t.createsReplica
	}
	t.complete, t.offer.State, t.deadline = complete, complete.State, r.GetTime().Add(progressTimeout)
}

// DeliverSnapshots passes on as many complete snapshots as one sync may take, and reports whether it has ended any transfer.
// The senders of the others get no reply meanwhile, which slows them down to the rate at which this node installs.
func (r *Receiver) DeliverSnapshots() bool {
	count := len(r.transfers)
	for index := 0; index < len(r.transfers) && r.installingCount < maxCountPerSync && r.installingBytes < maxBytesPerSync; {
		t, verdict := r.transfers[index], VerdictPostponed
		if t.complete != nil {
			verdict = r.Destination.AcceptSnapshot(t.sender, &t.offer, t.complete)
		}
		switch verdict {
		case VerdictPostponed:
			index++
		case VerdictRefused:
			r.endTransfer(t, kindRefuse)
		case VerdictAccepted:
			if r.installingCount == 0 {
				r.Destination.AfterInstallation(func() { r.installingCount, r.installingBytes = 0, 0 })
			}
			r.installingCount, r.installingBytes, t.stager = r.installingCount+1, r.installingBytes+len(t.complete.Encoded), nil
			r.endTransfer(t, kindAccept)
		}
	}
	return len(r.transfers) < count
}

func (r *Receiver) sendReply(t *incoming, kind messageKind, sequence int) {
	m := Message{kind: kind, transferID: t.id, sequence: sequence, after: t.after, isDelayed: r.Throttle.isDelayed}
	m.maxWindowBytes = windowMemoryFactor * r.MemoryBytes / countNodes(r.transfers, func(t *incoming) meta.NodeID { return t.sender })
	if descriptor := t.offer.State.Descriptor; sequence == 0 && descriptor != nil && descriptor.CountVoters() == 1 {
		m.chunk = binary.AppendVarint(nil, r.Destination.GetSpareBytes())
	}
	r.Send(t.sender, m.encodeMessage())
}

func (r *Receiver) dropTransfer(t *incoming, err error) {
	r.Logger.Warn("dropped a peer's snapshot", "node", t.sender, "error", err)
	r.endTransfer(t, kindRefuse)
}

func (r *Receiver) endTransfer(t *incoming, reply messageKind) {
	r.sendReply(t, reply, t.sequence)
	r.removeTransfers(func(other *incoming) bool { return other == t })
}

func (r *Receiver) removeTransfers(isRemoved func(*incoming) bool) {
	r.transfers = slices.DeleteFunc(r.transfers, func(t *incoming) bool {
		if !isRemoved(t) {
			return false
		}
		if t.stager != nil && !t.isStaging {
			r.discardStage(t)
		}
		return true
	})
}

func (r *Receiver) discardStage(t *incoming) {
	r.RunInBackground("discarding a snapshot", func() error {
		t.stager.stage.Discard()
		return nil
	}, func() {})
}

// AbandonTransfers frees the memory of a failed sender's transfers at once, because its ranges may need this node for their majority.
func (r *Receiver) AbandonTransfers(sender meta.NodeID) {
	r.removeTransfers(func(t *incoming) bool { return t.sender == sender && !t.hasLastChunk })
}

// ExpireTransfers abandons the transfers that have made no progress. Call it periodically.
func (r *Receiver) ExpireTransfers() {
	r.removeTransfers(func(t *incoming) bool { return !t.isStaging && r.GetTime() > t.deadline })
}

// Close frees the files of all transfers. No background task may be running.
func (r *Receiver) Close() {
	for _, t := range r.transfers {
		if t.stager != nil {
			t.stager.stage.Discard()
		}
	}
	r.transfers = nil
}
