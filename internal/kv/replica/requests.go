package replica

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// RequestKey names the record of a caller's request ID. The record belongs to the range that holds Key.
type RequestKey struct {
	Key    []byte
	Digest meta.RequestDigest
}

// GetSizeBytes returns what the record adds to State.SizeBytes.
func (k RequestKey) GetSizeBytes() int64 {
	const overheadBytes = 48
	return int64(len(k.Key) + overheadBytes)
}

// RequestRecord is the first result of a request ID.
type RequestRecord struct {
	Result Result
	// RecordedAt is the timestamp of the write that made the record.
	RecordedAt hlc.Timestamp
	// IssuedAt is as in meta.RequestID.
	IssuedAt hlc.Timestamp
	// HasNoSum distinguishes the result of a put, delete or commit from that of an increment to 0.
	// It is false in every record from before clusterversion.RecordedAbsentSums.
	HasNoSum bool
	// HasZeroSum marks a committed increment to 0. An earlier release does not set it.
	HasZeroSum bool
}

// GetRetentionStart returns the timestamp from which the record's age counts. An ID from a fast clock is kept longer,
// since deleting its record raises the lower bound to its IssuedAt, which must not reject other callers' new IDs.
// IssuedAt is a wall clock reading, so wallLag, by which wall clocks are behind the cluster time, converts it.
func (r *RequestRecord) GetRetentionStart(wallLag time.Duration) hlc.Timestamp {
	if r.IssuedAt == 0 {
		return r.RecordedAt
	}
	return max(r.RecordedAt, min(r.IssuedAt, hlc.MaxTimestamp.Add(-wallLag)).Add(wallLag))
}

// RequestRecords is the storage of RequestRecords under a Machine. Like the rest of Data, it may be ahead of the machine,
// but not by a CommandExpireRequests: the caller must save the machine atomically with that command's deletions.
type RequestRecords interface {
	FindRequest(key RequestKey) (record RequestRecord, isFound bool, err error)
	WriteRequest(key RequestKey, record RequestRecord)
	DeleteRequest(key RequestKey)
}

// RequestState is the replicated summary of a range's RequestRecords.
type RequestState struct {
	// MaxExpiredIssueTime is the highest IssuedAt of any deleted record. An ID that was issued at or below it, and has no record, is rejected.
	MaxExpiredIssueTime hlc.Timestamp
	// Oldest is at or below the retention start of every record, as the last scan computed it. It is zero only if there is none.
	Oldest hlc.Timestamp
}

// RequestExpiry deletes records that the leaseholder has found to be older than the retention.
// Deleting through the log keeps the records of all replicas identical, and spares the followers the search.
type RequestExpiry struct {
	Keys []RequestKey
	// MaxExpiredIssueTime is the highest IssuedAt of the deleted records.
	MaxExpiredIssueTime hlc.Timestamp
	// ScannedThrough is zero unless the command ends a scan of the whole range. Then that scan has seen all records
	// up to this timestamp, and Oldest is the lowest retention start of those that remain, or zero.
	ScannedThrough, Oldest hlc.Timestamp
}

// findRequestResult is findResult for a request ID. One whose record may have been deleted counts as a repeat.
func (m *Machine) findRequestResult(write *StampedWrite, data Data) (Result, bool, error) {
	id := write.RequestID
	if result, isRepeat := m.Retries.findResult(convertVersion1ID(id.Digest), write.Timestamp, false); isRepeat {
		return result, true, nil
	}
	key := RequestKey{Key: write.Key, Digest: id.Digest}
	record, isFound, err := data.FindRequest(key)
	// A replay finds the record that this very write has made.
	if err != nil || isFound && record.RecordedAt < write.Timestamp {
		if write.IsIncrement && record.Result.Outcome == OutcomeCommitted && record.Result.Value == 0 && !record.HasZeroSum {
			if record.Result.Outcome = OutcomeSumUnverified; record.HasNoSum {
				record.Result.Outcome = OutcomeRequestIDReused
			}
		}
		return record.Result, true, err
	}
	if id.IssuedAt != 0 && id.IssuedAt <= m.Requests.MaxExpiredIssueTime {
		return Result{Outcome: OutcomeRequestIDExpired, Timestamp: m.Requests.MaxExpiredIssueTime}, true, nil
	}
	return Result{}, false, nil
}

func (m *Machine) recordRequestResult(write *StampedWrite, result Result, recordedAt hlc.Timestamp, data Data) {
	key := RequestKey{Key: write.Key, Digest: write.RequestID.Digest}
	data.WriteRequest(key, RequestRecord{
		Result: result, RecordedAt: recordedAt, IssuedAt: write.RequestID.IssuedAt, HasNoSum: write.RecordsAbsentSum,
		HasZeroSum: write.IsIncrement && result.Outcome == OutcomeCommitted && result.Value == 0,
	})
	m.State.SizeBytes += key.GetSizeBytes()
	m.Requests.Oldest = GetEarlier(m.Requests.Oldest, recordedAt)
}

func (m *Machine) applyExpiry(expiry *RequestExpiry, data Data) {
	for _, key := range expiry.Keys {
		data.DeleteRequest(key)
		m.State.SizeBytes = max(m.State.SizeBytes-key.GetSizeBytes(), 0)
	}
	m.Requests.MaxExpiredIssueTime = max(m.Requests.MaxExpiredIssueTime, expiry.MaxExpiredIssueTime)
	if expiry.ScannedThrough == 0 {
		return
	}
	m.Requests.Oldest = expiry.Oldest
	if m.State.LastWrite > expiry.ScannedThrough {
		m.Requests.Oldest = GetEarlier(expiry.Oldest, expiry.ScannedThrough+1)
	}
}

// GetEarlier returns the lower of oldest and timestamp, where an oldest of zero means none.
func GetEarlier(oldest, timestamp hlc.Timestamp) hlc.Timestamp {
	if oldest == 0 {
		return timestamp
	}
	return min(oldest, timestamp)
}

func (e *RequestExpiry) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, e.MaxExpiredIssueTime), e.ScannedThrough), e.Oldest)
	buffer = wire.AppendInt(buffer, len(e.Keys))
	for _, key := range e.Keys {
		buffer = append(wire.AppendBytes(buffer, key.Key), key.Digest[:]...)
	}
	return buffer
}

func decodeRequestExpiry(decoder *wire.Decoder) *RequestExpiry {
	expiry := &RequestExpiry{
		MaxExpiredIssueTime: wire.ReadInt[hlc.Timestamp](decoder),
		ScannedThrough:      wire.ReadInt[hlc.Timestamp](decoder),
		Oldest:              wire.ReadInt[hlc.Timestamp](decoder),
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		expiry.Keys = append(expiry.Keys, RequestKey{Key: decoder.ReadBytes(), Digest: meta.DecodeRequestDigest(decoder)})
	}
	return expiry
}
