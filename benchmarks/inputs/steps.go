package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// loadConcurrency is enough without injected delay. The default overloads the compactions of a node with little memory.
const loadConcurrency = 16

// reconnectDelay lets the clients find restarted nodes.
const reconnectDelay = 3 * time.Second

func (s *session) getClient() *client.Client { return s.connections[s.interfaces[0]].GetClient() }

// loadKeys returns when reads at the benchmark's staleness see the keys.
func (s *session) loadKeys(ctx context.Context, keys sample.KeyShape, keyCount, valueBytes int) error {
	start := time.Now()
	load := sample.Load{Shape: keys, KeyCount: keyCount, ValueBytes: valueBytes, Concurrency: loadConcurrency}
	if err := load.Run(ctx, sample.NewPutRows(s.getClient())); err != nil {
		return err
	}
	log.Printf("loaded %d keys with prefix %s and values of %d bytes in %.1f s", keyCount, keys.Prefix, valueBytes, time.Since(start).Seconds())
	time.Sleep(staleness)
	return nil
}

// writeAll sends buildWrite(0) to buildWrite(writeCount - 1), and returns when reads at the benchmark's staleness see them.
func (s *session) writeAll(ctx context.Context, writeCount int, buildWrite func(index sample.KeyIndex) client.Write) error {
	const batchLength = 5000
	writes := make([]client.Write, writeCount)
	for i := range writes {
		writes[i] = buildWrite(sample.KeyIndex(i))
	}
	for batch := range slices.Chunk(writes, batchLength) {
		results, err := s.getClient().WriteBatch(ctx, batch)
		if err != nil {
			return err
		}
		for _, result := range results {
			if result.Err != nil {
				return result.Err
			}
		}
	}
	time.Sleep(staleness)
	return nil
}

// loadVersions adds versionCount versions to the first key.
func (s *session) loadVersions(ctx context.Context, keys sample.KeyShape) error {
	key := keys.AppendKey(nil, 0)
	write := client.Write{Key: key, Value: sample.AppendValue(nil, key, sample.WriteID{}, workload.DefaultValueBytes)}
	return s.writeAll(ctx, versionCount, func(sample.KeyIndex) client.Write { return write })
}

// loadDeletedKeys writes deletedKeyCount keys, and deletes them.
func (s *session) loadDeletedKeys(ctx context.Context, keys sample.KeyShape) error {
	if err := s.loadKeys(ctx, keys, deletedKeyCount, workload.DefaultValueBytes); err != nil {
		return err
	}
	return s.writeAll(ctx, deletedKeyCount, func(index sample.KeyIndex) client.Write {
		return client.Write{Key: keys.AppendKey(nil, index), IsDelete: true}
	})
}

// restartNodes empties all caches.
func (s *session) restartNodes(ctx context.Context) error {
	for _, process := range s.cluster.ListProcesses() {
		if err := errors.Join(process.Kill(), process.Restart()); err != nil {
			return err
		}
	}
	err := s.cluster.WaitUntilServing(ctx)
	time.Sleep(reconnectDelay)
	return err
}

// addNodes doubles the cluster, which moves half of the replicas by snapshot.
func (s *session) addNodes(ctx context.Context) error {
	for _, region := range s.connections[s.interfaces[0]].Regions {
		if _, err := s.cluster.AddNode(ctx, region.Name); err != nil {
			return err
		}
	}
	return nil
}

// measureCommands times whole processes of the command line, one at a time.
func (s *session) measureCommands(ctx context.Context) error {
	const runCount = 9
	commands := []struct {
		name      string
		arguments []string
	}{
		{"get 1", []string{"get", "shipment/0000000042", "--staleness=1s"}},
		{"put 1", []string{"put", "command/1", "delivered"}},
		{"scan 1000", []string{"scan", "shipment/", "--staleness=1s"}},
		{"scan 100000", []string{"scan", "shipment/", "--staleness=1s", "--limit=100000"}},
		{"scan 100000, JSON", []string{"scan", "shipment/", "--staleness=1s", "--limit=100000", "--json"}},
		{"strong scan 10", []string{"scan", "shipment/", "--limit=10"}},
	}
	for _, command := range commands {
		var milliseconds [runCount]float64
		for i := range milliseconds {
			elapsed, err := s.measureCommand(ctx, s.cluster.GetManifest().Nodes[i%nodeCount], command.arguments)
			if err != nil {
				return err
			}
			milliseconds[i] = 1000 * elapsed.Seconds()
		}
		slices.Sort(milliseconds[:])
		s.Table.AddCells(command.name, "command line", "-", "-", "-", formatNumber(milliseconds[runCount/2]), formatNumber(milliseconds[runCount-1]))
	}
	return nil
}

func (s *session) measureCommand(ctx context.Context, node localcluster.Node, arguments []string) (time.Duration, error) {
	start := time.Now()
	if err := exec.CommandContext(ctx, s.Executable, append(slices.Clone(arguments), "--host", node.Address)...).Run(); err != nil {
		return 0, fmt.Errorf("tidemark %v: %w", arguments, err)
	}
	return time.Since(start), nil
}
