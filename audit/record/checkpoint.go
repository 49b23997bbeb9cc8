package record

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
)

const (
	paddingKeyCount   = 16
	paddingValueBytes = 256 << 10
)

// listLogSegments returns the files of each node's Raft log, oldest first.
func (in *injection) listLogSegments() (segments [][]string) {
	for _, n := range in.cluster.Nodes {
		paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, "store", "log", "*.log")) // Only a malformed pattern fails.
		segments = append(segments, paths)
	}
	return segments
}

// writePadding overwrites a key outside the history until ctx ends. Failures do not matter.
func (r *recorder) writePadding(ctx context.Context, keyIndex int) {
	key, value := []byte("padding/"+strconv.Itoa(keyIndex)), make([]byte, paddingValueBytes)
	for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		_, _ = r.goClients[0].db.Put(ctx, key, value, client.WriteOptions{})
	}
}

// waitForCheckpoint fills the logs until a node starts a new segment, and returns that node.
func (in *injection) waitForCheckpoint() (history.NodeIndex, error) {
	ctx, cancel := context.WithTimeout(in.ctx, waitTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	before := in.listLogSegments()
	for keyIndex := range paddingKeyCount {
		group.Go(func() { in.writePadding(ctx, keyIndex) })
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for index, paths := range in.listLogSegments() {
			if slices.ContainsFunc(paths, func(path string) bool { return !slices.Contains(before[index], path) }) {
				return history.NodeIndex(index), nil
			}
		}
	}
	return 0, fmt.Errorf("waiting for a new log segment: %w", ctx.Err())
}

// killDuringCheckpoint kills the first node that starts a checkpoint, and then all others, so that each replays its own log.
func (in *injection) killDuringCheckpoint() error {
	const maxDelay = 40 * time.Millisecond
	index, err := in.waitForCheckpoint()
	if err != nil {
		return err
	}
	sleepFor(in.ctx, chooseDuration(in.random, 0, maxDelay))
	if err := in.narrowTo(index).killNodes(); err != nil {
		return err
	}
	fmt.Fprintf(in.config.Progress, "the node at index %d has %d log segments; more than 1 means that its checkpoint was interrupted\n",
		index, len(in.listLogSegments()[index]))
	return in.narrowTo(in.listNodes(func(other history.NodeIndex) bool { return other != index })...).killNodes()
}
