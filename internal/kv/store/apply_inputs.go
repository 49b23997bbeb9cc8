package store

import (
	"maps"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// applyInputs is what a range's next entries read from storage: the version of each conditional write's key, and the
// record of each request ID. It is loaded on another thread while the Ready is synced, so a disk read delays only its range.
//
// It implements replica.Data, and reflects the entries' own writes.
type applyInputs struct {
	*applyBatch
	// appliedIndex is the state of the range that the inputs describe.
	appliedIndex meta.LogIndex
	versions     map[string]versionInput
	// counters is nil without an increment or an addition.
	counters map[string]*counterInput
	records  map[requestInputKey]requestInput
	// preparedAdditions has the parts with additions that the entries prepare. It may be nil.
	preparedAdditions map[meta.PartID]*meta.Transaction
	// sortedKeys has the keys of versions and counters, from the first deletion of an interval on.
	sortedKeys []string
	// needsLoad is true until the inputLoader releases the Ready. Its worker owns the maps and err until it sets isLoaded.
	needsLoad bool
	queuedAt  hlc.Instant
	isLoaded  atomic.Bool
	err       error
}

type versionInput struct {
	meta.Lifetime
	// readAt precedes the first conditional write to the key.
	readAt   hlc.Timestamp
	isCached bool
}

type counterInput struct {
	replica.Counter
	// readAt precedes the first increment of the key.
	readAt   hlc.Timestamp
	isCached bool
}

type requestInputKey struct {
	key    string
	digest meta.RequestDigest
}

func newRequestInputKey(key replica.RequestKey) requestInputKey {
	return requestInputKey{string(key.Key), key.Digest}
}

type requestInput struct {
	record  replica.RequestRecord
	isFound bool
}

// startLoadingInputs returns the inputs of the entries through commitIndex, or nil if they read nothing. The batch must be committed.
func (ap *applier) startLoadingInputs(r *localReplica, commitIndex meta.LogIndex) *applyInputs {
	entries := r.group.Log.GetEntriesAfter(r.state.AppliedIndex)
	entries = entries[:min(len(entries), int(max(commitIndex, r.state.AppliedIndex)-r.state.AppliedIndex))]
	transactions := r.machine.Transactions
	readsStorage := func(entry raftpb.Entry) bool {
		return transactions.HasPreparedAddition() || replica.EntryReadsStorage(&entry)
	}
	if !slices.ContainsFunc(entries, readsStorage) {
		return nil
	}
	inputs, command := newApplyInputs(&ap.storage.batch, r.state.AppliedIndex), &ap.command
	for i := range entries {
		if replica.DecodeEntry(&entries[i], command) != nil {
			return nil // Applying it reports the error.
		}
		for j := range command.Writes {
			inputs.addWrite(&command.Writes[j])
		}
		for j := range command.Resolutions {
			inputs.addResolution(&command.Resolutions[j], transactions)
		}
	}
	if inputs.needsLoad {
		ap.loader.addLoad(inputs, ap.now)
	}
	return inputs
}

func newApplyInputs(batch *applyBatch, appliedIndex meta.LogIndex) *applyInputs {
	return &applyInputs{applyBatch: batch, appliedIndex: appliedIndex, versions: map[string]versionInput{}, records: map[requestInputKey]requestInput{}}
}

// addWrite takes what the read cache holds, and leaves the rest to loadFromStorage.
func (in *applyInputs) addWrite(write *replica.StampedWrite) {
	if _, isAdded := in.versions[string(write.Key)]; write.HasCondition && !isAdded {
		version := versionInput{readAt: write.Timestamp - 1}
		version.Lifetime, version.isCached = in.data.FindCachedVersionLifetime(write.Key, version.readAt)
		in.versions[string(write.Key)] = version
		in.needsLoad = in.needsLoad || !version.isCached
	}
	switch step := write.Step; {
	case write.IsIncrement:
		in.addCounter(write.Key, write.Timestamp)
	case step != nil && step.Kind == meta.StepCommit:
		in.addAdditions(&step.Part, write.Timestamp)
	case step != nil && step.Part.HasAddition():
		if in.preparedAdditions == nil {
			in.preparedAdditions = map[meta.PartID]*meta.Transaction{}
		}
		in.preparedAdditions[step.ID] = &step.Part
	}
	if write.HasRequestID() {
		in.records[requestInputKey{string(write.Key), write.RequestID.Digest}] = requestInput{}
		in.needsLoad = true
	}
}

// addResolution adds the counters of the part that resolution commits. transactions is the applied state.
func (in *applyInputs) addResolution(resolution *replica.Resolution, transactions *replica.Transactions) {
	if !resolution.IsDecision || resolution.CommitTimestamp == 0 {
		return
	}
	if prepared := transactions.FindPrepared(resolution.ID); prepared != nil && resolution.Decides(prepared.Timestamp) {
		in.addAdditions(&prepared.Step.Part, resolution.CommitTimestamp)
	} else if part := in.preparedAdditions[resolution.ID]; part != nil {
		in.addAdditions(part, resolution.CommitTimestamp)
	}
}

func (in *applyInputs) addAdditions(part *meta.Transaction, timestamp hlc.Timestamp) {
	for i := range part.Writes {
		if part.Writes[i].IsAddition {
			in.addCounter(part.Writes[i].Key, timestamp)
		}
	}
}

// addCounter does nothing after the first write that adds to key.
func (in *applyInputs) addCounter(key []byte, timestamp hlc.Timestamp) {
	if in.counters[string(key)] != nil {
		return
	}
	if in.counters == nil {
		in.counters = map[string]*counterInput{}
	}
	counter := &counterInput{readAt: timestamp - 1}
	counter.isCached = in.data.GetCached([][]byte{key}, counter.readAt, counter) == nil
	in.counters[string(key)], in.needsLoad = counter, in.needsLoad || !counter.isCached
}

// loadFromStorage blocks. It reads in key order, which is deterministic and suits the disk.
func (in *applyInputs) loadFromStorage() (err error) {
	for _, key := range slices.Sorted(maps.Keys(in.versions)) {
		if version := in.versions[key]; !version.isCached && err == nil {
			version.Lifetime, err = in.data.GetVersionLifetime([]byte(key), version.readAt)
			in.versions[key] = version
		}
	}
	for _, key := range slices.Sorted(maps.Keys(in.counters)) {
		if counter := in.counters[key]; !counter.isCached && err == nil {
			err = in.data.Get([][]byte{[]byte(key)}, counter.readAt, counter)
		}
	}
	for key, request := range in.records {
		if err == nil {
			request.record, request.isFound, err = in.requests.FindRecord(replica.RequestKey{Key: []byte(key.key), Digest: key.digest})
			in.records[key] = request
		}
	}
	return err
}

func (in *applyInputs) GetVersionTimestamp(key []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	version := in.versions[string(key)]
	return version.GetVersionAt(at), nil
}

func (in *applyInputs) GetCounter(key []byte, _ hlc.Timestamp) (replica.Counter, error) {
	return in.counters[string(key)].Counter, nil
}

func (in *applyInputs) WriteVersion(write *replica.StampedWrite) int64 {
	if write.IsRangeDelete {
		in.deleteInputs(write.GetDeletedSpan())
	}
	if counter := in.counters[string(write.Key)]; counter != nil && write.IsDelete {
		counter.Counter = replica.Counter{}
	} else if counter != nil {
		counter.WriteRow(write.Key, write.Value, write.Timestamp, write.GetExpiresAt(write.Timestamp))
	}
	if _, isInput := in.versions[string(write.Key)]; isInput {
		var version versionInput
		if !write.IsDelete {
			version.Timestamp, version.ExpiresAt = write.Timestamp, write.GetExpiresAt(write.Timestamp)
		}
		in.versions[string(write.Key)] = version
	}
	return in.applyBatch.WriteVersion(write)
}

func (in *applyInputs) deleteInputs(span meta.Span) {
	if in.sortedKeys == nil {
		in.sortedKeys = slices.AppendSeq(slices.Collect(maps.Keys(in.versions)), maps.Keys(in.counters))
		slices.Sort(in.sortedKeys)
	}
	index, _ := slices.BinarySearch(in.sortedKeys, string(span.Start))
	for _, key := range in.sortedKeys[index:] {
		if !span.EndsAfter([]byte(key)) {
			break
		}
		if _, hasCondition := in.versions[key]; hasCondition {
			in.versions[key] = versionInput{}
		}
		if counter := in.counters[key]; counter != nil {
			counter.Counter = replica.Counter{}
		}
	}
}

func (in *applyInputs) FindRequest(key replica.RequestKey) (replica.RequestRecord, bool, error) {
	request := in.records[newRequestInputKey(key)]
	return request.record, request.isFound, nil
}

func (in *applyInputs) WriteRequest(key replica.RequestKey, record replica.RequestRecord) {
	in.records[newRequestInputKey(key)] = requestInput{record: record, isFound: true}
	in.applyBatch.WriteRequest(key, record)
}

func (in *applyInputs) DeleteRequest(key replica.RequestKey) {
	delete(in.records, newRequestInputKey(key))
	in.applyBatch.DeleteRequest(key)
}
