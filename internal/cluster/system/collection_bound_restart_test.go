package system

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestRestartGapResetsOnlyKnownCollectionBounds(t *testing.T) {
	s := newFuzzState(t)
	s.getNode(2).collection = nodeCollectionBound{9, true}
	applyCommands(t, s, restartGapCommand{})
	s = copyState(t, s)
	requireEqual(t, "the unknown bound", s.getNode(1).collection, nodeCollectionBound{})
	requireEqual(t, "the known bound", s.getNode(2).collection, nodeCollectionBound{hlc.MaxTimestamp, true})
}
