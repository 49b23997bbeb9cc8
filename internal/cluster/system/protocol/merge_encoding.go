package protocol

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func convertMergeReport(report meta.MergeReport) *controlv1.MergeReport {
	return &controlv1.MergeReport{
		RangeId: uint64(report.RangeID), Version: uint64(report.Version), LeaseSequence: uint64(report.LeaseSequence),
		IsEligible: report.IsEligible, IsStartReleased: report.IsStartReleased,
	}
}

func parseMergeReport(m *controlv1.MergeReport) meta.MergeReport {
	return meta.MergeReport{
		RangeVersion:  meta.RangeVersion{RangeID: meta.RangeID(m.GetRangeId()), Version: meta.DescriptorVersion(m.GetVersion())},
		LeaseSequence: meta.LeaseSequence(m.GetLeaseSequence()), IsEligible: m.GetIsEligible(), IsStartReleased: m.GetIsStartReleased(),
	}
}

func convertMergeOrder(order meta.MergeOrder) *controlv1.MergeOrder {
	return &controlv1.MergeOrder{LeftRangeId: uint64(order.LeftID), RightRangeId: uint64(order.Right.RangeID), RightVersion: uint64(order.Right.Version)}
}

func parseMergeOrder(m *controlv1.MergeOrder) meta.MergeOrder {
	right := meta.RangeVersion{RangeID: meta.RangeID(m.GetRightRangeId()), Version: meta.DescriptorVersion(m.GetRightVersion())}
	return meta.MergeOrder{LeftID: meta.RangeID(m.GetLeftRangeId()), Right: right}
}
