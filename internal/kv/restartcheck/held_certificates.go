package restartcheck

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// certificateRetention is how long certificates are held once their subject is live. Its replicas ask for them at its start.
const certificateRetention = 5 * time.Minute

// Subject identifies the process that a certificate is for: the one whose first epoch is Epoch.
type Subject struct {
	NodeID meta.NodeID
	Epoch  meta.Epoch
}

// HeldCertificates has the certificates that other voters have left with this process. Losing one costs only a wait.
type HeldCertificates struct{ subjects map[Subject]*heldSubject }

type heldSubject struct {
	ranges map[meta.RangeID][]Certificate
	// liveSince is zero until the subject's epoch has started.
	liveSince hlc.Instant
}

// AddCertificate replaces the issuer's previous one for the subject and range.
func (h *HeldCertificates) AddCertificate(subject Subject, rangeID meta.RangeID, certificate Certificate) {
	if h.subjects == nil {
		h.subjects = map[Subject]*heldSubject{}
	}
	if h.subjects[subject] == nil {
		h.subjects[subject] = &heldSubject{ranges: map[meta.RangeID][]Certificate{}}
	}
	ranges := h.subjects[subject].ranges
	ranges[rangeID] = append(slices.DeleteFunc(ranges[rangeID], func(other Certificate) bool { return other.Issuer == certificate.Issuer }), certificate)
}

// ListCertificates returns a slice that is valid until the next AddCertificate.
func (h *HeldCertificates) ListCertificates(subject Subject, rangeID meta.RangeID) []Certificate {
	if held := h.subjects[subject]; held != nil {
		return held.ranges[rangeID]
	}
	return nil
}

// RemoveExpired takes time in proportion to the number of subjects.
func (h *HeldCertificates) RemoveExpired(now hlc.Instant, getNode GetNodeFunc) {
	maps.DeleteFunc(h.subjects, func(subject Subject, held *heldSubject) bool {
		record, _ := getNode(subject.NodeID)
		if held.liveSince == 0 && record.IsLive && record.Epoch == subject.Epoch {
			held.liveSince = now
		}
		return record.Epoch > subject.Epoch || record.IsRevocationEffective() || held.liveSince != 0 && now.Sub(held.liveSince) > certificateRetention
	})
}
