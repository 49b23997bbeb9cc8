package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

const (
	// maxPendingBytes bounds the commands that the leader has accepted and not yet applied.
	maxPendingBytes = 4 << 20
	// entryBytes is the size at which a batch of commands is closed.
	entryBytes = 256 << 10
)

// proposals batches a leader's commands into entries. All commands that apply during a leadership
// are the leader's own, in the order in which it queued them, so results need no identifiers.
type proposals struct {
	// entries have not been given to Raft yet.
	entries [][]byte
	// pending has an element for each command in entries or in Raft.
	pending      []pendingCommand
	pendingBytes int
	// isUrgent makes the leader flush without waiting for its next tick.
	isUrgent bool
}

type pendingCommand struct {
	sizeBytes int
	done      func(error)
}

// enqueueCommand calls done once: right after the command has applied, with its rejection if any, or with a failure.
func (p *proposals) enqueueCommand(c state.Command, done func(error)) {
	if p.pendingBytes > maxPendingBytes {
		done(meta.NewOverloadedError(meta.ReasonWrites, "the system group has %d bytes of unapplied commands", p.pendingBytes))
		return
	}
	if len(p.entries) == 0 || len(p.entries[len(p.entries)-1]) >= entryBytes {
		p.entries = append(p.entries, nil)
	}
	entry := &p.entries[len(p.entries)-1]
	previousBytes := len(*entry)
	*entry = state.AppendCommand(*entry, c)
	sizeBytes := len(*entry) - previousBytes
	p.pending = append(p.pending, pendingCommand{sizeBytes: sizeBytes, done: done})
	p.pendingBytes += sizeBytes
}

func (p *proposals) enqueueUrgently(c state.Command, done func(error)) {
	p.isUrgent = true
	p.enqueueCommand(c, done)
}

// proposeQueued proposes the queued entries. During a leadership transfer Raft refuses them, and they stay queued.
func (p *proposals) proposeQueued(group *raftdriver.Group) {
	p.isUrgent = false
	for len(p.entries) > 0 {
		if _, isAppended := group.ProposeData(p.entries[0]); !isAppended {
			return
		}
		p.entries = p.entries[1:]
	}
}

func (p *proposals) finishNext(err error) {
	next := p.pending[0]
	p.pending = p.pending[1:]
	p.pendingBytes -= next.sizeBytes
	next.done(err)
}

func (p *proposals) failAll(err error) {
	for len(p.pending) > 0 {
		p.finishNext(err)
	}
}
