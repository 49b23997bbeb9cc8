package router

import "github.com/tidemark-db/tidemark/internal/base/meta"

// The weights of reads, by which a connection decides whether to gather requests.
const (
	// A scan counts as one more request per rowsPerRequest of its limit, up to maxWeighedRows.
	rowsPerRequest, maxWeighedRows = 10, 100
	// confirmationWeight is added for a strong read, whose confirmation also wakes a follower and then the node again.
	confirmationWeight = 10
)

// computeExtraWeight returns as how many further requests a read counts. rowLimit is zero unless it is a scan.
func (p *readPlan) computeExtraWeight(rowLimit int) int {
	weight := min(rowLimit, maxWeighedRows) / rowsPerRequest
	if p.mode == meta.ReadStrong && !p.trustsLease {
		weight += confirmationWeight
	}
	return weight
}
