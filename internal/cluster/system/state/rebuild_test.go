package state

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func newTestRebuild(retention time.Duration, flagRetentions ...time.Duration) *system.Rebuild {
	rebuild := &system.Rebuild{
		View:         &system.View{Version: 9, HistoryHold: hlc.MaxTimestamp, Settings: settings.Values{settings.Retention: retention}},
		FlagSettings: map[meta.NodeID]settings.Values{}, MaxThreshold: 1,
	}
	for i, flagRetention := range flagRetentions {
		record := meta.NodeRecord{ID: meta.NodeID(i + 1), Region: "west", Membership: meta.MembershipActive, IsSystemMember: true}
		rebuild.View.Nodes, rebuild.FlagSettings[record.ID] = append(rebuild.View.Nodes, record), settings.Values{settings.Retention: flagRetention}
	}
	return rebuild
}

func TestRebuildShortensNoRetention(t *testing.T) {
	for name, test := range map[string]struct {
		rebuild          *system.Rebuild
		expectedExplicit time.Duration
	}{
		"the flag of a survivor that has not started yet": {newTestRebuild(time.Hour, time.Minute, time.Hour, time.Minute), 0},
		"a setting of which only the view knows":          {newTestRebuild(time.Hour, time.Minute), time.Hour},
	} {
		s, err := NewRecovered(test.rebuild)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, FlagSettingsCommand{1, settings.Values{settings.Retention: time.Minute}}.applyTo(s))
		if effective, explicit := s.GetSettings()[settings.Retention], s.ExplicitSettings[settings.Retention]; effective != time.Hour || explicit != test.expectedExplicit {
			t.Errorf("%s: the retention is %v and its explicit value %v, expected 1h and %v", name, effective, explicit, test.expectedExplicit)
		}
	}
}

func TestRebuildKeepsAReadOnlyRegionWithoutNodes(t *testing.T) {
	former, rebuild := newState(), newTestRebuild(time.Hour, time.Hour)
	former.ReadOnlyRegions = []meta.Region{"south", "west"}
	rebuild.EncodedCore = former.EncodeCore()
	s, err := NewRecovered(rebuild)
	testkit.RequireNoError(t, err)
	if !slices.Equal(s.ReadOnlyRegions, []meta.Region{"south"}) {
		t.Errorf("the read-only regions are %v, expected only south, because the plan has promoted west", s.ReadOnlyRegions)
	}
}
