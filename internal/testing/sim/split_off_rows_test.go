package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// otherFollower keeps its disk, on which it has only the left half.
func TestOldDisksDropSplitOffRowsOnlyIfAnotherNodeHasThem(t *testing.T) {
	t.Parallel()
	for _, isSpareRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("spare restored ", isSpareRestored), func(t *testing.T) {
			p := newTwoRangeParameters()
			p.node.Store.RetainedLogBytes = 0
			runScenario(t, p, func(s *scenario) {
				s.requirePut(s.holder)
				backups := map[*machine]*disk{}
				for _, m := range s.machines {
					backups[m] = m.copyDisk()
				}
				restored := []*machine{s.holder, s.follower}
				if spare := s.moveRightHalf(); isSpareRestored {
					restored = append(restored, spare)
				}
				for _, m := range restored {
					m.restoreUndetectably(backups[m])
				}
				if s.runFor(20 * time.Second); !isSpareRestored {
					s.requireProgress()
				}
				oracle.Require(s.holder.hasReplica(splitKey) && s.follower.hasReplica(splitKey), "a restored node has dropped the right half")
			})
		})
	}
}
