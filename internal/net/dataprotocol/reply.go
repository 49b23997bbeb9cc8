package dataprotocol

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Pong answers a hello or a ping.
type Pong struct {
	Reading hlc.Reading
	// IsCold asks the client to prefer other replicas, because the node is still catching up or loading its cache.
	IsCold bool
	// Version is the highest one that both ends of the connection support. Neither sends anything newer.
	Version clusterversion.Version
	// IsRecorded is as in the hlc.HistoryMark of Reading. It is encoded only if true, which needs a Version of clusterversion.RecordedRestarts.
	IsRecorded bool
}

// AppendPong appends a KindPong frame.
func AppendPong(buffer []byte, pong Pong) []byte {
	frame := meta.AppendReading(beginFrame(buffer, KindPong, 0), pong.Reading)
	if frame = wire.AppendInt(wire.AppendBool(frame, pong.IsCold), pong.Version); pong.IsRecorded {
		frame = wire.AppendBool(frame, true)
	}
	return endFrame(frame, len(buffer))
}

// DecodePong decodes the body of a KindPong frame.
func DecodePong(body []byte) (Pong, error) {
	decoder := wire.NewDecoder(body)
	pong := Pong{Reading: meta.DecodeReading(decoder), IsCold: decoder.ReadBool(), Version: wire.ReadInt[clusterversion.Version](decoder)}
	pong.IsRecorded = decoder.HasMore() && decoder.ReadBool()
	return pong, decoder.Finish()
}

// AppendTimestampReply appends a KindCommitted frame.
func AppendTimestampReply(buffer []byte, kind Kind, callID CallID, timestamp hlc.Timestamp) []byte {
	return endFrame(appendTimestamp(beginFrame(buffer, kind, callID), timestamp), len(buffer))
}

// DecodeTimestampReply decodes the body of a KindCommitted frame.
func DecodeTimestampReply(body []byte) (hlc.Timestamp, error) {
	decoder := wire.NewDecoder(body)
	timestamp := readTimestamp(decoder)
	return timestamp, decoder.Finish()
}

// AppendReplySize appends a KindReplySize frame.
func AppendReplySize(buffer []byte, callID CallID, byteCount int) []byte {
	return endFrame(wire.AppendInt(beginFrame(buffer, KindReplySize, callID), byteCount), len(buffer))
}

// DecodeReplySize decodes the body of a KindReplySize frame.
func DecodeReplySize(body []byte) (byteCount int, err error) {
	decoder := wire.NewDecoder(body)
	if byteCount = wire.ReadInt[int](decoder); byteCount <= 0 || byteCount > meta.MaxResponseBytes {
		return 0, wire.ErrMalformed
	}
	return byteCount, decoder.Finish()
}

// rowsLengthBytes is the size of the length that precedes the rows of a KindRows frame.
const rowsLengthBytes = 4

// TakePageBuffer returns a pooled buffer for a gateway's copy of a large reply to a scan, and nil for any other reply.
// As garbage, such copies would cause several collections a second, which delay point reads.
func TakePageBuffer(request *ReadRequest, replyBytes int) []byte {
	if !request.IsScan || replyBytes <= minBufferBytes {
		return nil
	}
	return bufferpool.TakeBuffer(replyBytes)
}

// BeginRows starts a KindRows frame. The result follows the rows, so that storage can append them in place.
func BeginRows(buffer []byte, callID CallID) []byte {
	return append(beginFrame(buffer, KindRows, callID), 0, 0, 0, 0)
}

// EndRows completes the frame that BeginRows started at buffer[start].
func EndRows(buffer []byte, start int, result meta.ReadResult, ranges []meta.RangeInfo) []byte {
	buffer = appendPointResult(buffer, start, result.GetPointResult())
	return endFrame(appendRanges(wire.AppendInt(wire.AppendBytes(buffer, result.ResumeKey), result.Count), ranges), start)
}

// EndPointRows is EndRows for a reply without a resume key, a count and ranges.
func EndPointRows(buffer []byte, start int, result meta.PointResult) []byte {
	return endFrame(append(appendPointResult(buffer, start, result), 0, 0, 0), start)
}

// appendPointResult follows the last row.
func appendPointResult(buffer []byte, start int, result meta.PointResult) []byte {
	body := buffer[start+HeaderBytes:]
	binary.LittleEndian.PutUint32(body, uint32(len(body)-rowsLengthBytes))
	return wire.AppendInt(wire.AppendBool(appendTimestamp(buffer, result.Timestamp), result.IsLeaseholder), result.Generation)
}

// RowsReply is a successful read.
type RowsReply struct {
	meta.ReadResult
	Rows Rows
	// Ranges answers ReadRequest.ChecksRange.
	Ranges []meta.RangeInfo
}

// Decode replaces r with the body of a KindRows frame. Rows and ResumeKey alias body.
func (r *RowsReply) Decode(body []byte) error {
	if len(body) < rowsLengthBytes {
		return wire.ErrMalformed
	}
	decoder := wire.NewDecoder(body[rowsLengthBytes:])
	r.Rows = decoder.ReadFixed(int(binary.LittleEndian.Uint32(body)))
	r.Timestamp, r.IsLeaseholder, r.Generation = readTimestamp(decoder), decoder.ReadBool(), wire.ReadInt[meta.ClusterGeneration](decoder)
	// Keys are never empty, so an empty ResumeKey means none.
	if r.ResumeKey = decoder.ReadBytes(); len(r.ResumeKey) == 0 {
		r.ResumeKey = nil
	}
	r.Count, r.Ranges = wire.ReadInt[int](decoder), readRanges(decoder)
	return decoder.Finish()
}

func appendRanges(buffer []byte, ranges []meta.RangeInfo) []byte {
	buffer = wire.AppendInt(buffer, len(ranges))
	for _, info := range ranges {
		buffer = info.AppendTo(buffer)
	}
	return buffer
}

func readRanges(decoder *wire.Decoder) []meta.RangeInfo {
	var ranges []meta.RangeInfo
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		ranges = append(ranges, meta.DecodeRangeInfo(decoder))
	}
	return ranges
}
