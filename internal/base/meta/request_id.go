package meta

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// How long one call may retry a write, which bounds its Expiration.
const (
	// MaxNonceLifetime bounds the memory of the records.
	MaxNonceLifetime = time.Minute
	// MaxRequestLifetime is far below the retention of a RequestID, so a call never outlives its own record.
	MaxRequestLifetime = time.Hour
	// lifetimeTolerance is how far the sender's estimate of the leaseholder's clock may lead that clock.
	lifetimeTolerance = 10 * time.Second
)

// Nonce identifies the attempts of one call that has no RequestID. It is random, and zero means none.
// A range remembers its result in memory until the write's Expiration, above which no attempt is proposed.
type Nonce uint64

// AppendTo appends the nonce's encoding to buffer.
func (n Nonce) AppendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(n))
}

// DecodeNonce consumes a Nonce.
func DecodeNonce(decoder *wire.Decoder) Nonce {
	var encoded [8]byte
	copy(encoded[:], decoder.ReadFixed(len(encoded)))
	return Nonce(binary.LittleEndian.Uint64(encoded[:]))
}

// RequestDigest is the hash of a key and a caller's request_id.
type RequestDigest [16]byte

// DecodeRequestDigest consumes a RequestDigest.
func DecodeRequestDigest(decoder *wire.Decoder) (digest RequestDigest) {
	copy(digest[:], decoder.ReadFixed(len(digest)))
	return digest
}

// RequestID is a caller's request_id, whose result a range keeps on disk. The zero value means none.
type RequestID struct {
	Digest RequestDigest
	// IssuedAt is the time in a UUIDv7, by the caller's clock. It is zero for an opaque ID.
	IssuedAt hlc.Timestamp
}

// NewRequestID returns the RequestID of a write to key.
func NewRequestID(key []byte, text string) RequestID {
	digest := sha256.Sum256(append(wire.AppendBytes(nil, key), text...))
	id := RequestID{Digest: RequestDigest(digest[:])}
	// uuid.Parse also accepts 32 digits without hyphens, and one in 64 hexadecimal digests has the bits of a UUIDv7.
	if parsed, err := uuid.Parse(text); err == nil && strings.Contains(text, "-") && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122 {
		const maxMilliseconds = uint64(hlc.MaxTimestamp) / uint64(time.Millisecond)
		milliseconds := min(binary.BigEndian.Uint64(parsed[:])>>16, maxMilliseconds)
		id.IssuedAt = max(hlc.FromTime(time.UnixMilli(int64(milliseconds))), 1)
	}
	return id
}

// AppendTo appends the ID's encoding to buffer.
func (id *RequestID) AppendTo(buffer []byte) []byte {
	return wire.AppendInt(append(buffer, id.Digest[:]...), id.IssuedAt)
}

// DecodeRequestID consumes a RequestID.
func DecodeRequestID(decoder *wire.Decoder) RequestID {
	return RequestID{Digest: DecodeRequestDigest(decoder), IssuedAt: wire.ReadInt[hlc.Timestamp](decoder)}
}

// HasRequestID reports whether the caller has named the write.
func (w *Write) HasRequestID() bool { return w.RequestID != RequestID{} }

// GetMaxLifetime returns how long one call may retry the write.
func (w *Write) GetMaxLifetime() time.Duration {
	if w.Nonce != 0 {
		return MaxNonceLifetime
	}
	return MaxRequestLifetime
}

// CheckExpiration returns CodeWriteExpired if the write must not be proposed at timestamp.
func (w *Write) CheckExpiration(timestamp hlc.Timestamp) *Error {
	if w.Expiration == 0 || timestamp <= w.Expiration && w.Expiration.Sub(timestamp) <= w.GetMaxLifetime()+lifetimeTolerance {
		return nil
	}
	requestErr := NewError(CodeWriteExpired, "the write's expiration %d does not fit the leaseholder's clock, %d", w.Expiration, timestamp)
	requestErr.Timestamp = timestamp
	return requestErr
}
