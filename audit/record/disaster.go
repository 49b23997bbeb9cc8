package record

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// loseRegions kills the affected nodes for good, and exports the survivors' data before and after their restart.
func (in *injection) loseRegions() error {
	survivors, lostAt := in.selectOthers(), in.getNow()
	in.updateHistory(func(h *history.History) { h.Recovery = &history.Recovery{LostAt: lostAt} })
	export := func() error {
		in.exportKeys(in.ctx, chooseElement(in.random, survivors.nodes...), time.Duration(in.getNow()-lostAt)+followerStaleness)
		return nil
	}
	restart := func() error {
		return runSteps(chooseElement(in.random, survivors.killNodes, survivors.terminateNodes), survivors.startNodes)
	}
	delay := in.createDelay(0, 8*time.Second)
	if in.random.IntN(3) == 0 {
		return runSteps(in.killNodes, delay, export)
	}
	return runSteps(in.killNodes, delay, export, restart, delay, export)
}

// recoverCluster follows the runbook after loseRegions, and then runs the load with a few faults in a new history.
// It returns the former history, once it has ended.
func (in *injection) recoverCluster() ([]*history.History, error) {
	lost, gateway := in.narrowTo(in.nodes...), chooseElement(in.random, in.selectOthers().nodes...)
	phase := history.Phase{Name: "lose two regions", AffectedNodes: in.nodes, Start: in.history.Recovery.LostAt}
	if err := in.runRecover(gateway); err != nil {
		return nil, err
	}
	ended := []*history.History{in.startNextHistory()}
	if err := lost.forEachNode(in.verifyNodeRejected); err != nil {
		return ended, err
	}
	sleepFor(in.ctx, followerStaleness) // No stale read is then below the new history's initial state.
	if err := lost.healNodes(); err != nil {
		return ended, err
	}
	phase.End = in.getNow()
	if err := in.recordRecovery(in.ctx, phase, in.verifyRecovered); err != nil {
		return ended, err
	}
	faults := slices.DeleteFunc(listFaults(), func(f fault) bool { return f.name != "kill a node after a full restart" })
	return ended, in.runUnderLoad(func() error { return in.runRounds(faults, 0) })
}

// runRecover runs `tidemark recover`, and completes the history's Recovery.
func (in *injection) runRecover(gateway history.NodeIndex) error {
	regions := map[string]bool{}
	for _, index := range in.nodes {
		regions[in.cluster.Nodes[index].Region] = true
	}
	output, err := in.runCommand(in.ctx, gateway, "recover", "--confirm-stopped", "--json", "--lost-regions", strings.Join(slices.Sorted(maps.Keys(regions)), ","))
	if err != nil {
		return err
	}
	var report struct {
		CompleteThrough history.Timestamp `json:"complete_through,string"`
	}
	if err := json.Unmarshal(output, &report); err != nil {
		return fmt.Errorf("the output %q of recover: %w", output, err)
	}
	recovery := in.history.Recovery
	recovery.CompleteThrough = report.CompleteThrough
	return waitUntil(in.ctx, func() error {
		in.getKeys(selectHTTP(gateway), history.Read{Keys: in.keys, Route: history.RouteNearest, Mode: history.ModeTimestamp, Bound: report.CompleteThrough})
		snapshot := history.Read{Keys: in.keys, Route: history.RouteNearest, Mode: history.ModeStrong}
		result := in.endpoints[selectHTTP(gateway)].getKeys(&snapshot)
		snapshot.Call, snapshot.Items = result.Call, abbreviateValues(result.items)
		if snapshot.Code == history.CodeOK {
			recovery.Snapshot = snapshot
		}
		return convertToError(snapshot.Call, "a strong read after recover")
	})
}

// startNextHistory returns the current history, and starts one whose initial state is the snapshot of its Recovery.
func (r *recorder) startNextHistory() *history.History {
	ended := *r.finishHistory()
	r.updateHistory(func(h *history.History) {
		*h = history.History{Retention: h.Retention, Nodes: slices.Clone(h.Nodes), Boundaries: maps.Clone(h.Boundaries), TimeOfDayUntil: h.TimeOfDayUntil}
	})
	r.setInitialItems(ended.Recovery.Snapshot.Items)
	r.minTimestamp = ended.Recovery.Snapshot.Timestamp
	return &ended
}

// verifyNodeRejected requires that a lost node exits when it starts on its disk, which it then erases.
func (in *injection) verifyNodeRejected(_ history.NodeIndex, n *node) error {
	if err := runSteps(n.ensureRunning, func() error { return waitForExit(n.process, "its start after recover") }); err != nil {
		return err
	}
	n.process = nil
	n.Command = append(n.Command, "--join", in.cluster.Nodes[in.selectOthers().nodes[0]].Address)
	return os.RemoveAll(n.DataDirectory)
}
