package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

func (r *clusterRun) measureReplacement(ctx context.Context) error {
	const readRate = 20_000
	// The reads of the node's own region are remote until it has their range.
	regions := fmt.Sprintf("--region=%s,%s", r.getNode(0).Region, r.getNode(1).Region)
	before, err := r.runLoad(ctx, zipfGets, readRate, nil, regions)
	if err != nil {
		return err
	}
	during, duration, err := r.runLoadDuring(ctx, readRate, (*clusterRun).replaceLastNode, regions)
	if err != nil {
		return err
	}
	_, idleErr := harness.WaitForIdleDisks(ctx, r.demo.Manifest.Nodes, 3*time.Second)
	writtenBytes, err := r.getLastNode().ReadIOCounter("write_bytes")
	nodeBytes := r.getDataBytes() * 3 / float64(len(r.demo.Manifest.Nodes))
	r.addResult("Replacing a node; bytes written per byte", "280 MB/s", "%.0f MB/s in %.1f s; %.1f",
		nodeBytes/1e6/duration.Seconds(), duration.Seconds(), writtenBytes/nodeBytes)
	r.addResult("20,000 Zipf gets a second in the other regions, alone and beside that", "2 times", "%s, and %s", formatLatency(before), formatLatency(during))
	return errors.Join(idleErr, err)
}

// replaceLastNode restarts a node on an empty directory, and returns once its former identity has no replica.
func (r *clusterRun) replaceLastNode(ctx context.Context) error {
	node := r.getLastNode()
	if err := errors.Join(node.StopProcess(ctx, syscall.SIGKILL), os.RemoveAll(node.DataDirectory), node.StartProcess(), node.WaitUntilReady(ctx)); err != nil {
		return err
	}
	_, err := r.runCommand(ctx, "decommission", fmt.Sprint(node.ID))
	node.ID++ // The last node has the highest ID.
	return err
}
