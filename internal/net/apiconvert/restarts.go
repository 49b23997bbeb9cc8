package apiconvert

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// EncodeRestart returns the message for restart.
func EncodeRestart(restart hlc.Restart) *tidemarkv1.TimeRestart {
	return &tidemarkv1.TimeRestart{AgeFloor: int64(restart.MinStalenessTimestamp), StepStart: int64(restart.StepID)}
}

// DecodeRestart is the inverse of EncodeRestart.
func DecodeRestart(m *tidemarkv1.TimeRestart) hlc.Restart {
	return hlc.Restart{MinStalenessTimestamp: hlc.Timestamp(m.GetAgeFloor()), StepID: hlc.StepID(m.GetStepStart())}
}

// EncodeRestarts returns the messages for restarts.
func EncodeRestarts(restarts hlc.Restarts) []*tidemarkv1.TimeRestart {
	return wire.ConvertList(restarts, EncodeRestart)
}

// DecodeRestarts is the inverse of EncodeRestarts.
func DecodeRestarts(messages []*tidemarkv1.TimeRestart) hlc.Restarts {
	return wire.ConvertList(messages, DecodeRestart)
}
