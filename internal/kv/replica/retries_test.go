package replica

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Attempts arrive in any order, and the machine is saved and loaded at any point.
func TestEachNonceTakesEffectOnce(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		type call struct {
			write           meta.Write
			hasFirstAttempt bool
			committedAt     hlc.Timestamp
		}
		m, calls := newTestMachine(t), map[meta.Nonce]*call{}
		retryPercent := rapid.SampledFrom([]int{2, 50}).Draw(r, "retryPercent")
		for now := hlc.Timestamp(1); now < 300; now++ {
			nonce := meta.Nonce(int(now)/2 + rapid.IntRange(1, 20).Draw(r, "nonce"))
			if calls[nonce] == nil {
				calls[nonce] = &call{write: meta.Write{Nonce: nonce, Expiration: now + hlc.Timestamp(rapid.IntRange(0, 40).Draw(r, "lifetime"))}}
			}
			c := calls[nonce]
			c.write.IsRetry = rapid.IntRange(0, 99).Draw(r, "percentile") < retryPercent
			if now > c.write.Expiration || c.hasFirstAttempt && !c.write.IsRetry {
				continue
			}
			c.hasFirstAttempt, c.committedAt = c.hasFirstAttempt || !c.write.IsRetry, GetEarlier(c.committedAt, now)
			effect := m.applyCommand(Command{Kind: CommandWrite, LeaseSequence: 1, Writes: []StampedWrite{{Write: c.write, Timestamp: now}}})
			if actual := effect.Results[0].Timestamp; actual != c.committedAt {
				r.Fatalf("nonce %d at %d has the result %d, expected %d", nonce, now, actual, c.committedAt)
			}
			if rapid.IntRange(0, 9).Draw(r, "restart") == 0 {
				encoded := m.AppendRecords(nil, 0)
				m.Retries = RetryRecords{}
				testkit.RequireNoError(t, m.LoadRecords(encoded))
			}
		}
	})
}

func TestRetryRecordsEndWithTheirWrites(t *testing.T) {
	const lifetime = 10
	m := newTestMachine(t)
	for now := hlc.Timestamp(1); now <= 100; now++ {
		m.expectWrite(meta.Write{Nonce: meta.Nonce(now), Expiration: now + lifetime, IsRetry: now == 50}, now, Result{Timestamp: now})
		if hasIndex, isExpected := m.Retries.index != nil, now >= 50 && now < 50+lifetime; hasIndex != isExpected {
			t.Fatalf("at %d there is an index: %t, expected %t", now, hasIndex, isExpected)
		}
	}
	if capacityBytes := cap(m.Retries.buffer); capacityBytes > 3*lifetime*retryRecordBytes {
		t.Fatalf("the buffer has %d bytes, expected at most %d", capacityBytes, 3*lifetime*retryRecordBytes)
	}
	m.Retries.ReleaseExpired(m.State.LastWrite)
	if sizeBytes := m.Retries.GetSizeBytes(); sizeBytes != lifetime*retryRecordBytes {
		t.Fatalf("%d bytes of records remain, expected %d", sizeBytes, lifetime*retryRecordBytes)
	}
}

func TestOneUnexpiredRecordKeepsNoLargeBuffer(t *testing.T) {
	const writeCount = 1000
	m := newTestMachine(t)
	for now := hlc.Timestamp(1); now < writeCount; now++ {
		m.expectWrite(meta.Write{Nonce: meta.Nonce(now), Expiration: writeCount}, now, Result{Timestamp: now})
	}
	last := meta.Write{Nonce: writeCount, Expiration: 2 * writeCount}
	m.expectWrite(last, writeCount, Result{Timestamp: writeCount})
	m.Retries.ReleaseExpired(writeCount)
	if capacityBytes := cap(m.Retries.buffer); capacityBytes > 16*retryRecordBytes {
		t.Errorf("the buffer has %d bytes, expected at most %d", capacityBytes, 16*retryRecordBytes)
	}
	last.IsRetry = true
	m.expectWrite(last, writeCount+1, Result{Timestamp: writeCount})
}

// A sender that breaks the protocol must not make the replicas with an index diverge from those without.
func TestResultDoesNotDependOnTheIndex(t *testing.T) {
	m, write := newTestMachine(t), meta.Write{Nonce: 1, Expiration: 100}
	m.Retries.retainIndex(100)
	m.expectWrite(write, 10, Result{Timestamp: 10})
	m.expectWrite(write, 20, Result{Timestamp: 20})
}

// BenchmarkRetryRecords writes to 8,000 ranges in turn, each of which keeps 60 records.
func BenchmarkRetryRecords(b *testing.B) {
	ranges := make([]RetryRecords, 8000)
	for now := hlc.Timestamp(1); b.Loop(); now++ {
		records, nonce := &ranges[int(now)*7919%len(ranges)], meta.Nonce(now)
		if _, isRepeat := records.findResult(nonce, now, false); !isRepeat {
			records.addRecord(retryRecord{nonce: nonce, expiration: now + hlc.Timestamp(60*len(ranges)), result: Result{Timestamp: now}})
		}
		records.releaseIfDue(now)
	}
}
