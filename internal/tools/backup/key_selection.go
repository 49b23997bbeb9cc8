package backup

import (
	"bytes"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
)

// KeySelection is the keys of a restore: those with Prefix, or else those from Start up to End. The zero value is all keys.
type KeySelection struct{ Prefix, Start, End []byte }

func (k KeySelection) isInterval() bool { return len(k.Start) > 0 || len(k.End) > 0 }

func (k KeySelection) getSpan() meta.Span {
	if k.isInterval() {
		return meta.Span{Start: k.Start, End: k.End}
	}
	return meta.NewPrefixSpan(k.Prefix)
}

func (k KeySelection) String() string {
	switch {
	case !k.isInterval():
		return fmt.Sprintf("the interval of prefix %.64q", k.Prefix)
	case len(k.End) == 0:
		return fmt.Sprintf("the interval from %.64q on", k.Start)
	}
	return fmt.Sprintf("the interval from %.64q up to %.64q", k.Start, k.End)
}

// getCommonPrefix returns a prefix of all selected keys, which the restore's record excludes other restores from.
func (k KeySelection) getCommonPrefix() []byte {
	if !k.isInterval() {
		return k.Prefix
	}
	length := 0
	for length < min(len(k.Start), len(k.End)) && k.Start[length] == k.End[length] {
		length++
	}
	return k.Start[:length]
}

// markRecordID returns a nonzero ID that identifies k among the selections with its common prefix, because a record has no bounds.
// The ID of a prefix is odd, as in all earlier releases. That of an interval is even, and its upper half is a digest of the bounds.
func (k KeySelection) markRecordID(id uint64) uint64 {
	const lowerHalf = 1<<32 - 1
	if !k.isInterval() {
		return id | 1
	}
	return computeDigest(k.Start, k.End)&^lowerHalf | id&lowerHalf&^1 | 2
}

func (k KeySelection) matchesRecord(record backupstate.Restore) bool {
	return bytes.Equal(record.Prefix, k.getCommonPrefix()) && k.markRecordID(record.ID) == record.ID
}
