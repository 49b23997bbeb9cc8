package pebbleengine

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/keytree"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// level holds tables with disjoint bounds, in order.
type level struct {
	tables []table
	// ends has the end of each table.
	ends keytree.Tree
}

// table is the part of a file that an excise has left.
type table struct {
	// start is inclusive. end is too, unless a range deletion ends there.
	start, end     []byte
	isEndExclusive bool
	file           *tableFile
}

func (t *table) endsBefore(key []byte) bool {
	order := bytes.Compare(t.end, key)
	return order < 0 || order == 0 && t.isEndExclusive
}

// newLevel moves the bounds of tables into adjacent memory, so that a lookup misses the processor's cache less often.
func newLevel(tables []table) level {
	sizeBytes := 0
	for index := range tables {
		sizeBytes += len(tables[index].start) + len(tables[index].end)
	}
	buffer := make([]byte, 0, sizeBytes)
	for index := range tables {
		for _, bound := range [...]*[]byte{&tables[index].start, &tables[index].end} {
			buffer = append(buffer, *bound...)
			*bound = buffer[len(buffer)-len(*bound):]
		}
	}
	return level{tables, keytree.Build(len(tables), func(index int) []byte { return tables[index].end })}
}

// skipTo returns the tables that do not end before key.
func (l *level) skipTo(key []byte) []table {
	tables := l.tables[l.ends.FindKey(key, nil):]
	if len(tables) > 0 && tables[0].isEndExclusive && tables[0].endsBefore(key) {
		tables = tables[1:]
	}
	if len(tables) > 0 {
		prefetch.LoadObject(tables[0].file)
	}
	return tables
}

// packSublevels takes overlapping tables from the oldest to the newest. It returns few levels, from the newest to the oldest.
func packSublevels(tables []table) (levels []level) {
	var sublevels [][]table
	for _, t := range tables {
		findIndex := func(sublevel []table) int {
			return sort.Search(len(sublevel), func(index int) bool { return !sublevel[index].endsBefore(t.start) })
		}
		depth := len(sublevels)
		for ; depth > 0; depth-- {
			if rest := sublevels[depth-1][findIndex(sublevels[depth-1]):]; len(rest) > 0 && !t.endsBefore(rest[0].start) {
				break
			}
		}
		if depth == len(sublevels) {
			sublevels = append(sublevels, nil)
		}
		sublevels[depth] = slices.Insert(sublevels[depth], findIndex(sublevels[depth]), t)
	}
	for _, sublevel := range sublevels {
		levels = append(levels, newLevel(sublevel))
	}
	slices.Reverse(levels)
	return levels
}
