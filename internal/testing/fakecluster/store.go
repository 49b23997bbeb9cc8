package fakecluster

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const maxClockOffset = 500 * time.Millisecond

type version struct {
	value     []byte
	isDeleted bool
	timestamp hlc.Timestamp
	expiresAt hlc.Timestamp
}

type writeIdentity struct {
	nonce     meta.Nonce
	requestID meta.RequestID
}

type writeResult struct {
	timestamp  hlc.Timestamp
	requestErr *meta.Error
}

func (c *Cluster) addVersionLocked(key string, added version) {
	if index, isKnown := slices.BinarySearch(c.keys, key); !isKnown {
		c.keys = slices.Insert(c.keys, index, key)
	}
	c.versions[key] = append(c.versions[key], added)
}

// findVersionLocked returns the zero version if key is absent.
func (c *Cluster) findVersionLocked(key string, at hlc.Timestamp) version {
	for _, candidate := range slices.Backward(c.versions[key]) {
		if candidate.timestamp <= at {
			if candidate.isDeleted || candidate.expiresAt != 0 && candidate.expiresAt <= at {
				break
			}
			return candidate
		}
	}
	return version{}
}

// store is one node's dataservice.Store.
type store struct{ *Node }

func (s store) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	for i := range reads {
		point, row := &reads[i], versionWriter{}
		if point.ChecksRange {
			if info, _ := s.FindRange(point.Key); info.Descriptor.Version != point.DescriptorVersion || info.LeaseSequence > point.LeaseSequence {
				continue // Its reply must carry the newer range.
			}
		}
		result, requestErr := s.Read(&meta.Read{RangeID: point.RangeID, Mode: point.Mode, Timestamp: point.Timestamp, Keys: [][]byte{point.Key}, IsCacheOnly: true}, &row)
		point.IsAnswered = requestErr == nil && output.WritePoint(point, result.GetPointResult(), row.value, row.timestamp, row.expiresAt)
	}
}

// versionWriter keeps the last row.
type versionWriter version

func (w *versionWriter) WriteRow(_, value []byte, timestamp, expiresAt hlc.Timestamp) {
	w.value, w.timestamp, w.expiresAt = value, timestamp, expiresAt
}

func (s store) FindRange(key []byte) (meta.RangeInfo, bool) {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	info := s.cluster.ranges[findRangeIndex(s.cluster.ranges, key)]
	_, isLocal := info.Descriptor.FindNode(s.id)
	return info, isLocal
}

// findReplicaLocked returns the local replica of rangeID if it holds everything that read names.
func (s store) findReplicaLocked(read *meta.Read) (meta.RangeInfo, *meta.Error) {
	info := s.cluster.ranges[findRangeIndex(s.cluster.ranges, s.cluster.startKeys[read.RangeID])]
	if _, isLocal := info.Descriptor.FindNode(s.id); !isLocal || info.Descriptor.RangeID != read.RangeID {
		return meta.RangeInfo{}, meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of range %d", s.id, read.RangeID)
	}
	span := info.Descriptor.Span
	if read.IsScan && !span.ContainsSpan(read.Span) || slices.ContainsFunc(read.Keys, func(key []byte) bool { return !span.ContainsKey(key) }) {
		return info, &meta.Error{Code: meta.CodeRangeMismatch, Message: "a key is outside the range", Ranges: []meta.RangeInfo{info}}
	}
	return info, nil
}

func (s store) checkLeaseLocked(read *meta.Read) *meta.Error {
	info, requestErr := s.findReplicaLocked(read)
	if requestErr == nil && info.Leaseholder != s.id {
		requestErr = &meta.Error{Code: meta.CodeNotLeaseholder, Message: "the lease is elsewhere", Ranges: []meta.RangeInfo{info}}
	}
	return requestErr
}

