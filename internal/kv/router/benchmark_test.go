package router_test

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// BenchmarkLoneGet times one read at a time over loopback. Allocations are those of the client and the node together.
func BenchmarkLoneGet(b *testing.B) {
	cluster := fakecluster.Start(fakecluster.Config{Regions: fakecluster.ThreeRegions})
	defer cluster.Close()
	key := []byte("shipment/0000000042")
	cluster.Load(string(key), string(make([]byte, 256)))
	remote, err := cluster.Dial(3)
	if err != nil {
		b.Fatal(err)
	}
	defer remote.Close()
	results := make(chan error, 1)
	report := func(_ router.GetResult, err error) { results <- err }
	for name, get := range map[string]func(){
		"blocking": func() { report(remote.Get(context.Background(), key, stale)) },
		"async":    func() { remote.GetAsync(key, stale, report) },
		"gateway":  func() { report(cluster.GetNode(3).GetGateway().Get(context.Background(), key, stale)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if get(); <-results != nil {
					b.Fatal("a read failed")
				}
			}
		})
	}
}
