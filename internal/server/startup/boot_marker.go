package startup

import (
	"cmp"
	"fmt"
	"os"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

// markerCurrentBit is above the counter in a slot of a datadir.MarkerFile.
const markerCurrentBit = 1 << 63

// OpenBootMarkers returns nil markers on a machine without a usable /dev/shm. closeMarkers follows the closing of the logs.
func (s *Starter) OpenBootMarkers() (_ node.BootMarkers, closeMarkers func()) {
	bootID, _ := ReadBootClock()
	file, err := s.config.Directory.OpenMarkerFile(cmp.Or(s.config.MarkerDirectory, fmt.Sprint("/dev/shm/tidemark-", os.Geteuid())), bootID)
	if err != nil {
		s.config.Logger.Warn("cannot keep a boot marker, so each restart waits for the node's peers", "error", err)
		return node.BootMarkers{}, func() {}
	}
	loadMarker := func(slot datadir.MarkerSlot) *restartcheck.BootMarker {
		value := file.ReadSlot(slot)
		saved := restartcheck.MarkerState{Counter: meta.DiskCounter(value &^ markerCurrentBit), IsCurrent: value&markerCurrentBit != 0}
		return restartcheck.NewBootMarker(saved, func(state restartcheck.MarkerState) {
			value := uint64(state.Counter)
			if state.IsCurrent {
				value |= markerCurrentBit
			}
			file.WriteSlot(slot, value)
		})
	}
	return node.BootMarkers{StoreLog: loadMarker(datadir.StoreLogSlot), SystemLog: loadMarker(datadir.SystemLogSlot)}, func() { _ = file.Close() }
}
