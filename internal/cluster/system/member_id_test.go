package system

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// After a recovery, a view version has more bits than a memberID keeps.
func TestOnlyALaterViewAbandonsAReplica(t *testing.T) {
	for _, addedVersion := range []ViewVersion{10, 1_800_000_000<<20 + 10} {
		for _, viewVersion := range []ViewVersion{addedVersion - 1, addedVersion, addedVersion + 1} {
			h := &host{config: Config{NodeID: 1, LivenessTTL: time.Second}}
			h.GetView = func() *View { return &View{Version: viewVersion} }
			r := &replica{host: h, id: newMemberID(1, addedVersion)}
			if isAbandoned := r.isAbandoned(hlc.Instant(time.Hour)); isAbandoned != (viewVersion > addedVersion) {
				t.Errorf("isAbandoned is %t for a replica of version %d in a view of version %d", isAbandoned, addedVersion, viewVersion)
			}
		}
	}
}
