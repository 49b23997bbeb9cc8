package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// The store prefetches the first prefetchedBytes of an entry, and Decode the rest up to maxPrefetchedBytes.
const prefetchedBytes, maxPrefetchedBytes = 384, 64 << 10

// encodedReadingWrite is the encoded kind of a CommandWrite that has a write for which ReadsStorage is true.
const encodedReadingWrite = 64

// EntryReadsStorage reports, without decoding entry, whether it has a write for which ReadsStorage is true.
// It is false for the entries of format 1.
func EntryReadsStorage(entry *raftpb.Entry) bool {
	return entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == encodedReadingWrite
}

// StampedWrite is a write with the timestamp that it got when it was appended.
type StampedWrite struct {
	meta.Write
	Timestamp hlc.Timestamp
	// Step, if not nil, makes Write the header of a meta.StepRequest.
	Step *ValidatedStep
	// RecordsAbsentSum sets RequestRecord.HasNoSum. It is false for an increment, and for a write without a request ID.
	RecordsAbsentSum bool
}

// WriteOverheadBytes bounds the encoding of a write apart from its key and value.
const WriteOverheadBytes = 58

// EstimateSize is usually above the size of the write's encoding.
func (w *StampedWrite) EstimateSize() int {
	const itemOverheadBytes = 16
	sizeBytes := len(w.Key) + len(w.Value) + len(w.EndKey) + WriteOverheadBytes
	if step := w.Step; step != nil {
		sizeBytes += WriteOverheadBytes + step.Part.GetSizeBytes() + itemOverheadBytes*step.Part.CountItems()
		for i := range step.Participants {
			sizeBytes += len(step.Participants[i].Anchor) + itemOverheadBytes
		}
	}
	return sizeBytes
}

// HasPut reports whether the write needs disk space.
func (w *StampedWrite) HasPut() bool {
	if w.Step != nil {
		return w.Step.Part.HasPut()
	}
	return !w.IsDelete
}

// ReadsStorage reports whether applying the write, or the decision of its part, reads Data.
func (w *StampedWrite) ReadsStorage() bool {
	return w.HasCondition || w.IsIncrement || w.HasRequestID() || w.Step != nil && w.Step.Part.HasAddition()
}

// Flags of an encoded write.
const (
	flagDelete uint16 = 1 << iota
	flagCondition
	// flagVersion1ID is only decoded. See convertVersion1ID.
	flagVersion1ID
	flagNonce
	flagRetry
	flagRequestID
	flagIncrement
	flagStep
	flagExpiry
	flagRangeDelete
	flagRecordsConflictKey
	flagRecordsAbsentSum
	// firstUnknownFlag and the higher bits fail the decoder.
	firstUnknownFlag
)

// getEncodedKind returns the first byte of the command's encoding.
func (c *Command) getEncodedKind() CommandKind {
	for i := range c.Writes {
		if c.Writes[i].ReadsStorage() {
			return encodedReadingWrite
		}
	}
	return c.Kind
}

func (c *Command) appendWrites(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, len(c.Writes))
	for i := range c.Writes {
		buffer = c.Writes[i].appendTo(buffer)
	}
	return buffer
}

func (c *Command) decodeWrites(body []byte) error {
	decoder := wire.NewDecoder(body)
	// Each write's position depends on the previous one, so without this each is a cache miss of its own.
	prefetch.LoadWholeSlice(body[min(len(body), prefetchedBytes):min(len(body), maxPrefetchedBytes)])
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		c.Writes = append(c.Writes, StampedWrite{})
		c.Writes[len(c.Writes)-1].decodeFrom(decoder)
	}
	return decoder.Finish()
}

// appendTo omits the fields that only affect the choice of Timestamp.
func (w *StampedWrite) appendTo(buffer []byte) []byte {
	var flags uint16
	if w.IsDelete {
		flags |= flagDelete
	}
	if w.HasCondition {
		flags |= flagCondition
	}
	if w.IsIncrement {
		flags |= flagIncrement
	}
	if w.Step != nil {
		flags |= flagStep
	}
	if w.Step != nil && w.Step.Failure != nil && w.Step.RecordsConflictKey {
		flags |= flagRecordsConflictKey
	}
	if w.RecordsAbsentSum {
		flags |= flagRecordsAbsentSum
	}
	if w.HasExpiry() {
		flags |= flagExpiry
	}
	if w.IsRangeDelete {
		flags |= flagRangeDelete
	}
	switch {
	case w.Nonce != 0 && w.IsRetry:
		flags |= flagNonce | flagRetry
	case w.Nonce != 0:
		flags |= flagNonce
	case w.HasRequestID():
		flags |= flagRequestID
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, flags), w.Timestamp)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, w.Key), w.Value)
	buffer = wire.AppendInt(wire.AppendInt(buffer, w.IfTimestamp), w.MaxTimestamp)
	if flags&flagNonce != 0 {
		buffer = wire.AppendInt(w.Nonce.AppendTo(buffer), w.Expiration-w.Timestamp)
	} else if flags&flagRequestID != 0 {
		buffer = w.RequestID.AppendTo(buffer)
	}
	if w.HasExpiry() {
		buffer = wire.AppendInt(wire.AppendInt(buffer, w.TTL), w.ExpiresAt)
	}
	if w.IsRangeDelete {
		buffer = wire.AppendBytes(buffer, w.EndKey)
	}
	if w.IsIncrement {
		buffer = wire.AppendInt(buffer, w.Delta)
	}
	if w.Step != nil {
		step := w.Step.Step
		step.Part.AbsentSince = 0 // The leaseholder has evaluated those checks, and the writes lock the same keys.
		buffer = wire.AppendInt(step.AppendTo(buffer), w.Step.ValidUntil)
	}
	return buffer
}

