package system

import "github.com/tidemark-db/tidemark/internal/base/meta"

// recordPermittedThreshold runs before the view's hold changes. Another node may use the former view for a TTL longer.
// A node that is not live may have missed the release of a hold.
func (a *Agent) recordPermittedThreshold() {
	threshold := a.store.GetCollectionReport().RetentionStart.Add(a.config.LivenessTTL)
	if a.IsLive() {
		threshold = min(threshold, a.GetHistoryHold())
	}
	a.permittedThreshold = max(a.permittedThreshold, threshold)
}

// createCollectionReport lowers RetentionStart to a hold that has lasted since it was within the retention period.
func (a *Agent) createCollectionReport() meta.CollectionReport {
	a.recordPermittedThreshold()
	report := a.store.GetCollectionReport()
	report.RetentionStart = min(report.RetentionStart, a.permittedThreshold)
	return report
}
