package commandticket

import (
	"context"
	"crypto/rand"
	"hash/fnv"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// separator joins the issuer, the term and the sequence number of a ticket.
	separator = "/"
	// subjectSlotCount bounds the memory. Subjects that share a slot only cost a concurrent command another ticket.
	subjectSlotCount = 1024
)

// Command identifies the commands among which a Sequencer keeps the order.
type Command struct {
	// Subject is the same for all commands that can undo each other.
	Subject string
	// Term is printable ASCII. It must change whenever another node can have run a command for Subject.
	Term string
}

// Sequencer issues and checks the tickets of one process. The zero value is ready. It is safe for concurrent use.
type Sequencer struct {
	mutex sync.Mutex
	// issuer is random, so that no ticket survives a restart.
	issuer     string
	lastIssued uint64
	// lastStarted has the sequence number of the last command, by the hash of its subject.
	lastStarted [subjectSlotCount]uint64
}

// AwaitCommand is eventloop.Await, but does not call start if ctx has ended, or has tickets of which none is valid.
// start must not block.
func AwaitCommand[T any](ctx context.Context, s *Sequencer, command Command, start func(done func(T, error))) (T, error) {
	return eventloop.Await(ctx, func(done func(T, error)) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := s.admitLocked(ctx, command); err != nil {
			var zero T
			done(zero, err)
			return
		}
		start(done)
	})
}

func (s *Sequencer) admitLocked(ctx context.Context, command Command) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.issuer == "" {
		s.issuer = rand.Text()
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(command.Subject))
	lastStarted, prefix := &s.lastStarted[hash.Sum32()%subjectSlotCount], s.issuer+separator+command.Term+separator
	tickets := ListIncoming(ctx)
	for _, ticket := range tickets {
		text, isCurrent := strings.CutPrefix(ticket, prefix)
		if sequence, err := strconv.ParseUint(text, 10, 64); isCurrent && err == nil && *lastStarted <= sequence && sequence <= s.lastIssued {
			*lastStarted = sequence
			return nil
		}
	}
	if s.lastIssued++; len(tickets) == 0 {
		*lastStarted = s.lastIssued
		return nil
	}
	refusal := meta.NewError(meta.CodeUnavailable, "the command needs a current ticket")
	refusal.Key = strconv.AppendUint([]byte(errorKeyPrefix+prefix), s.lastIssued, 10)
	return refusal
}
