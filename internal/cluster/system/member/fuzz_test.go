package member

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// FuzzReplayRecords takes length-prefixed records.
func FuzzReplayRecords(f *testing.F) {
	var log []byte
	for _, record := range startTestCluster(f, 1, 3, nil).nodes[0].listRecords() {
		log = wire.AppendBytes(log, record)
	}
	f.Add(log)
	f.Fuzz(func(t *testing.T, input []byte) {
		var replayed replayedLog
		for decoder := wire.NewDecoder(input); decoder.HasMore(); {
			if replayed.replayRecord(decoder.ReadBytes()) != nil {
				return
			}
		}
		if replayed.checkConsistency() == nil && len(replayed.entries) > 0 {
			requireEqual(t, "the last index", replayed.entries[len(replayed.entries)-1].Index, replayed.state.AppliedIndex+uint64(len(replayed.entries)))
		}
	})
}
