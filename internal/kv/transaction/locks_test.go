package transaction

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const lockKeyCount = 8

// lockMasks is the model of a lock. Bit i stands for the key whose only byte is i.
type lockMasks struct{ covered, exclusive uint }

func drawLockKey(t *rapid.T) (key []byte, mask uint) {
	index := rapid.ByteRange(0, lockKeyCount-1).Draw(t, "key")
	return []byte{index}, 1 << index
}

func drawLockSpan(t *rapid.T) (span meta.Span, mask uint) {
	start, startMask := drawLockKey(t)
	end := rapid.ByteRange(start[0]+1, lockKeyCount).Draw(t, "end")
	if span.Start = start; end < lockKeyCount {
		span.End = []byte{end}
	}
	return span, 1<<end - startMask
}

func drawAscendingWrites(t *rapid.T) (writes []meta.Mutation, mask uint) {
	mask = rapid.UintRange(1, 1<<lockKeyCount-1).Draw(t, "writtenMask")
	for index := range byte(lockKeyCount) {
		if mask&(1<<index) != 0 {
			writes = append(writes, meta.Mutation{Key: []byte{index}})
		}
	}
	return writes, mask
}

func drawLock(t *rapid.T) *Lock[lockMasks] {
	lock := &Lock[lockMasks]{Priority: hlc.Timestamp(rapid.IntRange(1, 4).Draw(t, "priority"))}
	if rapid.IntRange(0, 7).Draw(t, "kind") == 7 {
		span, mask := drawLockSpan(t)
		lock.Owner = lockMasks{mask, mask}
		lock.SetWrite(&meta.Write{Key: span.Start, EndKey: span.End, IsRangeDelete: true})
		return lock
	}
	var part meta.Transaction
	if rapid.IntRange(0, 3).Draw(t, "partKind") == 3 {
		part.Writes, lock.Owner.exclusive = drawAscendingWrites(t)
		part.AbsentSince, lock.Owner.covered = 1, lock.Owner.exclusive
		lock.SetPart(&part)
		return lock
	}
	for range rapid.IntRange(0, 2).Draw(t, "writeCount") {
		key, mask := drawLockKey(t)
		part.Writes, lock.Owner.exclusive = append(part.Writes, meta.Mutation{Key: key}), lock.Owner.exclusive|mask
	}
	lock.Owner.covered = lock.Owner.exclusive
	for range rapid.IntRange(0, 2).Draw(t, "readKeyCount") {
		key, mask := drawLockKey(t)
		part.ReadKeys, lock.Owner.covered = append(part.ReadKeys, key), lock.Owner.covered|mask
	}
	for range rapid.IntRange(0, 3).Draw(t, "readSpanCount") {
		span, mask := drawLockSpan(t)
		part.ReadSpans, lock.Owner.covered = append(part.ReadSpans, span), lock.Owner.covered|mask
	}
	lock.SetPart(&part)
	return lock
}

func TestLockTableMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table LockTable[lockMasks]
		var locks []*Lock[lockMasks]
		for range 30 {
			lock := drawLock(t)
			for _, priorityLimit := range []hlc.Timestamp{lock.Priority, hlc.MaxTimestamp} {
				conflicts := slices.Collect(table.VisitConflicts(lock, priorityLimit))
				for _, other := range locks {
					expected := other.Priority < priorityLimit && lock.Owner.exclusive&other.Owner.covered|lock.Owner.covered&other.Owner.exclusive != 0
					if slices.Contains(conflicts, other) != expected {
						t.Fatalf("the conflict of %+v with %+v is %t, expected %t", lock, other, !expected, expected)
					}
				}
			}
			writes, writtenMask := drawAscendingWrites(t)
			if expected := lock.Owner.covered&writtenMask != 0; lock.DependsOnWritesOf(&meta.Transaction{Writes: writes, AbsentSince: 1}) != expected {
				t.Fatalf("DependsOnWritesOf of %+v and %v is %t, expected %t", lock, writes, !expected, expected)
			}
			table.AddLock(lock)
			if locks = append(locks, lock); len(locks) > 4 {
				index := rapid.IntRange(0, 4).Draw(t, "removedIndex")
				table.RemoveLock(locks[index])
				locks = slices.Delete(locks, index, index+1)
			}
			key, mask := drawLockKey(t)
			expected := slices.ContainsFunc(locks, func(other *Lock[lockMasks]) bool { return other.Owner.covered&mask != 0 })
			if table.CoversWrite(&meta.Write{Key: key}) != expected {
				t.Fatalf("CoversWrite of key %v is %t, expected %t", key, !expected, expected)
			}
		}
		for _, lock := range locks {
			table.RemoveLock(lock)
		}
		isIndexed := slices.ContainsFunc(table.written[:], func(index keyIndex[lockMasks]) bool { return len(index) > 0 })
		if !table.IsEmpty() || isIndexed || len(table.shared)+len(table.unindexed) > 0 {
			t.Fatalf("the table is %+v after the removal of all locks, expected no entry", table)
		}
	})
}
