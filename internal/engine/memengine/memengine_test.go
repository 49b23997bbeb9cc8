package memengine

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/testkit"
)

func openIterator(t *testing.T, e *Engine) engine.Iterator {
	t.Helper()
	iterator, err := e.NewIterator(nil, []byte{0xff})
	testkit.RequireNoError(t, err)
	return iterator
}

func checkKeys(t *testing.T, iterator engine.Iterator, expected string) {
	t.Helper()
	actual := ""
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		actual += string(iterator.Key())
	}
	if actual != expected {
		t.Fatalf("keys are %q, expected %q", actual, expected)
	}
}

func TestCrashKeepsFlushedCommitsAndTheChosenPrefix(t *testing.T) {
	e := New()
	batch := e.NewBatch()
	for _, step := range []func() error{
		func() error { batch.Set([]byte("a"), nil); return batch.Commit() },
		e.Flush,
		func() error { batch.Set([]byte("b"), nil); batch.Set([]byte("c"), nil); return batch.Commit() },
		batch.Commit,
		func() error { batch.DeleteRange([]byte("a"), []byte("c")); return batch.Commit() },
	} {
		testkit.RequireNoError(t, step())
	}
	if count := e.GetUnflushedCount(); count != 2 {
		t.Fatalf("%d unflushed commits, expected 2", count)
	}
	for keepCount, expected := range []string{"a", "abc", "c", "c"} {
		clone := e.Clone()
		before := openIterator(t, clone)
		clone.Crash(keepCount)
		checkKeys(t, openIterator(t, clone), expected)
		clone.Crash(0)
		checkKeys(t, openIterator(t, clone), expected)
		checkKeys(t, before, "c")
	}
	checkKeys(t, openIterator(t, e), "c")
}
