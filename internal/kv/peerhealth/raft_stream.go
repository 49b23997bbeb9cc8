package peerhealth

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// minProgressBytes is what a stream must deliver ahead of a late message to count as busy instead of stalled.
	minProgressBytes = 128 << 10
	// minBacklog is the lag from which a busy stream is behind. Flow control keeps that of a mere burst shorter.
	minBacklog = time.Second
	// maxAnnouncementCount bounds RaftStream.announcements.
	maxAnnouncementCount = 256
)

// MessageSequence numbers the Raft messages of one process to one peer, from 1.
type MessageSequence uint64

// RaftStream measures how far a peer's Raft messages lag behind its statuses. They have separate connections,
// and packet loss stalls the busy one for seconds while it seldom delays a status (journal/bugs/packet-loss-keeps-leases.md).
type RaftStream struct {
	sent, received MessageSequence
	// measured is received at the last MeasureRaftDelay.
	measured MessageSequence
	// awaited was announced by the status of announcedAt, on the peer's clock. receivedBytes have arrived since.
	awaited       MessageSequence
	announcedAt   hlc.Instant
	receivedBytes int
	delay         time.Duration
	// announcements holds the statuses whose last Raft message has not arrived, oldest first.
	announcements []announcement
	// receivedAtStatus is received at the last status.
	receivedAtStatus MessageSequence
}

type announcement struct {
	sequence MessageSequence
	sentAt   hlc.Instant
}

// RecordSend counts a message to the peer.
func (s *RaftStream) RecordSend() { s.sent++ }

// GetSentSequence returns the sequence number of the last message to the peer.
func (s *RaftStream) GetSentSequence() MessageSequence { return s.sent }

// RecordReceipt takes a message from the peer.
func (s *RaftStream) RecordReceipt(sequence MessageSequence, sizeBytes int) {
	s.received = sequence
	s.receivedBytes += sizeBytes
}

// GetDelay returns a lower bound of the lag at the peer's last status.
func (s *RaftStream) GetDelay() time.Duration { return s.delay }

// recordStatus stops waiting when the peer stops sending, because its last message may have been dropped.
func (s *RaftStream) recordStatus(previous, next *Status) {
	if s.received >= s.awaited || next.RaftSequence <= previous.RaftSequence || s.receivedBytes >= minProgressBytes {
		s.awaited, s.announcedAt, s.receivedBytes = next.RaftSequence, next.SentAt, 0
	}
	s.delay = next.SentAt.Sub(s.announcedAt)

	hasEnded := next.RaftSequence < previous.RaftSequence || next.RaftSequence == previous.RaftSequence && s.received == s.receivedAtStatus
	s.announcements = slices.DeleteFunc(s.announcements, func(a announcement) bool { return hasEnded || a.sequence <= s.received })
	if s.receivedAtStatus = s.received; next.RaftSequence > previous.RaftSequence && len(s.announcements) < maxAnnouncementCount {
		s.announcements = append(s.announcements, announcement{next.RaftSequence, next.SentAt})
	}
}

// getBacklog returns for how long the oldest Raft message that this node has yet to handle has been on its way,
// whether in the sender's buffer, in the network or in the store's queue. It is zero below minBacklog.
func (p *Peer) getBacklog() time.Duration {
	if waiting := p.RaftStream.announcements; len(waiting) > 0 && p.Status.SentAt.Sub(waiting[0].sentAt) >= minBacklog {
		return p.Status.SentAt.Sub(waiting[0].sentAt)
	}
	return 0
}

// MeasureRaftDelay runs once per interval, and returns how far one of the peer's two connections lags behind the other.
// That is RaftStream.GetDelay, unless the statuses are overdue while Raft messages arrive.
func (p *Peer) MeasureRaftDelay(now hlc.Instant) time.Duration {
	s := &p.RaftStream
	hasReceived := s.received != s.measured
	s.measured = s.received
	if statusAge := now.Sub(p.ReceivedAt); hasReceived && p.ReceivedAt != 0 && statusAge >= p.Status.Timeout/2 {
		return max(s.delay, statusAge)
	}
	return s.delay
}
