package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
)

// Inventory is what a store holds, as input to a recovery from a minority.
type Inventory struct {
	// Replicas is in key order.
	Replicas []ReplicaInventory
	// Destroyed has, for each range, the highest replica ID that this node has destroyed.
	Destroyed map[meta.RangeID]meta.ReplicaID
	// HighestTimestamp is at or above the node's expiration, and all that its replicas have closed, logged or promised.
	HighestTimestamp hlc.Timestamp
	// HighestThreshold is that of meta.CollectionReport.
	HighestThreshold hlc.Timestamp
	// LastExpiry is that of meta.CollectionReport, and also covers the logged writes.
	LastExpiry hlc.Timestamp
}

// ReplicaInventory describes one replica.
type ReplicaInventory struct {
	ID        meta.ReplicaID
	LastEntry replica.EntryID
	Applied   RangeCopy
	// Logged is empty if the whole log is applied.
	Logged []RangeCopy
	// Prefixes has, in log order, each unapplied entry that ends the log or a term, or changes the descriptor. An earlier release reports none.
	Prefixes []LogPrefix
	// RefusesWrites is false only on a leaseholder that would propose a write now.
	RefusesWrites bool
}

// LogPrefix describes a replica's log through one entry.
type LogPrefix struct {
	LastEntry replica.EntryID
	// Copies is what the replica would become by applying the prefix, as in ListLogged.
	Copies []RangeCopy
}

// ListLogged returns what the replica would become by applying its whole log: the range itself, and then those that split off it.
func (r *ReplicaInventory) ListLogged() []RangeCopy {
	if len(r.Logged) == 0 {
		return []RangeCopy{r.Applied}
	}
	return r.Logged
}

// RangeCopy is a range's data as of one log index.
type RangeCopy struct {
	Info  meta.RangeInfo
	Index meta.LogIndex
	// Closed is the timestamp through which the copy has every write, applied or prepared.
	Closed       hlc.Timestamp
	Transactions *TransactionInventory
}

// TakeInventory describes the store. It changes nothing.
func (s *Store) TakeInventory() (Inventory, error) {
	inventory := Inventory{Destroyed: s.storage.local.CopyTombstones(), HighestTimestamp: s.health.liveness.Expiration, HighestThreshold: s.highestThreshold}
	inventory.LastExpiry = s.storage.versions.GetLastExpiry()
	var err error
	s.replicas.visitAll(func(r *localReplica) {
		if err == nil && r.isInstalled() {
			err = inventory.addReplica(r, s.storage.requests, s.availability.isWritable(r) && s.availability.isRedundantEnough(r))
		}
	})
	return inventory, err
}

func (i *Inventory) addReplica(r *localReplica, requests requeststore.Store, isWritable bool) error {
	closed := r.getClosed()
	machine := replica.Machine{State: *r.state}
	data := dryRunData{requests: requests, changed: map[requestInputKey]requestInput{}, inventory: i}
	if r.group.Log.GetLastIndex() > r.state.AppliedIndex {
		if err := machine.LoadRecords(r.machine.AppendAllRecords(nil, clusterversion.Latest)); err != nil {
			return err
		}
	}
	var rightHalves []RangeCopy
	var command replica.Command
	var effect replica.Effect
	var prefixes []LogPrefix
	entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex)
	for position, entry := range entries {
		formerVersion := machine.State.Descriptor.Version
		err := replica.DecodeEntry(&entry, &command)
		if err == nil {
			err = machine.Apply(meta.Term(entry.Term), &command, data, &effect)
		}
		if err != nil {
			return fmt.Errorf("entry %d of range %d: %w", entry.Index, r.getRangeID(), err)
		}
		if right := effect.Right; right != nil && i.Destroyed[right.State.Descriptor.RangeID] < r.group.GetID() {
			rightHalves = append(rightHalves, describeCopy(right, 0))
		}
		if position == len(entries)-1 || entries[position+1].Term != entry.Term || machine.State.Descriptor.Version != formerVersion {
			prefixes = append(prefixes, LogPrefix{
				LastEntry: replica.EntryID{Index: machine.State.AppliedIndex, Term: machine.State.AppliedTerm},
				Copies:    append([]RangeCopy{describeCopy(&machine, closed)}, rightHalves...),
			})
		}
	}
	i.HighestTimestamp = max(i.HighestTimestamp, closed, r.state.CollectionThreshold, machine.State.GetWriteLowerBound())
	added := ReplicaInventory{
		ID:            r.group.GetID(),
		LastEntry:     replica.EntryID{Index: machine.State.AppliedIndex, Term: machine.State.AppliedTerm},
		Applied:       describeCopy(&r.machine, closed),
		Prefixes:      prefixes,
		RefusesWrites: !isWritable,
	}
	if len(prefixes) > 0 {
		added.Logged = prefixes[len(prefixes)-1].Copies
	}
	i.Replicas = append(i.Replicas, added)
	return nil
}

// describeCopy counts the collection threshold as closed: a snapshot brings its sender's, and no closed timestamp.
func describeCopy(machine *replica.Machine, closed hlc.Timestamp) RangeCopy {
	state := &machine.State
	// Until its first lease, the threshold of a range that a recovery has emptied can be ahead of every clock.
	if closed = max(closed, state.LastWrite); state.Lease.Holder.Epoch != 0 {
		closed = max(closed, state.CollectionThreshold)
	}
	return RangeCopy{Info: state.GetInfo(), Index: state.AppliedIndex, Closed: closed, Transactions: describeTransactions(machine.Transactions)}
}

// dryRunData is a replica.Data that stores nothing. Descriptors, leases, LastWrite and votes depend on no row,
// but a vote depends on whether a request record exists.
type dryRunData struct {
	requests  requeststore.Store
	changed   map[requestInputKey]requestInput
	inventory *Inventory
}

func (d dryRunData) WriteVersion(write *replica.StampedWrite) int64 {
	d.inventory.LastExpiry = max(d.inventory.LastExpiry, write.GetExpiresAt(write.Timestamp))
	return 0
}

func (dryRunData) GetVersionTimestamp([]byte, hlc.Timestamp) (hlc.Timestamp, error) { return 0, nil }

func (dryRunData) GetCounter([]byte, hlc.Timestamp) (replica.Counter, error) {
	return replica.Counter{}, nil
}

func (d dryRunData) FindRequest(key replica.RequestKey) (replica.RequestRecord, bool, error) {
	if request, isChanged := d.changed[newRequestInputKey(key)]; isChanged {
		return request.record, request.isFound, nil
	}
	return d.requests.FindRecord(key)
}

func (d dryRunData) WriteRequest(key replica.RequestKey, record replica.RequestRecord) {
	d.changed[newRequestInputKey(key)] = requestInput{record: record, isFound: true}
}

func (d dryRunData) DeleteRequest(key replica.RequestKey) {
	d.changed[newRequestInputKey(key)] = requestInput{}
}
