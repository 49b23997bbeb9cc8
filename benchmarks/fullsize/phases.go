package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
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

func isMiddleServer(serverIndex, serverCount int) bool { return serverIndex == serverCount/2 }

var phases = []phase{
	{name: "load"},
	{name: "mix", readFactor: 1, writeFactor: 1, duration: 90 * time.Second},
	{name: "nearest-only", readFactor: 1, writeFactor: 1, duration: 20 * time.Second, workload: "reads: [{route: nearest_only}]"},
	{name: "burst", readFactor: 3, writeFactor: 3, duration: time.Minute},
	{
		name: "kill", readFactor: 1, writeFactor: 1, duration: 150 * time.Second, faultStart: 15 * time.Second, faultEnd: 75 * time.Second,
		isAffected: isMiddleServer, injectFault: (*machine).killNode,
	},
	{
		name: "burst-kill", readFactor: 3, writeFactor: 3, duration: time.Minute, faultStart: 15 * time.Second, faultEnd: 35 * time.Second,
		isAffected: isMiddleServer, injectFault: (*machine).killNode,
	},
	{
		name: "slow", readFactor: 1, writeFactor: 1, duration: time.Minute, faultStart: 10 * time.Second, faultEnd: 40 * time.Second,
		isAffected: isMiddleServer, injectFault: (*machine).throttleNode,
	},
	{
		name: "outage", readFactor: 1, writeFactor: 1, duration: 4 * time.Minute, faultStart: 5 * time.Second, faultEnd: 185 * time.Second,
		isAffected: isMiddleServer, injectFault: (*machine).killNode,
	},
	{
		name: "replace", readFactor: 1, writeFactor: 1, duration: 150 * time.Second, faultStart: 5 * time.Second, faultEnd: 10 * time.Second,
		isAffected: isMiddleServer, injectFault: (*machine).replaceDisk,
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
