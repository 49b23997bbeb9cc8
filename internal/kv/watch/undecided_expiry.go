package watch

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// checkExpiries refuses progress to closed if a pending step of the cluster time would have expired a watched row by then.
// No row gets a TTL meanwhile, so one search of storage holds for expiryLookahead.
func (s *Subscription) checkExpiries(closed hlc.Timestamp) *meta.Error {
	config := &s.feed.config
	if config.GetUndecidedThrough == nil {
		return nil
	}
	through := config.GetUndecidedThrough(closed)
	if through == 0 {
		s.decidedThrough = 0 // Rows can get a TTL before the next pending step.
	}
	if through <= s.decidedThrough {
		return nil
	}
	limit := min(through, hlc.MaxTimestamp.Add(-expiryLookahead)).Add(expiryLookahead)
	var expirations []meta.Change
	var selectErr error
	err := config.Versions.VisitExpiryCandidates(s.bounds, closed, limit, func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp {
		if len(expirations) == 0 && selectErr == nil {
			expirations, selectErr = config.Versions.SelectExpirations([]meta.Change{{Kind: meta.ChangeExpire, Key: bytes.Clone(key), Timestamp: expiresAt}})
		}
		if len(expirations) > 0 {
			return closed
		}
		return limit
	})
	switch err = cmp.Or(err, selectErr); {
	case err != nil:
		return meta.NewError(meta.CodeUnavailable, "reading expirations from storage: %v", err)
	case len(expirations) > 0:
		return meta.NewUndecidedExpiryError(through)
	case through != hlc.MaxTimestamp:
		s.decidedThrough = limit
	}
	return nil
}