func (s store) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	if read.IsCacheOnly && s.isUncached.Load() {
		return meta.ReadResult{}, meta.ErrNotCached
	}
	time.Sleep(time.Duration(s.readDelay.Load()))
	if intercept := s.readInterceptor.Load(); intercept != nil {
		if requestErr := (*intercept)(); requestErr != nil {
			return meta.ReadResult{}, requestErr
		}
	}
	if intercept := s.largeReadInterceptor.Load(); intercept != nil && read.RowLimit > dataprotocol.MaxSmallReadRows {
		if requestErr := (*intercept)(); requestErr != nil {
			return meta.ReadResult{}, requestErr
		}
	}
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info, requestErr := s.findReplicaLocked(read)
	if requestErr != nil {
		return meta.ReadResult{}, requestErr
	}
	result := meta.ReadResult{Timestamp: read.Timestamp, Generation: meta.ClusterGeneration(s.generation.Load()), IsLeaseholder: info.Leaseholder == s.id}
	closed := hlc.FromTime(time.Now().Add(-time.Duration(s.lag.Load())))
	if result.IsLeaseholder {
		closed = max(closed, c.lowerBounds[read.RangeID])
	}
	if read.Mode == meta.ReadBounded {
		result.Timestamp = max(closed, read.Timestamp)
	}
	switch {
	case result.Timestamp > closed:
		return result, &meta.Error{Code: meta.CodeNotClosed, Message: "not closed", Timestamp: closed, Ranges: []meta.RangeInfo{info}}
	case result.Timestamp < c.threshold:
		return result, &meta.Error{Code: meta.CodeHistoryCollected, Message: "history collected", Timestamp: c.threshold}
	}
	c.lowerBounds[read.RangeID] = max(c.lowerBounds[read.RangeID], result.Timestamp)
	for _, key := range read.Keys {
		if found := c.findVersionLocked(string(key), result.Timestamp); found.timestamp != 0 {
			rows.WriteRow(key, found.value, found.timestamp, found.expiresAt)
		}
	}
	if read.IsScan && read.RowLimit > 0 {
		result.ResumeKey, result.Count = c.scanLocked(read, result.Timestamp, rows)
	}
	return result, nil
}

func (c *Cluster) scanLocked(read *meta.Read, at hlc.Timestamp, rows meta.RowWriter) (resumeKey []byte, rowCount int) {
	first, _ := slices.BinarySearch(c.keys, string(read.Span.Start))
	keys, byteCount := c.keys[first:], 0
	if len(read.Span.End) > 0 {
		keyCount, _ := slices.BinarySearch(keys, string(read.Span.End))
		keys = keys[:keyCount]
	}
	ordered := slices.All(keys)
	if read.IsReverse {
		ordered = slices.Backward(keys)
	}
	for _, key := range ordered {
		if rowCount == read.RowLimit || read.Output != meta.OutputCount && byteCount >= read.ByteLimit {
			return []byte(key), rowCount
		}
		found := c.findVersionLocked(key, at)
		if found.timestamp == 0 {
			continue
		}
		if rowCount++; read.Output == meta.OutputKeys {
			found.value = nil
		}
		if read.Output != meta.OutputCount {
			rows.WriteRow([]byte(key), found.value, found.timestamp, found.expiresAt)
			byteCount += len(key) + len(found.value)
		}
	}
	return nil, rowCount
}

func (s store) CloseTimestamp(read *meta.Read, done func(hlc.Timestamp, *meta.Error)) {
	timestamp, requestErr := s.closeTimestamp(read)
	time.AfterFunc(time.Duration(s.closingDelay.Load()), func() { done(timestamp, requestErr) })
}

func (s store) closeTimestamp(read *meta.Read) (hlc.Timestamp, *meta.Error) {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	requestErr := s.checkLeaseLocked(read)
	timestamp := read.Timestamp
	switch clock := s.time.ReadWall(); {
	case requestErr != nil:
	case s.refusesClosing.Load():
		requestErr = meta.NewOverloadedError(meta.ReasonReads, "too many reads wait for their timestamp")
	case read.Mode == meta.ReadStrong:
		timestamp = max(clock, s.cluster.lowerBounds[read.RangeID])
	case timestamp > max(clock.Add(maxClockOffset), s.cluster.lowerBounds[read.RangeID]):
		requestErr = meta.NewError(meta.CodeTimestampRefused, "timestamp %s is beyond the clock bound", timestamp)
	}
	if requestErr == nil {
		s.cluster.lowerBounds[read.RangeID] = max(s.cluster.lowerBounds[read.RangeID], timestamp)
	}
	return timestamp, requestErr
}

