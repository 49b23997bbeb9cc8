package dataprotocol

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// resolvePrefix starts a KindRead frame that holds a meta.Resolve. As a ReadRequest it has an invalid mode,
// so a node without support for it answers CodeInvalidArgument and keeps the connection.
var resolvePrefix = []byte{0, 0x7f}

// IsResolve reports whether the body of a KindRead frame is a meta.Resolve.
func IsResolve(body []byte) bool { return bytes.HasPrefix(body, resolvePrefix) }

// AppendResolve appends the frame of request, whose reply is a KindResolved frame.
func AppendResolve(buffer []byte, callID CallID, request *meta.Resolve) []byte {
	start := len(buffer)
	buffer = append(beginFrame(buffer, KindRead, callID), resolvePrefix...)
	buffer = appendTimestamp(wire.AppendBool(buffer, request.Mode == meta.ReadBounded), request.Timestamp)
	buffer = wire.AppendInt(buffer, len(request.Ranges))
	for _, named := range request.Ranges {
		buffer = wire.AppendInt(wire.AppendInt(buffer, named.RangeID), named.Generation)
	}
	return endFrame(buffer, start)
}

// DecodeResolve decodes a body for which IsResolve is true. The result does not alias it.
func DecodeResolve(body []byte) (meta.Resolve, error) {
	decoder, request := wire.NewDecoder(body[len(resolvePrefix):]), meta.Resolve{Mode: meta.ReadStrong}
	if decoder.ReadBool() {
		request.Mode = meta.ReadBounded
	}
	request.Timestamp = readTimestamp(decoder)
	rangeCount := decoder.ReadCount()
	if rangeCount > meta.MaxResolveRanges {
		return request, wire.ErrMalformed
	}
	request.Ranges = make([]meta.RangeGeneration, rangeCount)
	for i := range request.Ranges {
		request.Ranges[i] = meta.RangeGeneration{RangeID: wire.ReadInt[meta.RangeID](decoder), Generation: wire.ReadInt[meta.Generation](decoder)}
	}
	return request, decoder.Finish()
}

// AppendResolved appends a KindResolved frame.
func AppendResolved(buffer []byte, callID CallID, result meta.ResolveResult) []byte {
	start := len(buffer)
	buffer = wire.AppendInt(appendTimestamp(beginFrame(buffer, KindResolved, callID), result.Timestamp), len(result.SkippedIndexes))
	for _, index := range result.SkippedIndexes {
		buffer = wire.AppendInt(buffer, index)
	}
	return endFrame(buffer, start)
}

// DecodeResolved decodes the body of a KindResolved frame that answers a request of rangeCount ranges.
func DecodeResolved(body []byte, rangeCount int) (meta.ResolveResult, error) {
	decoder := wire.NewDecoder(body)
	result := meta.ResolveResult{Timestamp: readTimestamp(decoder)}
	for count, previous := decoder.ReadCount(), -1; count > 0; count-- {
		index := wire.ReadInt[int](decoder)
		if index <= previous || index >= rangeCount {
			return result, wire.ErrMalformed
		}
		result.SkippedIndexes, previous = append(result.SkippedIndexes, index), index
	}
	return result, decoder.Finish()
}
