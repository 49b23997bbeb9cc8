package snapshot

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// Exporter encodes a snapshot from a view of storage.
type Exporter struct {
	// RequestsDeletedAt is at or above the range's last write at the time at which it last deleted request records.
	RequestsDeletedAt hlc.Timestamp

	// keepsRequests is that of the Snapshot.
	keepsRequests bool
	// lastWrite is at or above all versions, and hasNoVersions means that the receiver has all of them.
	lastWrite     hlc.Timestamp
	hasNoVersions bool
	// threshold is the collection threshold. An increment is valid only if all its versions are above it.
	threshold hlc.Timestamp
	head      []byte
	versions  *mvcc.Exporter
	requests  *requeststore.Cursor
	// hasReadVersions is true after the empty block.
	hasReadVersions bool
}

// NewExporter fixes the snapshot's content. Storage must match machine, and no batch may commit during the call.
func NewExporter(machine *replica.Machine, versions *mvcc.Store, requests requeststore.Store, activeVersion clusterversion.Version) (*Exporter, error) {
	span := machine.State.Descriptor.Span
	exporter, err := versions.NewExporter(span)
	if err != nil {
		return nil, err
	}
	cursor, err := requests.OpenCursor(span)
	if err != nil {
		return nil, errors.Join(err, exporter.Close())
	}
	head := wire.AppendBytes(machine.State.AppendTo(nil), machine.AppendAllRecords(nil, activeVersion))
	return &Exporter{
		RequestsDeletedAt: hlc.MaxTimestamp, lastWrite: machine.State.LastWrite, threshold: machine.State.CollectionThreshold,
		head: head, versions: exporter, requests: cursor,
	}, nil
}

// skipThrough omits what a replica has whose last write is at after. If that has followed
// the last deletion of request records, the replica lacks only the later ones.
func (e *Exporter) skipThrough(after hlc.Timestamp) {
	if e.versions.SkipThrough(after); after != 0 {
		e.versions.SkipUnchangedLayers(max(after, e.threshold))
	}
	e.hasNoVersions = after != 0 && after == e.lastWrite
	if e.keepsRequests = after > e.RequestsDeletedAt; e.keepsRequests {
		e.requests.OmitThrough(after)
	}
}

// readBlocks returns about the next maxBytes of the encoding, and whether they are the last. It blocks.
func (e *Exporter) readBlocks(maxBytes int) (buffer []byte, isLast bool, err error) {
	var block []byte
	if buffer, e.head = e.head, nil; !e.hasReadVersions {
		if e.hasNoVersions {
			e.hasReadVersions = true
		} else if block, e.hasReadVersions, err = e.versions.ReadBlock(maxBytes); len(block) > 0 {
			buffer = wire.AppendBytes(buffer, block)
		}
		if err != nil || !e.hasReadVersions {
			return buffer, false, err
		}
		if buffer = wire.AppendBytes(buffer, ""); e.keepsRequests {
			buffer = wire.AppendBytes(buffer, keepRequestsMarker)
		}
	}
	block, isLast, err = e.requests.ReadBlock(maxBytes)
	return wire.AppendBytes(buffer, block), isLast, err
}

// closeViews may be repeated.
func (e *Exporter) closeViews() error {
	if e.versions == nil {
		return nil
	}
	defer func() { e.versions, e.requests = nil, nil }()
	return errors.Join(e.versions.Close(), e.requests.Close())
}
