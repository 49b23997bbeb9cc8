package backupservice

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// selectEffectiveChanges omits each deleted interval whose keys the preceding ones have all deleted since their last put.
// It also cuts such keys from both ends of the other intervals. So repeated deletions of the same keys cost nothing,
// and the result has the same effect on any rows as changes, after each of its elements. It overwrites changes.
func selectEffectiveChanges(changes []meta.Change) []meta.Change {
	if !slices.ContainsFunc(changes, isDeletedInterval) {
		return changes
	}
	var bounds [][]byte
	for _, change := range changes {
		switch {
		case change.Kind == meta.ChangePut:
			bounds = append(bounds, change.Key, slices.Concat(change.Key, []byte{0}))
		case isDeletedInterval(change) && len(change.End) > 0:
			bounds = append(bounds, change.Key, change.End)
		case isDeletedInterval(change):
			bounds = append(bounds, change.Key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	findIndex := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(bounds, key, bytes.Compare)
		return index
	}
	// mayHaveRows[i] is 1 or 0, for the keys from bounds[i] up to boundsAndEnd[i+1].
	mayHaveRows, boundsAndEnd := bytes.Repeat([]byte{1}, len(bounds)), append(slices.Clip(bounds), nil)
	selected := changes[:0]
	for _, change := range changes {
		if change.Kind == meta.ChangePut {
			mayHaveRows[findIndex(change.Key)] = 1
		} else if isDeletedInterval(change) {
			startIndex, endIndex := findIndex(change.Key), len(bounds)
			if len(change.End) > 0 {
				endIndex = max(findIndex(change.End), startIndex)
			}
			covered := mayHaveRows[startIndex:endIndex]
			first := bytes.IndexByte(covered, 1)
			if first < 0 {
				continue
			}
			change.Key, change.End = bounds[startIndex+first], boundsAndEnd[startIndex+bytes.LastIndexByte(covered, 1)+1]
			clear(covered[first:])
		}
		selected = append(selected, change)
	}
	return selected
}

func isDeletedInterval(change meta.Change) bool { return change.Kind == meta.ChangeDeleteRange }

// cutChanges returns a key above start that the deleted intervals before it reach about maxBytes at, and the changes before that key.
// If all of them fit, the key is nil. It overwrites changes.
func cutChanges(changes []meta.Change, start []byte, maxBytes int) (_ []meta.Change, end []byte) {
	deletions := slices.DeleteFunc(slices.Clone(changes), func(change meta.Change) bool { return !isDeletedInterval(change) })
	slices.SortFunc(deletions, func(a, b meta.Change) int { return bytes.Compare(a.Key, b.Key) })
	for i := 0; i < len(deletions) && end == nil; i++ {
		if maxBytes <= 0 && bytes.Compare(deletions[i].Key, start) > 0 {
			end = deletions[i].Key
		}
		maxBytes -= deletions[i].GetSizeBytes()
	}
	if end == nil {
		return changes, nil
	}
	changes = slices.DeleteFunc(changes, func(change meta.Change) bool { return bytes.Compare(change.Key, end) >= 0 })
	for i := range changes {
		if isDeletedInterval(changes[i]) && changes[i].GetDeletedSpan().EndsAfter(end) {
			changes[i].End = end
		}
	}
	return changes, end
}
