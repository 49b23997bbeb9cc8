package record

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// schedule has the faults of a run, by stage. Any stage may be empty.
type schedule struct {
	opening, disaster *fault
	rounds, final     []fault
}

func selectFaults(config Config, random *rand.Rand) (s schedule, err error) {
	faults := listFaults()
	err = fmt.Errorf("no fault for %d nodes has a name that matches %q", config.NodeCount, config.FaultFilter)
	for _, index := range random.Perm(len(faults)) {
		f := faults[index]
		if !config.FaultFilter.MatchString(f.name) || config.NodeCount < f.minNodeCount {
			continue
		}
		switch err = nil; f.stage {
		case stageOpening:
			s.opening = &f
		case stageRounds:
			s.rounds = append(s.rounds, f)
		case stageFinal:
			s.final = append(s.final, f)
		case stageDisaster:
			s.disaster = &f
		}
	}
	return s, err
}

// runSchedule runs the stages after the opening. It leaves the disaster's nodes down, as the affected ones.
func (in *injection) runSchedule(s schedule) error {
	if err := in.runRounds(s.rounds, in.config.Duration); err != nil {
		return err
	}
	if err := in.runRounds(s.final, 0); err != nil || s.disaster == nil {
		return err
	}
	in.runHealthyPhase()
	in.isProbing.Store(false)
	in.nodes = s.disaster.chooseNodes(in)
	return s.disaster.inject(in)
}

// runRounds injects every fault once per round, in random order, with a healthy phase before each. It always completes the first round.
func (in *injection) runRounds(faults []fault, duration time.Duration) error {
	for round, deadline := 0, time.Now().Add(duration); len(faults) > 0; round++ {
		for _, index := range in.random.Perm(len(faults)) {
			in.runHealthyPhase()
			if in.ctx.Err() != nil || round > 0 && time.Now().After(deadline) {
				return in.ctx.Err()
			}
			if err := in.runFault(faults[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (in *injection) runHealthyPhase() {
	in.isProbing.Store(true)
	healthy := history.Phase{Name: "healthy", Expectation: history.Expectation{IsHealthy: true}, Start: in.getNow()}
	sleepFor(in.ctx, healthyDuration)
	healthy.End = in.getNow()
	in.addPhase(healthy)
}

func (in *injection) runFault(f fault) (err error) {
	if f.previous != nil {
		if err := in.runFault(*f.previous); err != nil {
			return err
		}
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("fault %q on the nodes at %v: %w", f.name, in.nodes, err)
		}
	}()
	in.isProbing.Store(f.keepsProbes)
	if in.nodes, err = waitForSelection(in.ctx, func() []history.NodeIndex { return f.chooseNodes(in) }); err != nil {
		return err
	}
	phase := history.Phase{Name: f.name, Expectation: f.expectation, AffectedNodes: in.nodes, DisturbedFrom: in.getNow()}
	if in.networkFault = (history.NetworkFault{}); f.inject != nil {
		if err := f.inject(in); err != nil {
			return err
		}
	}
	phase.Start, phase.NetworkFault = in.getNow(), in.networkFault
	if phase.NetworkFault != (history.NetworkFault{}) {
		in.probeReadiness(f.duration)
	}
	if f.run != nil {
		if err := f.run(in); err != nil {
			return err
		}
	}
	sleepFor(in.ctx, f.duration)
	phase.End = in.getNow()
	if err := in.narrowTo(in.listAllNodes()...).healNodes(); err != nil { // Unaffected nodes may have skewed clocks.
		return err
	}
	return in.recordRecovery(in.ctx, phase, in.verifyRecovered)
}
