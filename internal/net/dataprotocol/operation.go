package dataprotocol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// The frames of this file need clusterversion.ReadOperations.

// maxOperationDuration bounds the age and the timeout of an operation, so that no sum of them overflows.
const maxOperationDuration = 365 * 24 * time.Hour

// AppendOperation extends the KindRead frame that begins at buffer[start] and ends the buffer.
func AppendOperation(buffer []byte, start int, operation meta.Operation) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, operation.ID), operation.Age), operation.Timeout)
	return endFrame(wire.AppendBool(wire.AppendBool(buffer, operation.IsLong), operation.HasResults), start)
}

// decodeOperation consumes the rest of a KindRead frame.
func (r *ReadRequest) decodeOperation(decoder *wire.Decoder) error {
	if decoder.HasMore() {
		r.Operation = &meta.Operation{
			ID: wire.ReadInt[meta.OperationID](decoder), Age: readOperationDuration(decoder), Timeout: readOperationDuration(decoder),
			IsLong: decoder.ReadBool(), HasResults: decoder.ReadBool(),
		}
	}
	return decoder.Finish()
}

func readOperationDuration(decoder *wire.Decoder) time.Duration {
	return min(max(wire.ReadInt[time.Duration](decoder), 0), maxOperationDuration)
}

// AppendCancel appends a KindCancel frame.
func AppendCancel(buffer []byte, operationID meta.OperationID) []byte {
	start := len(buffer)
	return endFrame(wire.AppendInt(beginFrame(buffer, KindCancel, 0), operationID), start)
}

// DecodeCancel decodes the body of a KindCancel frame.
func DecodeCancel(body []byte) (meta.OperationID, error) {
	decoder := wire.NewDecoder(body)
	operationID := wire.ReadInt[meta.OperationID](decoder)
	return operationID, decoder.Finish()
}
