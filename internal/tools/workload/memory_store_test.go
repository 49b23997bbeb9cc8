package workload

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

type storedVersion struct {
	timestamp hlc.Timestamp
	value     []byte
	ttl       time.Duration
}

// memoryStore is a correct multi-version store, unless one of its defects is set.
type memoryStore struct {
	// followerLag makes stale reads ignore the newest writes, and dropEvery acknowledges every nth write without applying it.
	followerLag time.Duration
	dropEvery   int
	// truncatesUnknownCommits applies only the first write of a commit whose outcome is unknown.
	truncatesUnknownCommits bool
	// intervalDefect names an operation or option of an intervalDriver that is wrong.
	intervalDefect string

	mutex      sync.Mutex
	versions   map[string][]storedVersion
	last       hlc.Timestamp
	writeCount int
}

func newMemoryStore() *memoryStore {
	store := &memoryStore{versions: map[string][]storedVersion{}}
	for index := range sample.KeyIndex(testKeyCount) {
		key := sample.Shipments.AppendKey(nil, index)
		store.versions[string(key)] = []storedVersion{{1, sample.AppendValue(nil, key, sample.WriteID{}, 32), 0}}
	}
	return store
}

func (*memoryStore) GetTimestamp(offset time.Duration) hlc.Timestamp {
	return hlc.FromTime(time.Now().Add(offset))
}

func (s *memoryStore) findVersion(key []byte, at hlc.Timestamp) storedVersion {
	for _, version := range slices.Backward(s.versions[string(key)]) {
		if version.timestamp <= at && version.value != nil && (version.ttl == 0 || at < version.timestamp.Add(version.ttl) || s.intervalDefect == "ttl") {
			return version
		} else if version.timestamp <= at {
			break
		}
	}
	return storedVersion{}
}

func (s *memoryStore) StartRead(request *ReadRequest, receiver ReadReceiver) {
	answer := acquireAnswer()
	s.mutex.Lock()
	timestamp, visible := request.Bound, request.Bound.Add(-s.followerLag)
	if request.Mode == meta.ReadStrong {
		timestamp = max(s.last, s.GetTimestamp(0))
		visible = timestamp
	}
	s.last = max(s.last, timestamp)
	keys := slices.Clone(request.Keys)
	if request.IsScan {
		first, _ := sample.Shipments.ParseKey(request.Span.Start)
		end, _ := sample.Shipments.ParseKey(request.Span.End)
		for index := first; index < end; index++ {
			keys = append(keys, sample.Shipments.AppendKey(nil, index))
		}
	}
	for _, key := range keys {
		if version := s.findVersion(key, visible); version.value != nil {
			if request.Output == meta.OutputKeys && s.intervalDefect != "keys_only" {
				version.value = nil
			}
			if answer.AddRow(key, version.value, version.timestamp); version.ttl != 0 {
				answer.rows[len(answer.rows)-1].ExpiresAt = version.timestamp.Add(version.ttl)
			}
		}
	}
	if request.IsReverse && s.intervalDefect != "reverse" {
		slices.Reverse(answer.rows)
	}
	s.mutex.Unlock()
	answer.AddPage(timestamp, client.ServedBy{Region: "east", Role: client.RoleFollower, IsFirstAttempt: true})
	answer.deliverTo(receiver, nil)
}

func (s *memoryStore) StartWrite(call *WriteCall) {
	s.mutex.Lock()
	for i, write := range call.Writes {
		s.last, s.writeCount = max(s.last+1, s.GetTimestamp(0)), s.writeCount+1
		call.Results[i] = client.WriteResult{Timestamp: s.last, Region: "east"}
		if write.IfTimestamp != nil && *write.IfTimestamp != s.findVersion(write.Key, s.last).timestamp {
			call.Results[i] = client.WriteResult{Err: client.ErrConditionFailed}
		} else if s.dropEvery == 0 || s.writeCount%s.dropEvery != 0 {
			s.versions[string(write.Key)] = append(s.versions[string(write.Key)], storedVersion{s.last, bytes.Clone(write.Value), write.TTL})
		}
	}
	s.mutex.Unlock()
	call.Finish()
}

// sendCommit loses the answer to every second commit, which takes effect nevertheless.
func (s *memoryStore) sendCommit(request *client.CommitRequest) (hlc.Timestamp, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last, s.writeCount = max(s.last+1, s.GetTimestamp(0)), s.writeCount+1
	for _, check := range request.Checks {
		if check.IfTimestamp != s.findVersion(check.Key, s.last).timestamp {
			return 0, &meta.Error{Code: meta.CodeConditionFailed, Key: check.Key}
		}
	}
	isAnswerLost := s.writeCount%2 == 0
	for i, write := range request.Writes {
		if write.IsAddition {
			write.Value = strconv.AppendInt(nil, int64(len(s.versions[string(write.Key)])+1), 10)
		}
		isDropped := write.IsAddition && s.dropEvery != 0 && s.writeCount%s.dropEvery != 0
		if !isDropped && (i == 0 || !isAnswerLost || !s.truncatesUnknownCommits) {
			s.versions[string(write.Key)] = append(s.versions[string(write.Key)], storedVersion{s.last, bytes.Clone(write.Value), write.TTL})
		}
	}
	if isAnswerLost {
		return 0, client.ErrOutcomeUnknown
	}
	return s.last, nil
}

func (s *memoryStore) sendIncrement(key []byte) (client.IncrementResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last, s.writeCount = max(s.last+1, s.GetTimestamp(0)), s.writeCount+1
	sum := int64(len(s.versions[string(key)]) + 1)
	if s.dropEvery == 0 || s.writeCount%s.dropEvery != 0 {
		s.versions[string(key)] = append(s.versions[string(key)], storedVersion{s.last, strconv.AppendInt(nil, sum, 10), 0})
	}
	return client.IncrementResult{Value: sum, Timestamp: s.last}, nil
}