// decodeFrom requires that w is zero.
func (w *StampedWrite) decodeFrom(decoder *wire.Decoder) {
	flags := wire.ReadInt[uint16](decoder)
	if flags >= firstUnknownFlag {
		decoder.Fail()
	}
	w.IsDelete, w.HasCondition = flags&flagDelete != 0, flags&flagCondition != 0
	w.RecordsAbsentSum = flags&flagRecordsAbsentSum != 0
	w.Timestamp = wire.ReadInt[hlc.Timestamp](decoder)
	w.Key, w.Value = decoder.ReadBytes(), decoder.ReadBytes()
	w.IfTimestamp, w.MaxTimestamp = wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	switch {
	case flags&flagNonce != 0:
		w.Nonce, w.IsRetry = meta.DecodeNonce(decoder), flags&flagRetry != 0
		if w.Expiration = w.Timestamp + wire.ReadInt[hlc.Timestamp](decoder); w.Nonce == 0 {
			decoder.Fail()
		}
	case flags&flagRequestID != 0:
		w.RequestID = meta.DecodeRequestID(decoder)
	case flags&flagVersion1ID != 0:
		w.Nonce, w.Expiration, w.IsRetry = convertVersion1ID(meta.DecodeRequestDigest(decoder)), w.Timestamp.Add(version1Lifetime), true
	}
	if flags&flagExpiry != 0 {
		w.TTL, w.ExpiresAt = wire.ReadInt[time.Duration](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	}
	if w.IsRangeDelete = flags&flagRangeDelete != 0; w.IsRangeDelete {
		w.EndKey = decoder.ReadBytes()
	}
	if w.IsIncrement = flags&flagIncrement != 0; w.IsIncrement {
		w.Delta = wire.ReadInt[int64](decoder)
	}
	if flags&flagStep != 0 {
		w.Step = &ValidatedStep{Step: meta.DecodeStep(decoder), ValidUntil: wire.ReadInt[hlc.Timestamp](decoder)}
		w.Step.RecordsConflictKey = flags&flagRecordsConflictKey != 0
	}
}

func (m *Machine) applyWriteCommand(command *Command, data Data, effect *Effect) (err error) {
	for i := 0; i < len(command.Writes) && err == nil; i++ {
		effect.Results = append(effect.Results, Result{})
		err = m.applyWrite(&command.Writes[i], data, &effect.Results[i])
	}
	m.Retries.releaseIfDue(m.State.LastWrite)
	return err
}

// applyWrite sets result, which is zero. Returning it through each call would take a fifth of the time.
func (m *Machine) applyWrite(write *StampedWrite, data Data, result *Result) (err error) {
	if err := m.advanceLastWrite(write.Timestamp); err != nil {
		return err
	}
	if !m.State.Descriptor.Span.ContainsKey(write.Key) {
		result.Outcome = OutcomeOutsideRange
		return nil
	}
	if write.Step != nil && write.Step.Kind == meta.StepPrepare {
		*result, err = m.applyPrepare(write, data)
		return err
	}
	if write.HasRequestID() || m.Retries.mayHaveResult(write.IsRetry) {
		if earlier, isRepeat, err := m.findResult(write, data); isRepeat || err != nil {
			*result = earlier
			return err
		}
	}
	if err = m.evaluateWrite(write, data, result); err == nil && result.Outcome.isStored() {
		m.recordResult(write, result, write.Timestamp, data)
	}
	return err
}

// findResult returns the result of an earlier attempt with the write's Nonce or RequestID.
func (m *Machine) findResult(write *StampedWrite, data Data) (result Result, isRepeat bool, err error) {
	if write.HasRequestID() {
		return m.findRequestResult(write, data)
	}
	if write.Nonce != 0 {
		result, isRepeat = m.Retries.findResult(write.Nonce, write.Timestamp, write.IsRetry)
	}
	return result, isRepeat, nil
}

func (m *Machine) recordResult(write *StampedWrite, result *Result, recordedAt hlc.Timestamp, data Data) {
	if write.HasRequestID() {
		m.recordRequestResult(write, *result, recordedAt, data)
	} else if write.Nonce != 0 {
		m.Retries.addRecord(retryRecord{nonce: write.Nonce, expiration: write.Expiration, result: *result, isRetry: write.IsRetry})
	}
}

func (m *Machine) evaluateWrite(write *StampedWrite, data Data, result *Result) (err error) {
	if write.Step != nil {
		*result, err = m.evaluateCommit(write, data)
		return err
	}
	result.Timestamp = write.Timestamp
	if write.MaxTimestamp != 0 && write.Timestamp > write.MaxTimestamp {
		result.Outcome = OutcomeAboveMaxTimestamp
		return nil
	}
	if write.IsRangeDelete && !m.State.Descriptor.Span.ContainsSpan(write.GetDeletedSpan()) {
		result.Outcome = OutcomeSpanDivided
		return nil
	}
	if write.HasCondition {
		version, err := data.GetVersionTimestamp(write.Key, write.Timestamp)
		if err != nil || version != write.IfTimestamp {
			result.Outcome, result.Timestamp = OutcomeConditionFailed, version
			return err
		}
	}
	if write.IsIncrement {
		*result, err = m.evaluateIncrement(write, data)
		return err
	}
	m.State.SizeBytes += data.WriteVersion(write)
	result.Outcome = OutcomeCommitted
	return nil
}
