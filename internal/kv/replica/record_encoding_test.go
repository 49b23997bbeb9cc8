package replica

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// expectVersion1Put applies a put of key "k" in the encoding of format version 1.
func (m testMachine) expectVersion1Put(id [16]byte, at hlc.Timestamp, expected Result) {
	m.t.Helper()
	encoded := wire.AppendInt([]byte{byte(CommandWrite), 1, 1, 4}, at)
	encoded = append(append(encoded, 1, 'k', 1, 'v', 0, 0), id[:]...)
	var command Command
	testkit.RequireNoError(m.t, command.Decode(encoded))
	if result := m.applyCommand(command).Results[0]; result != expected {
		m.t.Fatalf("write at %d: got %+v, expected %+v", at, result, expected)
	}
}

func TestVersion1CommandsReplayWithTheSameResults(t *testing.T) {
	m, id, lastRepeat := newTestMachine(t), [16]byte{1}, hlc.Timestamp(10).Add(version1Lifetime)
	m.expectVersion1Put(id, 10, Result{Timestamp: 10})
	m.expectVersion1Put(id, lastRepeat, Result{Timestamp: 10})
	m.expectVersion1Put(id, lastRepeat+1, Result{Timestamp: lastRepeat + 1})
	m.expectVersion1Put(id, lastRepeat+2, Result{Timestamp: lastRepeat + 1})
}

func TestVersion1RecordsAnswerRepeats(t *testing.T) {
	m, id := newTestMachine(t), meta.RequestDigest{1}
	record := append(append([]byte{10, byte(OutcomeConditionFailed), 7}, id[:]...), 1, 'k')
	testkit.RequireNoError(t, m.LoadRecords(record))
	expected := Result{Outcome: OutcomeConditionFailed, Timestamp: 7}
	m.expectVersion1Put(id, 20, expected)
	m.expectWrite(newNamedWrite(1, 0), 30, expected)
}
