package sim

import (
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/aggregation"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// convertToAggregate turns every third forward scan into an aggregate. Its row limit makes each row a scan of its own.
func (s *simulation) convertToAggregate(read *meta.Read) {
	const maxRowLimit = 16
	if read.IsReverse || s.counts[CounterScan]/2%9 >= 3 {
		return
	}
	s.counts[CounterAggregate]++
	count := int(s.counts[CounterAggregate])
	read.Grouping = &meta.Grouping{SegmentCount: count % 3 / 2, Separator: []byte("/"), ReadsValues: count%4 != 0}
	read.Output, read.RowLimit, read.ByteLimit = meta.OutputGroups, min(read.RowLimit, maxRowLimit), meta.MaxRequestBytes
}

// readGroups is readStore for an aggregate. Few of the run's values are integers, so it replaces each with a number.
func (p *process) readGroups(read *meta.Read, subtotals meta.RowWriter) (meta.ReadResult, *meta.Error) {
	return aggregation.ReadGroups(func(scan *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
		if p.machine.process != p {
			return meta.ReadResult{}, meta.NewError(meta.CodeUnavailable, "node %d crashed during the previous scan", p.nodeID)
		}
		return p.readStore(scan, numberWriter{rows})
	}, read, subtotals)
}

type numberWriter struct{ rows meta.RowWriter }

func (w numberWriter) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	w.rows.WriteRow(key, strconv.AppendInt(nil, oracle.GetValueNumber(value), 10), timestamp, expiresAt)
}
