package replica

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// recordsMarker starts what AppendRecords appends. Format version 1 starts with a positive timestamp instead.
const recordsMarker = 0

// transactionsMarker precedes the Transactions of AppendAllRecords. No timestamp of format version 1 is that low.
const transactionsMarker = 1

// version1Lifetime is how long format version 1 remembered every request ID.
const version1Lifetime = time.Minute

// AppendRecords appends the RequestState, and the RetryRecords from offset on.
func (m *Machine) AppendRecords(buffer []byte, offset int) []byte {
	buffer = wire.AppendInt(wire.AppendInt(append(buffer, recordsMarker), m.Requests.MaxExpiredIssueTime), m.Requests.Oldest)
	return append(buffer, m.Retries.getEncoded()[max(offset-m.Retries.droppedBytes, 0):]...)
}

// AppendAllRecords appends all of the machine but its State, in the format of version.
func (m *Machine) AppendAllRecords(buffer []byte, version clusterversion.Version) []byte {
	if m.Transactions != nil {
		buffer = wire.AppendBytes(append(buffer, transactionsMarker), m.Transactions.AppendTo(nil, version))
	}
	return m.AppendRecords(buffer, 0)
}

// LoadRecords replaces the RequestState, and the Transactions if encoded has them. It adds to the RetryRecords.
func (m *Machine) LoadRecords(encoded []byte) (err error) {
	if len(encoded) > 0 && encoded[0] == transactionsMarker {
		decoder := wire.NewDecoder(encoded[1:])
		if m.Transactions, err = DecodeTransactions(decoder.ReadBytes()); err != nil {
			return err
		}
		encoded = decoder.ReadRest()
	}
	if len(encoded) == 0 || encoded[0] != recordsMarker {
		return m.Retries.addVersion1Records(wire.NewDecoder(encoded))
	}
	decoder := wire.NewDecoder(encoded[1:])
	m.Requests = RequestState{MaxExpiredIssueTime: wire.ReadInt[hlc.Timestamp](decoder), Oldest: wire.ReadInt[hlc.Timestamp](decoder)}
	return cmp.Or(m.Retries.addEncoded(decoder.ReadRest()), decoder.Err())
}

// convertVersion1ID returns the nonce of a request ID in format version 1, which was random or a meta.RequestDigest.
// A write of that version is equivalent to a retry with this nonce that expires after version1Lifetime.
func convertVersion1ID(id [16]byte) meta.Nonce {
	return meta.Nonce(cmp.Or(binary.LittleEndian.Uint64(id[:])^binary.BigEndian.Uint64(id[8:]), 1))
}

func (r *RetryRecords) addVersion1Records(decoder *wire.Decoder) error {
	for decoder.HasMore() {
		result := Result{Timestamp: wire.ReadInt[hlc.Timestamp](decoder), Outcome: wire.ReadInt[Outcome](decoder)}
		expiration := result.Timestamp.Add(version1Lifetime)
		if version := wire.ReadInt[hlc.Timestamp](decoder); result.Outcome == OutcomeConditionFailed {
			result.Timestamp = version
		}
		nonce := convertVersion1ID(meta.DecodeRequestDigest(decoder))
		decoder.ReadBytes() // the key
		r.addRecord(retryRecord{nonce: nonce, expiration: expiration, result: result, isRetry: true})
	}
	return decoder.Err()
}
