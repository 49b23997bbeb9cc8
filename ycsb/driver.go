package main

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"

	"github.com/pingcap/go-ycsb/pkg/util"

	"github.com/tidemark-db/tidemark/client"
)

// maxUpdateAttempts bounds the retries of an update that loses to concurrent updates of its record.
const maxUpdateAttempts = 1000

// record maps field names to values.
type record = map[string][]byte

// driver implements ycsb.DB. It stores a record as one value, under the key TABLE/KEY.
type driver struct {
	cluster     *client.Client
	codec       *util.RowCodec
	readOptions client.ReadOptions
	fieldCount  int
	// absentCount counts the reads of records that do not exist at the read's timestamp.
	absentCount atomic.Int64
	// firstErr is the first failure of an operation. go-ycsb itself only counts failures.
	firstErr atomic.Pointer[error]
}

func buildKey(table, key string) []byte { return []byte(table + "/" + key) }

func (d *driver) recordError(err error) error {
	if err != nil {
		d.firstErr.CompareAndSwap(nil, &err)
	}
	return err
}

func (d *driver) Close() error {
	d.cluster.Close()
	return nil
}

func (*driver) InitThread(ctx context.Context, _, _ int) context.Context { return ctx }
func (*driver) CleanupThread(context.Context)                            {}

func (d *driver) Read(ctx context.Context, table, key string, fields []string) (record, error) {
	result, err := d.cluster.Get(ctx, buildKey(table, key), d.readOptions)
	if err != nil {
		return nil, d.recordError(err)
	}
	if !result.IsFound {
		d.absentCount.Add(1)
		return nil, nil
	}
	row, err := d.codec.Decode(result.Value, fields)
	return row, d.recordError(err)
}

func (d *driver) Scan(ctx context.Context, table, startKey string, count int, fields []string) ([]record, error) {
	// '0' follows '/', so End is the first key after the table.
	request := client.ScanRequest{Start: buildKey(table, startKey), End: []byte(table + "0"), Limit: min(count, client.MaxScanLimit)}
	rows := make([]record, 0, request.Limit)
	for item, err := range d.cluster.Scan(ctx, request, d.readOptions) {
		if err != nil {
			return nil, d.recordError(err)
		}
		row, err := d.codec.Decode(item.Value, fields)
		if err != nil {
			return nil, d.recordError(err)
		}
		if rows = append(rows, row); len(rows) == count {
			break
		}
	}
	return rows, nil
}

func (d *driver) Insert(ctx context.Context, table, key string, values record) error {
	return d.recordError(d.putRecord(ctx, buildKey(table, key), values, client.WriteOptions{}))
}

// Update changes the given fields and keeps the others, even against concurrent updates.
func (d *driver) Update(ctx context.Context, table, key string, values record) error {
	if len(values) == d.fieldCount {
		return d.Insert(ctx, table, key, values)
	}
	err := client.ErrConditionFailed
	for attempt := 0; attempt < maxUpdateAttempts && errors.Is(err, client.ErrConditionFailed); attempt++ {
		err = d.mergeFields(ctx, buildKey(table, key), values)
	}
	return d.recordError(err)
}

func (d *driver) mergeFields(ctx context.Context, key []byte, values record) error {
	current, err := d.cluster.Get(ctx, key, client.ReadOptions{})
	if err != nil {
		return err
	}
	// An absent record is created: go-ycsb's Zipfian distribution includes one key beyond those that it loads.
	row := record{}
	if current.IsFound {
		if row, err = d.codec.Decode(current.Value, nil); err != nil {
			return err
		}
	}
	maps.Copy(row, values)
	return d.putRecord(ctx, key, row, client.WriteOptions{IfTimestamp: &current.Timestamp})
}

func (d *driver) putRecord(ctx context.Context, key []byte, row record, options client.WriteOptions) error {
	value, err := d.codec.Encode(nil, row)
	if err == nil {
		_, err = d.cluster.Put(ctx, key, value, options)
	}
	return err
}

func (d *driver) Delete(ctx context.Context, table, key string) error {
	_, err := d.cluster.Delete(ctx, buildKey(table, key), client.WriteOptions{})
	return d.recordError(err)
}