// ResolveTimestamp merges what Read or CloseTimestamp answer for each range.
func (s store) ResolveTimestamp(request *meta.Resolve, done func(meta.ResolveResult, *meta.Error)) {
	var result meta.ResolveResult
	for index, named := range request.Ranges {
		read := &meta.Read{RangeID: named.RangeID, Mode: request.Mode, Timestamp: request.Timestamp}
		s.cluster.mutex.Lock()
		info, requestErr := s.findReplicaLocked(read)
		s.cluster.mutex.Unlock()
		var proposed meta.ReadResult
		if requestErr == nil && request.Mode == meta.ReadBounded {
			proposed, requestErr = s.Read(read, nil)
		} else if requestErr == nil {
			proposed.Timestamp, requestErr = s.closeTimestamp(read)
		}
		if requestErr != nil || info.Descriptor.Version != named.Version {
			result.SkippedIndexes = append(result.SkippedIndexes, index)
		} else if result.Timestamp == 0 || (request.Mode == meta.ReadStrong) == (proposed.Timestamp > result.Timestamp) {
			result.Timestamp = proposed.Timestamp
		}
	}
	time.AfterFunc(time.Duration(s.closingDelay.Load()), func() { done(result, nil) })
}

func (s store) StartWrites(calls []meta.WriteCall) {
	for _, call := range calls {
		if call.IsIncrement {
			call.Fail(meta.NewError(meta.CodeInvalidArgument, "the fake store has no increments"))
			continue
		}
		write := call.Clone()
		apply := func() (hlc.Timestamp, *meta.Error) { return s.applyWrite(call.RangeID, write) }
		go func() {
			result := meta.WriteResult{Callback: call.Callback, Key: write.Key}
			if intercept := s.interceptor.Load(); intercept != nil && *intercept != nil {
				result.Timestamp, result.Err = (*intercept)(write, apply)
			} else {
				result.Timestamp, result.Err = apply()
			}
			result.Deliver()
		}()
	}
}

func (s store) applyWrite(rangeID meta.RangeID, write *meta.Write) (hlc.Timestamp, *meta.Error) {
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if requestErr := s.checkLeaseLocked(&meta.Read{RangeID: rangeID, Keys: [][]byte{write.Key}}); requestErr != nil {
		return 0, requestErr
	}
	timestamp := max(s.time.ReadWall(), c.lowerBounds[rangeID]+1, write.MinTimestamp, write.PreviousCommit+1)
	if requestErr := write.CheckExpiration(timestamp); requestErr != nil {
		return 0, requestErr
	}
	identity := writeIdentity{write.Nonce, write.RequestID}
	result, isRepeat := c.results[identity]
	current := c.findVersionLocked(string(write.Key), hlc.MaxTimestamp).timestamp
	switch {
	case isRepeat:
	case write.HasCondition && write.IfTimestamp != current:
		result.requestErr = &meta.Error{Code: meta.CodeConditionFailed, Message: "the version differs", Timestamp: current}
	case write.MaxTimestamp != 0 && timestamp > write.MaxTimestamp:
		result.requestErr = &meta.Error{Code: meta.CodeTimestampRefused, Message: "above max_timestamp", Timestamp: timestamp}
	default:
		result.timestamp, c.lowerBounds[rangeID] = timestamp, timestamp
		c.addVersionLocked(string(write.Key), version{bytes.Clone(write.Value), write.IsDelete, timestamp, write.ExpiresAt})
	}
	if identity != (writeIdentity{}) {
		c.results[identity] = result
	}
	return result.timestamp, result.requestErr
}
