package server

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// ageLogSaveInterval bounds the uptime that a crash leaves uncounted. That only delays collection.
const ageLogSaveInterval = time.Minute

// loadAgeLog returns an empty log if none is readable.
func (p *process) loadAgeLog() hlc.AgeLog {
	var ages hlc.AgeLog
	encoded, err := p.directory.ReadAges()
	if err == nil {
		ages, err = hlc.DecodeAgeLog(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.config.Logger.Warn("cannot read the ages of timestamps; history is kept for one more retention period", "error", err)
	}
	return ages
}

func (p *process) saveAgeLogPeriodically(ctx context.Context, r *runningNode) {
	for retry.SleepFor(ctx, ageLogSaveInterval) == nil {
		if encoded, err := eventloop.Query(ctx, r.storeLoop, r.node.EncodeAgeLog); err == nil {
			p.saveAgeLog(encoded)
		}
	}
}

func (p *process) saveAgeLog(encoded []byte) {
	if err := p.directory.WriteAges(encoded); err != nil {
		p.config.Logger.Warn("cannot persist the ages of timestamps", "error", err)
	}
}
