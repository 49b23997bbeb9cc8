package sample

import (
	"context"

	"github.com/tidemark-db/tidemark/client"
)

// NewPutRows returns a PutRowsFunc that stores each batch through a client.
func NewPutRows(cluster *client.Client) PutRowsFunc {
	return func(ctx context.Context, rows []Row) (failedRows []Row, err error) {
		writes := make([]client.Write, len(rows))
		for i, row := range rows {
			// A repeated put of the same value is harmless, so the ranges need not remember request IDs.
			writes[i] = client.Write{Key: row.Key, Value: row.Value, WriteOptions: client.WriteOptions{SkipRequestID: true}}
		}
		results, err := cluster.WriteBatch(ctx, writes)
		if err != nil {
			return rows, err
		}
		for i, result := range results {
			if result.Err != nil {
				failedRows, err = append(failedRows, rows[i]), result.Err
			}
		}
		return failedRows, err
	}
}
