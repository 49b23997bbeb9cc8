package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

func (m *machine) killNode(ctx context.Context, faultEnd time.Duration) error {
	if err := errors.Join(m.getNode().StopProcess(ctx, syscall.SIGKILL), m.sleepUntil(ctx, faultEnd)); err != nil {
		return err
	}
	return m.startNode()
}

// replaceDisk starts the node on an empty directory.
func (m *machine) replaceDisk(ctx context.Context, faultEnd time.Duration) error {
	node := m.getNode()
	if err := node.StopProcess(ctx, syscall.SIGKILL); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(node.DataDirectory), m.sleepUntil(ctx, faultEnd)); err != nil {
		return err
	}
	return m.startNode()
}

// throttleNode lets the node run for a tenth of the time.
func (m *machine) throttleNode(ctx context.Context, faultEnd time.Duration) (err error) {
	const pauseDuration, runDuration = 90 * time.Millisecond, 10 * time.Millisecond
	for pid := m.getNode().PID; err == nil && time.Since(m.startAt) < faultEnd; {
		err = errors.Join(syscall.Kill(pid, syscall.SIGSTOP), retry.SleepFor(ctx, pauseDuration), syscall.Kill(pid, syscall.SIGCONT), retry.SleepFor(ctx, runDuration))
	}
	return err
}

// cutOffRegion drops this node's traffic to and from the nodes of the other regions. Clients still reach it.
func (m *machine) cutOffRegion(ctx context.Context, faultEnd time.Duration) error {
	var blockedNodes []int
	for index := range m.servers {
		if other := m.describeServer(index); other.Region != m.getNode().Region {
			nodeID, err := other.ReadMetric(ctx, "tidemark_node_id")
			if err != nil {
				return err
			}
			blockedNodes = append(blockedNodes, int(nodeID))
		}
	}
	if err := m.setFaults(ctx, map[string]any{"blocked_nodes": blockedNodes}); err != nil {
		return err
	}
	return errors.Join(m.sleepUntil(ctx, faultEnd), m.setFaults(context.WithoutCancel(ctx), map[string]any{}))
}

func (m *machine) setFaults(ctx context.Context, faults map[string]any) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	statusCode, reply, err := m.getNode().CallHTTP(ctx, http.MethodPost, "/v1/faults", body)
	if err == nil && statusCode != http.StatusOK {
		err = fmt.Errorf("POST /v1/faults: status %d: %s", statusCode, reply)
	}
	return err
}

// restartInTurn follows docs/upgrades.md: the node restarts with --tidemark once the previous server has restarted and is ready.
func (m *machine) restartInTurn(ctx context.Context, _ time.Duration) error {
	if m.serverIndex > 0 {
		if err := m.waitForRestart(ctx, m.describeServer(m.serverIndex-1)); err != nil {
			return err
		}
	}
	if err := m.getNode().StopProcess(ctx, syscall.SIGTERM); err != nil {
		return err
	}
	return m.startNode()
}

// waitForRestart returns once a process that has started during this phase is ready.
func (m *machine) waitForRestart(ctx context.Context, node *harness.Node) error {
	for {
		if startSeconds, err := node.ReadMetric(ctx, "process_start_time_seconds"); err == nil && startSeconds > float64(m.startAt.Unix()) {
			return node.WaitUntilReady(ctx)
		}
		if err := retry.SleepFor(ctx, 500*time.Millisecond); err != nil {
			return err
		}
	}
}

func (m *machine) finalizeUpgrade(ctx context.Context) error {
	if err := m.waitForRestart(ctx, m.describeServer(len(m.servers)-1)); err != nil {
		return err
	}
	_, err := m.runTidemark(ctx, nil, "upgrade", "finalize", "--host", m.describeServer(0).Address)
	return err
}
