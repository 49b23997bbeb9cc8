package reader

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ReadChanges returns one page of query, whose span lies in one range. Like Read, it serves on any replica that
// has closed query.Through and retains query.After. It waits for the disk.
func (rd *Reader[R]) ReadChanges(query meta.ChangeQuery) (meta.ChangePage, *meta.Error) {
	read := &meta.Read{IsScan: true, Span: query.Span}
	r := rd.replicas.FindReplica(0, query.Span.Start)
	if r == nil {
		return meta.ChangePage{}, rd.replicas.NewNoReplicaError(0)
	}
	before, closed := rd.replicas.GetView(r).LoadWithClosed()
	if requestErr := rd.checkView(before, read, query.After); requestErr != nil {
		return meta.ChangePage{}, requestErr
	}
	if query.Through > closed {
		return meta.ChangePage{}, NewNotClosedError(before.Info, closed, query.Through)
	}
	page, err := rd.config.Data.ReadChanges(query)
	if err != nil {
		return meta.ChangePage{}, rd.reportFailure(fmt.Errorf("reading changes of range %d: %w", before.Info.Descriptor.RangeID, err))
	}
	if requestErr := rd.checkView(rd.replicas.GetView(r).Load(), read, query.After); requestErr != nil {
		return meta.ChangePage{}, requestErr
	}
	return page, nil
}
