package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// After a recovery, a view version has more bits than a MemberID keeps.
func TestOnlyALaterViewAbandonsAReplica(t *testing.T) {
	for _, addedVersion := range []system.ViewVersion{10, 1_800_000_000<<20 + 10} {
		for _, viewVersion := range []system.ViewVersion{addedVersion - 1, addedVersion, addedVersion + 1} {
			h := &host{config: system.Config{NodeID: 1, LivenessTTL: time.Second}}
			h.GetView = func() *system.View { return &system.View{Version: viewVersion} }
			r := &replica{host: h, id: state.NewMemberID(1, addedVersion)}
			if isAbandoned := r.isAbandoned(hlc.Instant(time.Hour)); isAbandoned != (viewVersion > addedVersion) {
				t.Errorf("isAbandoned is %t for a replica of version %d in a view of version %d", isAbandoned, addedVersion, viewVersion)
			}
		}
	}
}
