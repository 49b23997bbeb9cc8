package dataservice

import (
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// maskReplies hides the range bounds and conflict keys outside scope in frames, which this node has encoded. It returns frames itself if they have neither.
func maskReplies(scope *security.Scope, frames []byte) []byte {
	var masked []byte
	copiedBytes := 0
	for start := 0; start < len(frames); {
		frame, size := dataprotocol.ParseFirstFrame(frames[start:])
		if replacement := maskReply(scope, frame); replacement != nil {
			masked, copiedBytes = append(append(masked, frames[copiedBytes:start]...), replacement...), start+size
		}
		start += size
	}
	if masked == nil {
		return frames
	}
	return append(masked, frames[copiedBytes:]...)
}

// maskReply returns nil for a frame without a range or a conflict.
func maskReply(scope *security.Scope, frame dataprotocol.Frame) []byte {
	switch frame.Kind {
	case dataprotocol.KindRows:
		if reply := (dataprotocol.RowsReply{}); reply.Decode(frame.Body) == nil && len(reply.Ranges) > 0 {
			rows := append(dataprotocol.BeginRows(nil, frame.CallID), reply.Rows...)
			return dataprotocol.EndRows(rows, 0, reply.ReadResult, scope.MaskRanges(reply.Ranges))
		}
	case dataprotocol.KindError:
		if requestErr, _ := dataprotocol.DecodeError(frame.Body); len(requestErr.Ranges) > 0 {
			requestErr.Ranges = scope.MaskRanges(requestErr.Ranges)
			return dataprotocol.ReencodeError(nil, frame.CallID, requestErr)
		}
	case dataprotocol.KindVote:
		if vote, _ := dataprotocol.DecodeVote(frame.Body); len(vote.Ranges) > 0 || vote.Failure != nil {
			// The recorded conflict of a request ID can be that of another identity's commit.
			if vote.Failure != nil && !scope.ContainsKey(vote.Failure.Key) {
				vote.Failure.Key = nil
			}
			vote.Ranges = scope.MaskRanges(vote.Ranges)
			return dataprotocol.AppendVote(nil, frame.CallID, &vote)
		}
	default:
	}
	return nil
}
