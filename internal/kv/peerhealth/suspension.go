package peerhealth

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// DetectOwnSuspension follows RecordStatus. It returns true once if the peer has had this node's last status for longer than
// has passed here since its sending. This node's monotonic clock has then stood still, whatever its wall clock shows.
func (p *Peer) DetectOwnSuspension() bool {
	switch {
	case p.Status.ClockLead == 0: // The peer's process has had no status yet.
		p.consistentAt = 0
	case p.GetLastRoundTrip() >= 0:
		p.consistentAt = p.Status.SentAt
	case p.consistentAt != 0 && p.Status.SentAt > p.consistentAt && -p.GetLastRoundTrip() > hlc.GetMaxClockError(p.Status.SentAt.Sub(p.consistentAt)):
		p.consistentAt = 0
		return true
	}
	return false
}
