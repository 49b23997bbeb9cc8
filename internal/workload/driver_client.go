package workload

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// clusterClock implements Driver.GetTimestamp with the Go client's estimate of the cluster's time.
type clusterClock struct {
	client *client.Client
}

func (c clusterClock) GetTimestamp(offset time.Duration) hlc.Timestamp {
	return c.client.ReadClock().Add(offset)
}

// clientDriver uses the Go client: its asynchronous form for single keys, and a goroutine otherwise.
type clientDriver struct {
	clusterClock
}

func (d clientDriver) StartRead(call *ReadCall) {
	options := client.ReadOptions{Route: call.Route}
	switch call.Mode {
	case meta.ReadExact:
		options.Timestamp = call.Bound
	case meta.ReadBounded:
		options.MinTimestamp = call.Bound
	case meta.ReadStrong:
	}
	if len(call.Keys) != 1 {
		go func(options client.ReadOptions) { call.Finish(d.readPages(call, options)) }(options)
		return
	}
	d.client.GetAsync(call.Keys[0], options, func(result client.GetResult, err error) {
		call.AddPage(result.ReadTimestamp, result.ServedBy)
		if result.IsFound {
			call.AddRow(result.Key, result.Value, result.Timestamp)
		}
		call.Finish(err)
	})
}

func (d clientDriver) readPages(call *ReadCall, options client.ReadOptions) error {
	scan := client.ScanRequest{Start: call.Span.Start, End: call.Span.End, Limit: call.getPageLimit()}
	for {
		var page client.ReadResult
		var err error
		if call.IsScan {
			page, err = d.client.ScanPage(context.Background(), scan, options)
		} else {
			page, err = d.client.GetMany(context.Background(), call.Keys, options)
		}
		if err != nil {
			return err
		}
		call.AddPage(page.ReadTimestamp, page.ServedBy...)
		for _, item := range page.Items {
			call.AddRow(item.Key, item.Value, item.Timestamp)
		}
		if !call.needsNextPage(page.Cursor) {
			return nil
		}
		scan = client.ScanRequest{Limit: call.getPageLimit(), Cursor: page.Cursor}
	}
}

func (d clientDriver) StartWrite(call *WriteCall) {
	if len(call.Writes) == 1 {
		d.client.WriteAsync(call.Writes[0], func(result client.WriteResult) {
			call.Results[0] = result
			call.Finish()
		})
		return
	}
	go func() {
		results, err := d.client.WriteBatch(context.Background(), call.Writes)
		call.FailAll(err)
		copy(call.Results, results)
		call.Finish()
	}()
}
