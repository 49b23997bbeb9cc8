package agent

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/keyedqueue"
)

// maxBatchMergeReports bounds the reports in one DirectoryBatch.
const maxBatchMergeReports = 4096

// mergeReports is an agent's copy of its store's reports, which the system group does not log. The zero value is empty.
type mergeReports struct {
	unsent   keyedqueue.Queue[meta.RangeID, meta.MergeReport]
	eligible map[meta.RangeID]meta.MergeReport
}

// ReportMergeEligibility implements store.Cluster.
func (a *Agent) ReportMergeEligibility(report meta.MergeReport) {
	m := &a.publisher.mergeReports
	if m.eligible == nil {
		m.eligible = map[meta.RangeID]meta.MergeReport{}
	}
	if m.unsent.PutValue(report.RangeID, report); report.IsEligible {
		m.eligible[report.RangeID] = report
	} else {
		delete(m.eligible, report.RangeID)
	}
}

// WithdrawRange implements store.Cluster.
func (a *Agent) WithdrawRange(rangeID meta.RangeID) {
	a.publisher.held.recordRange(meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: rangeID}}, false)
	delete(a.publisher.mergeReports.eligible, rangeID)
}

// repeatEligible follows a change of the leader.
func (m *mergeReports) repeatEligible() {
	for _, rangeID := range slices.Sorted(maps.Keys(m.eligible)) {
		m.unsent.PutValue(rangeID, m.eligible[rangeID])
	}
}

func (m *mergeReports) hasUnsent() bool { return m.unsent.CountKeys() > 0 }

func (m *mergeReports) takeBatch() (batch []meta.MergeReport) {
	for len(batch) < maxBatchMergeReports && m.hasUnsent() {
		_, report := m.unsent.PopValue()
		batch = append(batch, report)
	}
	return batch
}
