package system

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func newTestRebuild(retention time.Duration, flagRetentions ...time.Duration) *Rebuild {
	rebuild := &Rebuild{
		View:         &View{Version: 9, HistoryHold: hlc.MaxTimestamp, Settings: settings.Values{settings.Retention: retention}},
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
		rebuild          *Rebuild
		expectedExplicit time.Duration
	}{
		"the flag of a survivor that has not started yet": {newTestRebuild(time.Hour, time.Minute, time.Hour, time.Minute), 0},
		"a setting of which only the view knows":          {newTestRebuild(time.Hour, time.Minute), time.Hour},
	} {
		s, err := test.rebuild.buildState()
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, flagSettingsCommand{1, settings.Values{settings.Retention: time.Minute}}.applyTo(s))
		if effective, explicit := s.getSettings()[settings.Retention], s.explicitSettings[settings.Retention]; effective != time.Hour || explicit != test.expectedExplicit {
			t.Errorf("%s: the retention is %v and its explicit value %v, expected 1h and %v", name, effective, explicit, test.expectedExplicit)
		}
	}
}

func TestRebuildKeepsAReadOnlyRegionWithoutNodes(t *testing.T) {
	former, rebuild := newState(), newTestRebuild(time.Hour, time.Hour)
	former.readOnlyRegions = []meta.Region{"south", "west"}
	rebuild.EncodedCore = former.encodeCore()
	s, err := rebuild.buildState()
	testkit.RequireNoError(t, err)
	if !slices.Equal(s.readOnlyRegions, []meta.Region{"south"}) {
		t.Errorf("the read-only regions are %v, expected only south, because the plan has promoted west", s.readOnlyRegions)
	}
}
