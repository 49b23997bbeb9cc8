package workload

import (
	"bytes"
	"errors"
	"iter"
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

func TestSearchForForeignRowsContinuesAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ownKey, foreignKey := sample.Shipments.AppendKey(nil, 1), sample.Shipments.AppendKey(nil, 2)
		scan := func(request client.ScanRequest) iter.Seq2[client.Item, error] {
			return func(yield func(client.Item, error) bool) {
				if bytes.Compare(request.Start, ownKey) > 0 {
					yield(client.Item{Key: foreignKey, Value: []byte("delivered")}, nil)
				} else if yield(client.Item{Key: ownKey, Value: sample.AppendValue(nil, ownKey, sample.WriteID{}, 64)}, nil) {
					yield(client.Item{}, meta.NewError(meta.CodeNotClosed, "the replica lags"))
				}
			}
		}
		err := checkInterval(t.Context(), client.ScanRequest{Start: ownKey}, scan)
		if foreignRow, isFound := errors.AsType[*ForeignRowError](err); !isFound || !bytes.Equal(foreignRow.Key, foreignKey) {
			t.Errorf("the error is %v, expected one that names %q", err, foreignKey)
		}
	})
}
