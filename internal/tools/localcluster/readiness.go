package localcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// The interval between polls grows with the node count and with the time that a poll takes,
	// so polling takes a bounded share of the machine, and of a node with many starting replicas.
	basePollInterval        = 50 * time.Millisecond
	pollIntervalPerNode     = 2 * time.Millisecond
	intervalToPollTimeRatio = 8
	maxPollInterval         = 2 * time.Second
	pollConcurrency         = 32
	statusTimeout           = 5 * time.Second
)

func findFirstExit(processes []*Process) error {
	for _, process := range processes {
		if err := process.checkExit(); err != nil {
			return err
		}
	}
	return nil
}

// waitUntil calls check until it returns true or an error, or until ctx ends.
func (c *Cluster) waitUntil(ctx context.Context, check func() (bool, error)) error {
	interval := basePollInterval + time.Duration(len(c.ListProcesses()))*pollIntervalPerNode
	for {
		startTime := time.Now()
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := retry.SleepFor(ctx, max(interval, min(intervalToPollTimeRatio*time.Since(startTime), maxPollInterval))); err != nil {
			return err
		}
	}
}

// WaitUntilServing waits until every running node is ready and every range has a leaseholder that accepts writes.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	if err := c.waitUntilServing(ctx, func(Progress) {}); err != nil {
		return err
	}
	return c.writeManifest()
}

func (c *Cluster) waitUntilServing(ctx context.Context, reportProgress func(Progress)) error {
	var lastErr error
	statuses := make(statusTable)
	err := c.waitUntil(ctx, func() (bool, error) {
		if err := c.checkFatalExits(); err != nil {
			return true, err
		}
		err := statuses.checkServing(ctx, slices.DeleteFunc(c.ListProcesses(), func(p *Process) bool { return !p.IsRunning() }))
		if reportProgress(statuses.getProgress()); ctx.Err() == nil {
			lastErr = err
		}
		return err == nil, nil
	})
	if err != nil && errors.Is(err, context.DeadlineExceeded) {
		return errors.Join(fmt.Errorf("wait until every range serves: %w", err), lastErr)
	}
	return err
}

// checkFatalExits tolerates exits that leave a majority, as of a decommissioned node, except in a new cluster.
func (c *Cluster) checkFatalExits() error {
	c.mutex.Lock()
	processes, isNew := c.processes, !c.layout.IsLoaded
	c.mutex.Unlock()
	exitCount := 0
	for _, process := range processes {
		if process.checkExit() != nil {
			exitCount++
		}
	}
	if isNew || 2*exitCount > len(processes) {
		return findFirstExit(processes)
	}
	return nil
}

// statusTable holds the last status of each running process. It is nil for one that did not answer.
type statusTable map[*Process]*tidemarkv1.GetNodeStatusResponse

// checkServing returns nil if the cluster serves, and otherwise one reason why it does not. A status is costly for
// a starting node, so it asks all nodes only once each of them has reported that it serves.
func (t statusTable) checkServing(ctx context.Context, processes []*Process) error {
	maps.DeleteFunc(t, func(process *Process, _ *tidemarkv1.GetNodeStatusResponse) bool {
		return !slices.Contains(processes, process)
	})
	starting := slices.DeleteFunc(slices.Clone(processes), t.isServing)
	rand.Shuffle(len(starting), func(i, j int) { starting[i], starting[j] = starting[j], starting[i] })
	for batch := range slices.Chunk(starting, pollConcurrency) {
		if err := t.pollProcesses(ctx, batch); err != nil {
			return err
		}
	}
	if err := t.pollProcesses(ctx, processes); err != nil {
		return err
	}
	switch progress := t.getProgress(); {
	case progress.TotalCount == 0:
		return errors.New("the system group has no leader")
	case progress.DoneCount < progress.TotalCount:
		return fmt.Errorf("%d of %d ranges accept writes", progress.DoneCount, progress.TotalCount)
	default:
		return nil
	}
}

func (t statusTable) isServing(process *Process) bool {
	status := t[process].GetStatus()
	return status.GetIsReady() && status.GetUnservedReplicaCount() == 0
}

// pollProcesses updates the statuses of processes, and returns nil if all of them serve.
func (t statusTable) pollProcesses(ctx context.Context, processes []*Process) error {
	responses := make([]*tidemarkv1.GetNodeStatusResponse, len(processes))
	var group errgroup.Group
	group.SetLimit(pollConcurrency)
	for i, process := range processes {
		group.Go(func() (err error) {
			responses[i], err = process.checkReady(ctx)
			if unservedCount := responses[i].GetStatus().GetUnservedReplicaCount(); err == nil && unservedCount > 0 {
				return fmt.Errorf("%d replicas of the node at %s have no live leaseholder", unservedCount, process.GetNode().Address)
			}
			return err
		})
	}
	err := group.Wait()
	for i, process := range processes {
		t[process] = responses[i]
	}
	return err
}

func (t statusTable) getProgress() Progress {
	progress := Progress{Stage: "Waiting for ranges to serve"}
	for _, response := range t {
		progress.DoneCount += int(response.GetStatus().GetWritableLeaseCount())
		progress.TotalCount = max(progress.TotalCount, int(response.GetSystem().GetRangeCount()))
	}
	return progress
}

// WaitUntilReady waits until the node has joined its cluster and serves requests.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	var lastErr error
	err := p.cluster.waitUntil(ctx, func() (bool, error) {
		_, lastErr = p.checkReady(ctx)
		return lastErr == nil, p.checkExit()
	})
	if err != nil {
		return errors.Join(err, lastErr)
	}
	return p.cluster.writeManifest()
}

// checkReady records the node's ID. It returns the status, if there is one, even with an error.
func (p *Process) checkReady(ctx context.Context) (*tidemarkv1.GetNodeStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// A new connection has no reconnection backoff to wait for.
	node, err := p.NewRPCClient()
	if err != nil {
		return nil, err
	}
	defer node.Close()
	response, err := node.GetNodeStatus(ctx, &tidemarkv1.GetNodeStatusRequest{})
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.node.ID = meta.NodeID(response.GetStatus().GetNode().GetId())
	if !response.GetStatus().GetIsReady() {
		return response, fmt.Errorf("the node at %s is not ready; warnings: %q", p.node.Address, response.GetStatus().GetWarnings())
	}
	return response, nil
}
