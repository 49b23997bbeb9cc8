package dataprotocol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// The flags of a write, in the order of AppendTo.
const (
	flagDelete = 1 << iota
	flagCondition
	flagRetry
	flagRequestID
	flagIncrement
	flagExpiry
	flagRangeDelete
	firstUnknownWriteFlag
)

// WriteRequest is a write to one range.
type WriteRequest struct {
	RangeID meta.RangeID
	meta.Write
}

// AppendTo appends the request's frame.
func (w *WriteRequest) AppendTo(buffer []byte, callID CallID) []byte {
	start := len(buffer)
	buffer = wire.AppendInt(beginFrame(buffer, KindWrite, callID), w.RangeID)
	buffer = append(buffer, packFlags(w.IsDelete, w.HasCondition, w.IsRetry, w.HasRequestID(), w.IsIncrement, w.HasExpiry(), w.IsRangeDelete))
	for _, timestamp := range [...]hlc.Timestamp{w.IfTimestamp, w.MinTimestamp, w.MaxTimestamp} {
		buffer = wire.AppendInt(buffer, timestamp)
	}
	buffer = w.Nonce.AppendTo(appendTimestamp(appendTimestamp(buffer, w.PreviousCommit), w.Expiration))
	if w.HasRequestID() {
		buffer = w.RequestID.AppendTo(buffer)
	}
	if w.IsIncrement {
		buffer = wire.AppendInt(buffer, w.Delta)
	}
	if w.HasExpiry() {
		buffer = wire.AppendInt(wire.AppendInt(buffer, w.TTL), w.ExpiresAt)
	}
	if w.IsRangeDelete {
		buffer = wire.AppendBytes(buffer, w.EndKey)
	}
	return endFrame(wire.AppendBytes(wire.AppendBytes(buffer, w.Key), w.Value), start)
}

// Decode replaces w with the body of a KindWrite frame. The result aliases body.
func (w *WriteRequest) Decode(body []byte) error {
	decoder := wire.NewDecoder(body)
	w.RangeID = wire.ReadInt[meta.RangeID](decoder)
	flags := readFlags(decoder, firstUnknownWriteFlag)
	w.IsDelete, w.HasCondition, w.IsRetry = flags&flagDelete != 0, flags&flagCondition != 0, flags&flagRetry != 0
	for _, timestamp := range [...]*hlc.Timestamp{&w.IfTimestamp, &w.MinTimestamp, &w.MaxTimestamp} {
		*timestamp = wire.ReadInt[hlc.Timestamp](decoder)
	}
	w.PreviousCommit, w.Expiration, w.Nonce = readTimestamp(decoder), readTimestamp(decoder), meta.DecodeNonce(decoder)
	if w.RequestID = (meta.RequestID{}); flags&flagRequestID != 0 {
		w.RequestID = meta.DecodeRequestID(decoder)
	}
	if w.IsIncrement, w.Delta = flags&flagIncrement != 0, 0; w.IsIncrement {
		w.Delta = wire.ReadInt[int64](decoder)
	}
	if w.TTL, w.ExpiresAt = 0, 0; flags&flagExpiry != 0 {
		w.TTL, w.ExpiresAt = wire.ReadInt[time.Duration](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	}
	if w.IsRangeDelete, w.EndKey = flags&flagRangeDelete != 0, nil; w.IsRangeDelete {
		w.EndKey = decoder.ReadBytes()
	}
	w.Key, w.Value = decoder.ReadBytes(), decoder.ReadBytes()
	return decoder.Finish()
}

// AppendWriteReply appends the frame that acknowledges a write. value is the result of an increment.
func AppendWriteReply(buffer []byte, callID CallID, timestamp hlc.Timestamp, value int64, isIncrement bool) []byte {
	if !isIncrement {
		return AppendTimestampReply(buffer, KindCommitted, callID, timestamp)
	}
	return endFrame(wire.AppendInt(appendTimestamp(beginFrame(buffer, KindIncremented, callID), timestamp), value), len(buffer))
}

// DecodeReply decodes a frame of AppendWriteReply.
func (w *WriteRequest) DecodeReply(frame Frame) (timestamp hlc.Timestamp, value int64, err error) {
	decoder, expectedKind := wire.NewDecoder(frame.Body), KindCommitted
	if timestamp = readTimestamp(decoder); w.IsIncrement {
		value, expectedKind = wire.ReadInt[int64](decoder), KindIncremented
	}
	if frame.Kind != expectedKind {
		decoder.Fail()
	}
	return timestamp, value, decoder.Finish()
}
