package catchup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// A queue outlasts its process, but its index does not, and a start reads none of its blocks. Instead, the owner queues all that a peer lacks
// at each checkpoint. After a restart it declares the queue to hold every shared range up to that checkpoint, and its log has the rest.
// Where that is wrong, the follower refuses a batch or still lags at the end of the queue, and gets a snapshot.

// fileNameFormat takes the cluster generation, the target and a number. Names sort in the order of their creation for each target.
const fileNameFormat = "%d-%d-%020d.queue"

func (s *Sender) createFile(target meta.NodeID) (engine.ScratchFile, error) {
	return s.Disk.CreateScratchFile(fmt.Sprintf(fileNameFormat, s.Generation, target, s.lastFileNumber.Add(1)))
}

// RecoverQueues opens the queues of earlier processes. It blocks, and precedes all other calls. AssumeRange must follow for their ranges.
// It removes those of another generation, whose logs have other entries at the same indexes.
func (s *Sender) RecoverQueues() {
	files, err := s.Disk.OpenScratchFiles()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		var generation meta.ClusterGeneration
		var target meta.NodeID
		var number uint64
		_, parseErr := fmt.Sscanf(name, fileNameFormat, &generation, &target, &number)
		if parseErr != nil || generation != s.Generation || files[name].GetSizeBytes() == 0 {
			err = errors.Join(err, files[name].Remove())
			continue
		}
		q := s.getOrCreateQueue(target)
		q.spool.addRecoveredFile(files[name])
		q.spooledBytes = q.spool.sizeBytes
		s.lastFileNumber.Store(max(s.lastFileNumber.Load(), number))
	}
	if err != nil {
		s.Logger.Warn("cannot open the log entries that peers have missed; their replicas may get snapshots", "error", err)
	}
}

// HasQueue reports whether any entries are queued for target.
func (s *Sender) HasQueue(target meta.NodeID) bool { return s.findQueue(target) != nil }

// AssumeRange declares that the recovered queue of follower, if there is one, has all that it lacks through appliedIndex.
func (s *Sender) AssumeRange(rangeID meta.RangeID, follower meta.Replica, appliedIndex meta.LogIndex) {
	if q := s.findQueue(follower.NodeID); q != nil {
		q.ranges[rangeID] = queuedRange{follower: follower.ID, lastIndex: appliedIndex}
	}
}

// Close leaves the queues to the next process. It blocks, and no background task may be running.
func (s *Sender) Close() (err error) {
	for _, q := range s.queues {
		err = errors.Join(err, q.spool.closeFiles())
	}
	for _, q := range s.discarded {
		err = errors.Join(err, q.spool.removeFiles())
	}
	s.queues, s.discarded = nil, nil
	return err
}
