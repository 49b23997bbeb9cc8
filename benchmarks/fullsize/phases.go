package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// warmUp precedes the measured period of each phase with requests. Faults and durations count from its end.
const warmUp = 5 * time.Second

// phase is a load, and perhaps a fault under it.
type phase struct {
	name string
	// readFactor and writeFactor multiply the rates of the main job. A phase with neither loads the rows.
	readFactor, writeFactor float64
	// workload is the content of a workload file, or empty for the default workload.
	workload string
	duration time.Duration
	// The servers that isAffected selects run injectFault at faultStart. It returns once it has ended the fault, at faultEnd.
	isAffected           func(serverIndex, serverCount int) bool
	injectFault          func(m *machine, ctx context.Context, faultEnd time.Duration) error
	faultStart, faultEnd time.Duration
	// coordinate is the coordinator's part, from faultStart on.
	coordinate func(*machine, context.Context) error
}

func isAnyServer(int, int) bool { return true }

var phases = []phase{
	{name: "load"},
	{name: "mix", readFactor: 1, writeFactor: 1, duration: 90 * time.Second},
	{name: "nearest-only", readFactor: 1, writeFactor: 1, duration: 20 * time.Second, workload: "reads: [{route: nearest_only}]"},
	{name: "burst", readFactor: 3, writeFactor: 3, duration: time.Minute},
	{
		name: "kill", readFactor: 1, writeFactor: 1, duration: 150 * time.Second, faultStart: 15 * time.Second, faultEnd: 75 * time.Second,
		isAffected: func(index, count int) bool { return index == count/2 }, injectFault: (*machine).killNode,
	},
	{
		name: "region", readFactor: 1, writeFactor: 1, duration: 180 * time.Second, faultStart: 15 * time.Second, faultEnd: 55 * time.Second,
		isAffected: func(index, count int) bool { return getRegion(index, count) == regions[2] }, injectFault: (*machine).cutOffRegion,
	},
	{name: "writes", readFactor: 1, writeFactor: 6, duration: 25 * time.Second},
	{
		name: "restart", readFactor: 1, writeFactor: 1, duration: 100 * time.Second, faultStart: 10 * time.Second, faultEnd: 13 * time.Second,
		isAffected: isAnyServer, injectFault: (*machine).killNode,
	},
	{
		name: "upgrade", readFactor: 1, writeFactor: 1, duration: 8 * time.Minute, faultStart: 10 * time.Second, faultEnd: 10 * time.Second,
		isAffected: isAnyServer, injectFault: (*machine).restartInTurn, coordinate: (*machine).finalizeUpgrade,
	},
}

func listPhaseNames() (names []string) {
	for _, p := range phases {
		names = append(names, p.name)
	}
	return names
}

// findPhase returns the phase of --phase. Its times are scaled, and count from --start-at.
func (s *settings) findPhase() (phase, error) {
	index := slices.IndexFunc(phases, func(p phase) bool { return slices.Equal(s.phaseNames, []string{p.name}) })
	if index < 0 {
		return phase{}, fmt.Errorf("--phase is %q, expected one of %q", s.phaseNames, listPhaseNames())
	}
	p := phases[index]
	for _, elapsed := range []*time.Duration{&p.duration, &p.faultStart, &p.faultEnd} {
		*elapsed = warmUp + time.Duration(float64(*elapsed)*s.timeFactor)
	}
	return p, nil
}

func (p *phase) isLoad() bool { return p.readFactor == 0 && p.writeFactor == 0 }

// runPhase does this machine's part of one phase.
func (m *machine) runPhase(ctx context.Context) error {
	p, err := m.findPhase()
	if err != nil {
		return err
	}
	if time.Until(m.startAt) < 0 {
		return fmt.Errorf("--start-at must be in the future, and this machine's time is %d", time.Now().Unix())
	}
	m.runName = cmp.Or(m.runName, p.name)
	switch {
	case m.serverIndex >= 0:
		return m.recordServer(ctx, p)
	case m.generatorIndex >= 0 && p.isLoad():
		return m.loadRows(ctx)
	case m.generatorIndex >= 0:
		return m.generateRequests(ctx, p)
	case p.isLoad():
		return nil
	}
	if p.coordinate != nil {
		if err = m.sleepUntil(ctx, p.faultStart); err == nil {
			err = p.coordinate(m, ctx)
		}
	}
	return errors.Join(err, m.sleepUntil(ctx, p.duration), m.fetchHistories(ctx))
}

func (m *machine) killNode(ctx context.Context, faultEnd time.Duration) error {
	if err := errors.Join(m.getNode().StopProcess(ctx, syscall.SIGKILL), m.sleepUntil(ctx, faultEnd)); err != nil {
		return err
	}
	return m.startNode()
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
