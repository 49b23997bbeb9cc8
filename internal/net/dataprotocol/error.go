package dataprotocol

import (
	"bytes"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A KindError frame has a code, a message, a timestamp, a detail and ranges. The detail is the key of the error, or for
// CodeOverloaded its reason and retry delay. Clients of release 0.6 ignore that detail, so it needs no cluster version.
// They take hlc.MaxTimestamp for a refusal that throttling does not avoid, as the nodes of that release send it.

// AppendError appends a KindError frame, and counts it if it is a refusal.
func AppendError(buffer []byte, callID CallID, requestErr *meta.Error) []byte {
	refusals.CountError(requestErr)
	return ReencodeError(buffer, callID, requestErr)
}

// ReencodeError is AppendError for an error that has been counted.
func ReencodeError(buffer []byte, callID CallID, requestErr *meta.Error) []byte {
	timestamp, detail := requestErr.Timestamp, requestErr.Key
	if requestErr.Code == meta.CodeOverloaded && requestErr.Reason != "" {
		var storage [32]byte
		detail = wire.AppendInt(wire.AppendBytes(storage[:0], requestErr.Reason), uint64(requestErr.RetryAfter))
		if !requestErr.IsCapacityError() {
			timestamp = hlc.MaxTimestamp
		}
	}
	start := len(buffer)
	buffer = wire.AppendBytes(beginFrame(buffer, KindError, callID), requestErr.Code)
	buffer = appendTimestamp(wire.AppendBytes(buffer, requestErr.Message), timestamp)
	return endFrame(appendRanges(wire.AppendBytes(buffer, detail), requestErr.Ranges), start)
}

// DecodeError decodes the body of a KindError frame. The result does not alias body.
func DecodeError(body []byte) (*meta.Error, error) {
	decoder := wire.NewDecoder(body)
	code, message := meta.Code(decoder.ReadString()), decoder.ReadString()
	timestamp, detail, ranges := readTimestamp(decoder), decoder.ReadBytes(), readRanges(decoder)
	requestErr := &meta.Error{Code: code, Message: message, Ranges: ranges}
	switch {
	case code != meta.CodeOverloaded:
		if requestErr.Timestamp = timestamp; len(detail) > 0 {
			requestErr.Key = bytes.Clone(detail)
		}
	case len(detail) > 0:
		// Later releases may append to the detail.
		detailDecoder := wire.NewDecoder(detail)
		requestErr.Reason = meta.Reason(detailDecoder.ReadString())
		requestErr.RetryAfter = time.Duration(wire.ReadInt[uint64](detailDecoder))
	case timestamp != 0:
		requestErr.SetReason(meta.ReasonDiskSpace)
	default:
		requestErr.SetReason(meta.ReasonUnknown)
	}
	return requestErr, decoder.Finish()
}
