package recovery

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func TestRestoreCommitsEveryEntryThatAMajorityMayHave(t *testing.T) {
	for _, c := range []struct {
		name          string
		voterCount    int
		isCopy        bool
		lastEntries   []replica.EntryID
		expectedIndex meta.LogIndex
	}{
		{"an entry on one of three copies", 3, true, []replica.EntryID{{Index: 30, Term: 5}, {Index: 29, Term: 5}, {Index: 25, Term: 5}}, 29},
		{"an entry on two copies", 3, true, []replica.EntryID{{Index: 30, Term: 5}, {Index: 30, Term: 5}, {Index: 25, Term: 5}}, 30},
		{"a missing copy", 3, true, []replica.EntryID{{Index: 30, Term: 5}, {Index: 29, Term: 5}}, 30},
		{"no known prefix", 3, true, []replica.EntryID{{Index: 30, Term: 6}, {Index: 29, Term: 5}, {Index: 25, Term: 5}}, 30},
		{"two voters", 2, true, []replica.EntryID{{Index: 30, Term: 5}, {Index: 29, Term: 5}}, 30},
		{"original disks", 3, false, []replica.EntryID{{Index: 30, Term: 5}, {Index: 29, Term: 5}, {Index: 25, Term: 5}}, 30},
	} {
		descriptor := &meta.Descriptor{RangeID: 1, Version: 1}
		for id := range c.voterCount {
			descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: meta.NodeID(id + 1), ID: meta.ReplicaID(id + 1), Role: meta.RoleVoter})
		}
		info := meta.RangeInfo{Descriptor: descriptor}
		var reports []*Report
		for i, lastEntry := range c.lastEntries {
			report := &Report{}
			report.NodeID, report.IsCopy = meta.NodeID(i+1), c.isCopy
			report.Store.Replicas = []store.ReplicaInventory{{
				ID: meta.ReplicaID(i + 1), LastEntry: lastEntry,
				Applied: store.RangeCopy{Info: info, Index: 20}, Logged: []store.RangeCopy{{Info: info, Index: lastEntry.Index}},
			}}
			reports = append(reports, report)
		}
		var candidates []*candidate
		for _, report := range reports {
			copies, _ := indexSurvivors(reports).listCandidates(report)
			candidates = append(candidates, copies...)
		}
		if index := slices.MaxFunc(candidates, compareProgress).Index; index != c.expectedIndex {
			t.Errorf("with %s, the newest copy has index %d, expected %d", c.name, index, c.expectedIndex)
		}
	}
}

// Node 2 still counts only nodes 1 and 2 as voters, so its log needs the vote of node 1.
func TestRestoreKeepsALogWhosePrefixCannotBeElectedByItsOwnVoters(t *testing.T) {
	voters := []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}}
	for index := range voters {
		voters[index].Role = meta.RoleVoter
	}
	current := meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: 1, Version: 2, Replicas: voters}}
	former := meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: 1, Version: 1, Replicas: voters[:2]}}
	var reports []*Report
	for index, info := range []meta.RangeInfo{current, former, former} {
		report := &Report{}
		report.NodeID, report.IsCopy = voters[index].NodeID, true
		report.Store.Replicas = []store.ReplicaInventory{
			newReplica(voters[index].ID, 5, store.RangeCopy{Info: info, Index: 20}, store.RangeCopy{Info: current, Index: meta.LogIndex(30 - index)}),
		}
		reports = append(reports, report)
	}
	if !indexSurvivors(reports).hasElectedLog(&reports[0].Store.Replicas[0]) {
		t.Error("the longest log is not committed, and no other can be")
	}
}
