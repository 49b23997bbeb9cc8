package nodelog

import (
	"maps"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

func TestExclusionRecordOfFormat2IsDecoded(t *testing.T) {
	record, err := DecodeRecord([]byte{4, 0, 0, 1, 3, 7})
	if err != nil || record.Kind != KindExclusions || !maps.Equal(record.Exclusions, restartcheck.Absences{3: 7}) || len(record.Uncovered) > 0 {
		t.Errorf("the record is %+v with error %v, expected the exclusion of node 3 in epoch 7 for all spans", record, err)
	}
}
