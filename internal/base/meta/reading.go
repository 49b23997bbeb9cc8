package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// AppendReading appends the encoding of a reading of the cluster time to buffer.
func AppendReading(buffer []byte, reading hlc.Reading) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, reading.Time), reading.Quality)
	return wire.AppendInt(wire.AppendInt(buffer, reading.Era), reading.Notice)
}

// DecodeReading consumes a reading.
func DecodeReading(decoder *wire.Decoder) hlc.Reading {
	return hlc.Reading{
		Time:    wire.ReadInt[hlc.Timestamp](decoder),
		Quality: wire.ReadInt[hlc.Quality](decoder),
		Era:     wire.ReadInt[hlc.Era](decoder),
		Notice:  wire.ReadInt[time.Duration](decoder),
	}
}
