package sample

import (
	"context"

	"github.com/tidemark-db/tidemark/client"
)

// NewPutRows returns a PutRowsFunc that stores each batch through a client.
func NewPutRows(cluster *client.Client) PutRowsFunc {
	return func(ctx context.Context, rows []Row) error {
		writes := make([]client.Write, len(rows))
		for i, row := range rows {
			// A repeated put of the same value is harmless, so the ranges need not remember request IDs.
			writes[i] = client.Write{Key: row.Key, Value: row.Value, WriteOptions: client.WriteOptions{SkipRequestID: true}}
		}
		results, err := cluster.WriteBatch(ctx, writes)
		for _, result := range results {
			if result.Err != nil {
				return result.Err
			}
		}
		return err
	}
}
