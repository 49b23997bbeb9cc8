package recovery

import (
	"cmp"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func newVoterInfo(version meta.DescriptorVersion, voterCount int) meta.RangeInfo {
	descriptor := &meta.Descriptor{RangeID: 1, Version: version}
	for id := range voterCount {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: meta.NodeID(id + 1), ID: meta.ReplicaID(id + 1), Role: meta.RoleVoter})
	}
	return meta.RangeInfo{Descriptor: descriptor}
}

// newRestoredReports takes the term of each entry after the applied index 20 as a digit. The log "-" has no replica.
// The entry with promotionIndex, unless that is zero, adds a voter.
func newRestoredReports(voterCount int, promotionIndex meta.LogIndex, logs ...string) (reports []*Report) {
	for i, terms := range logs {
		report, info := &Report{IsCopy: true}, newVoterInfo(1, voterCount)
		report.NodeID, reports = meta.NodeID(i+1), append(reports, report)
		if terms == "-" {
			continue
		}
		r := store.ReplicaInventory{ID: meta.ReplicaID(i + 1), LastEntry: replica.EntryID{Index: 20, Term: 1}, Applied: store.RangeCopy{Info: info, Index: 20}}
		for position := range len(terms) {
			r.LastEntry = replica.EntryID{Index: r.LastEntry.Index + 1, Term: meta.Term(terms[position] - '0')}
			if r.LastEntry.Index == promotionIndex {
				info = newVoterInfo(2, voterCount+1)
			}
			if position == len(terms)-1 || terms[position+1] != terms[position] || r.LastEntry.Index == promotionIndex {
				r.Logged = []store.RangeCopy{{Info: info, Index: r.LastEntry.Index}}
				r.Prefixes = append(r.Prefixes, store.LogPrefix{LastEntry: r.LastEntry, Copies: r.Logged})
			}
		}
		report.Store.Replicas = []store.ReplicaInventory{r}
	}
	return reports
}

func TestRestoreCommitsEveryEntryThatAMajorityMayHave(t *testing.T) {
	withOriginals := func(count int, reports []*Report) []*Report {
		for _, report := range reports[:count] {
			report.IsCopy = false
		}
		return reports
	}
	withoutPrefixes := func(reports []*Report) []*Report {
		reports[1].Store.Replicas[0].Prefixes = nil
		return reports
	}
	for _, c := range []struct {
		name          string
		reports       []*Report
		expectedIndex meta.LogIndex
	}{
		{"an entry on one of three copies", newRestoredReports(3, 0, "555", "55", "5"), 22},
		{"an entry on two copies", newRestoredReports(3, 0, "555", "555", "5"), 23},
		{"a missing copy", newRestoredReports(3, 0, "555", "55"), 23},
		{"a term on one copy", newRestoredReports(3, 0, "5566", "55", "5"), 22},
		{"a longer log of an earlier term", newRestoredReports(3, 0, "5566", "55555", ""), 22},
		{"two logs that continue in different terms", newRestoredReports(3, 0, "5577", "5566", ""), 22},
		{"an entry on two copies that the third can replace", newRestoredReports(3, 0, "557", "55", "56"), 21},
		{"voters that a split has not created yet", newRestoredReports(3, 0, "55", "-", "-"), 20},
		{"two voters", newRestoredReports(2, 0, "555", "55"), 22},
		{"two voters and different terms", newRestoredReports(2, 0, "556", "5"), 21},
		{"two voters, of which the first has its original disk", withOriginals(1, newRestoredReports(2, 0, "555", "55")), 23},
		{"the promotion of a third voter", newRestoredReports(2, 21, "5555", "55", "5"), 22},
		{"a promotion on one of three copies", newRestoredReports(3, 22, "555", "5", "", "555"), 21},
		{"entries of a sole voter before a promotion", newRestoredReports(1, 23, "55555", "5"), 23},
		{"a report of an earlier release", withoutPrefixes(newRestoredReports(3, 0, "5566", "556", "5")), 24},
		{"original disks", withOriginals(3, newRestoredReports(3, 0, "555", "55", "5")), 23},
	} {
		var candidates []*candidate
		for _, report := range c.reports {
			copies, rebuild := indexSurvivors(c.reports).listCandidates(report)
			if candidates = append(candidates, copies...); len(rebuild.CommittedRanges) == 0 {
				continue
			}
			if index := cmp.Or(rebuild.LastIndexes[1], report.Store.Replicas[0].LastEntry.Index); index != copies[0].Index {
				t.Errorf("with %s, node %d applies its log through %d, expected %d", c.name, report.NodeID, index, copies[0].Index)
			}
		}
		if index := slices.MaxFunc(candidates, compareProgress).Index; index != c.expectedIndex {
			t.Errorf("with %s, the newest copy has index %d, expected %d", c.name, index, c.expectedIndex)
		}
	}
}

// Node 2 still counts only nodes 1 and 2 as voters, so its log needs the vote of node 1.
func TestRestoreKeepsAPrefixThatCannotBeElectedByItsOwnVoters(t *testing.T) {
	reports := newRestoredReports(2, 21, "5555", "555", "55")
	first := &reports[0].Store.Replicas[0]
	first.Applied, first.Prefixes = first.Prefixes[0].Copies[0], first.Prefixes[1:]
	if copies, _ := indexSurvivors(reports).listCandidates(reports[1]); copies[0].Index != 23 {
		t.Errorf("node 2 supplies index %d, expected 23, which two of three voters have", copies[0].Index)
	}
}
