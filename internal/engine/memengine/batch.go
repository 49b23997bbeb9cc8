package memengine

import "bytes"

type mutationKind uint8

const (
	kindSet mutationKind = iota
	kindDelete
	kindDeleteRange // the entry's value is the upper bound
)

type mutation struct {
	kind  mutationKind
	entry *entry
}

type batch struct {
	engine    *Engine
	mutations []mutation
}

func (b *batch) Set(key, value []byte)           { b.addMutation(kindSet, key, value) }
func (b *batch) Delete(key []byte)               { b.addMutation(kindDelete, key, nil) }
func (b *batch) DeleteRange(lower, upper []byte) { b.addMutation(kindDeleteRange, lower, upper) }

func (b *batch) addMutation(kind mutationKind, key, value []byte) {
	b.mutations = append(b.mutations, mutation{kind, &entry{bytes.Clone(key), bytes.Clone(value)}})
}

func (b *batch) Commit() error {
	if len(b.mutations) == 0 {
		return nil
	}
	e := b.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	applyMutations(e.current, b.mutations)
	e.unflushed = append(e.unflushed, b.mutations)
	e.view, b.mutations = nil, nil
	return nil
}

func applyMutations(target *tree, mutations []mutation) {
	for _, m := range mutations {
		switch m.kind {
		case kindSet:
			target.ReplaceOrInsert(m.entry)
		case kindDelete:
			target.Delete(m.entry)
		case kindDeleteRange:
			var covered []*entry
			target.AscendRange(m.entry, &entry{key: m.entry.value}, func(found *entry) bool {
				covered = append(covered, found)
				return true
			})
			for _, found := range covered {
				target.Delete(found)
			}
		}
	}
}
