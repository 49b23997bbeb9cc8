package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// MaxTTL is 100 years.
const MaxTTL = 100 * 365 * 24 * time.Hour

// ValidateTTL checks a ttl that a request states. Zero is refused, because it would be taken for none.
func ValidateTTL(ttl time.Duration) *Error {
	if ttl <= 0 || ttl > MaxTTL {
		return NewError(CodeInvalidArgument, "ttl is %v, expected a positive duration of at most %v", ttl, MaxTTL)
	}
	return nil
}

// HasExpiry reports whether the write has a TTL or an ExpiresAt.
func (w *Write) HasExpiry() bool { return w.TTL != 0 || w.ExpiresAt != 0 }

// GetExpiresAt returns the timestamp from which the row is absent if the write commits at committedAt, or zero for never.
func (w *Write) GetExpiresAt(committedAt hlc.Timestamp) hlc.Timestamp {
	if w.TTL == 0 {
		return w.ExpiresAt
	}
	return committedAt.Add(min(w.TTL, hlc.MaxTimestamp.Sub(committedAt)))
}

func (w *Write) validateExpiry() *Error {
	switch {
	case !w.HasExpiry():
		return nil
	case w.IsDelete || w.IsIncrement:
		return NewError(CodeInvalidArgument, "only a put can have ttl or expires_at")
	case w.ExpiresAt == 0:
		return ValidateTTL(w.TTL)
	case w.TTL != 0:
		return NewError(CodeInvalidArgument, "ttl %v and expires_at %s are both set, expected at most one", w.TTL, w.ExpiresAt)
	case w.ExpiresAt < 0:
		return NewError(CodeInvalidArgument, "expires_at %s must not be negative", w.ExpiresAt)
	case hlc.FindCoarserUnit(w.ExpiresAt) != "":
		return NewError(CodeInvalidArgument, "expires_at %s looks like Unix %s, and would delete the key; expected Unix nanoseconds", w.ExpiresAt, hlc.FindCoarserUnit(w.ExpiresAt))
	}
	return nil
}

// Lifetime describes the version that a read returns. It is zero if the key is absent.
type Lifetime struct{ Timestamp, ExpiresAt hlc.Timestamp }

// WriteRow implements RowWriter, and keeps the last row.
func (l *Lifetime) WriteRow(_, _ []byte, timestamp, expiresAt hlc.Timestamp) {
	*l = Lifetime{Timestamp: timestamp, ExpiresAt: expiresAt}
}

// GetVersionAt returns Timestamp, or zero if the version has expired at the timestamp at.
func (l *Lifetime) GetVersionAt(at hlc.Timestamp) hlc.Timestamp {
	if l.ExpiresAt != 0 && l.ExpiresAt <= at {
		return 0
	}
	return l.Timestamp
}
