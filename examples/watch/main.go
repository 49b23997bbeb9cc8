// Command watch shows the number of shipments in each status, and the latest changes, as they commit.
//
// Start "tidemark demo", run "go run ./examples/watch", and change shipments with "tidemark put" or "tidemark bench".
// The program reads one snapshot and then only its changes. It shows whole transactions, so the counts are exact at the printed timestamp.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/client"
)

const (
	eventCount      = 10
	refreshInterval = 200 * time.Millisecond
	clearScreen     = "\x1b[H\x1b[2J"
)

var (
	host       = flag.String("host", "127.0.0.1:7400", "gRPC address of any node")
	frameCount = flag.Int("frames", 0, "number of refreshes before the program exits; 0 means no limit")
)

// dashboard holds the status of each shipment, which is the first word of its value.
type dashboard struct {
	statuses map[string]string
	counts   map[string]int
	events   []string
}

func main() {
	flag.Parse()
	if err := runExample(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context) error {
	db, err := client.Dial(ctx, client.Config{Addresses: []string{*host}})
	if err != nil {
		return err
	}
	defer db.Close()
	for {
		// Only a pause beyond the retention, or a recovery of the cluster, needs a new snapshot.
		if err := showShipments(ctx, db); !errors.Is(err, client.ErrHistoryCollected) {
			return err
		}
	}
}

func showShipments(ctx context.Context, db *client.Client) error {
	d := dashboard{statuses: map[string]string{}, counts: map[string]int{}}
	var printedAt time.Time
	for batch, err := range db.Watch(ctx, client.WatchRequest{Prefix: []byte("shipment/"), Snapshot: true, Transactions: true}) {
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			if event := d.applyChange(change); !batch.IsSnapshot {
				d.events = append(d.events[max(len(d.events)+1-eventCount, 0):], formatTime(change.Timestamp)+"  "+event)
			}
		}
		if batch.ResolvedTimestamp != 0 && time.Since(printedAt) >= refreshInterval {
			d.printFrame(batch.ResolvedTimestamp)
			if printedAt, *frameCount = time.Now(), *frameCount-1; *frameCount == 0 {
				break
			}
		}
	}
	return nil
}

// applyChange returns a description of the change.
func (d *dashboard) applyChange(change client.Change) string {
	key := string(change.Key)
	if change.Kind == client.ChangeDeleteRange {
		for other := range d.statuses {
			if other >= key && other < string(change.End) {
				d.removeShipment(other)
			}
		}
		return fmt.Sprintf("%q up to %q removed", key, change.End)
	}
	if d.removeShipment(key); change.Kind != client.ChangePut {
		return fmt.Sprintf("%q removed", key)
	}
	status, _, _ := strings.Cut(string(change.Value), " ")
	d.statuses[key] = strings.Clone(status)
	d.counts[status]++
	return fmt.Sprintf("%q is %.20q", key, status)
}

func (d *dashboard) removeShipment(key string) {
	if status, exists := d.statuses[key]; exists {
		delete(d.statuses, key)
		if d.counts[status]--; d.counts[status] == 0 {
			delete(d.counts, status)
		}
	}
}

func (d *dashboard) printFrame(timestamp client.Timestamp) {
	var frame strings.Builder
	fmt.Fprintf(&frame, "%s%d shipments at %s\n\n", clearScreen, len(d.statuses), formatTime(timestamp))
	for _, status := range slices.Sorted(maps.Keys(d.counts)) {
		fmt.Fprintf(&frame, "%10d  %.20q\n", d.counts[status], status)
	}
	fmt.Printf("%s\n%s\n", frame.String(), strings.Join(d.events, "\n"))
}

func formatTime(timestamp client.Timestamp) string { return timestamp.Time().Format("15:04:05.000") }
