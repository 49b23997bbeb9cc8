package faultsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// runLeaseholderFaults gives each fault its own load, whose report then has that fault's longest waits.
func runLeaseholderFaults(s *session) {
	for _, each := range []fault{faultKill, faultPause, faultRestartWithOldClock, faultDiskStall, faultBlockFollowers, faultBlockLink} {
		s.runUnderLoad(s.newLoad(mixedSpec), func() {
			holders := filterNodes(s.listHealthy(), func(node *process) bool { return s.readMetric(node, "tidemark_leases") > 0 })
			s.verifyFault(each, drawElement(s.random, holders))
		})
	}
}

// verifyFault requires progress during a tolerated fault, and after it.
func (s *session) verifyFault(tolerated fault, target *process) {
	s.logger.Printf("fault: %s", tolerated.name)
	tolerated.inject(s, target)
	s.verifyTolerance()
	s.healFaults()
}

func runSystemLeaderFaults(s *session) {
	for _, each := range []fault{faultKill, faultPause, faultDiskStall} {
		report := s.runUnderLoad(s.newLoad(workload.Spec{}), func() {
			leader := s.readSystemGroup().leader
			verifyEpochs := s.watchEpochs(subtractNodes(s.listHealthy(), leader))
			s.verifyFault(each, leader)
			verifyEpochs()
		})
		s.expectMeasurement(report.FailedReadCount == 0, "%d failed reads", report.FailedReadCount)
	}
}

func runSystemQuorumLoss(s *session) {
	const duration = 10 * time.Second
	s.runUnderLoad(s.newLoad(mixedSpec), func() {
		members := s.readSystemGroup().members
		s.killNodes(members[:len(members)/2+1]...)
		s.sleepFor(duration)
		s.healFaults()

		faultBlockSystemQuorum.inject(s, nil)
		s.sleepFor(duration)
		s.healFaults()
	})
}

// runOutdatedDirectory blocks the link between a system member and the system leader, which also holds the lease of
// a range that they share. Neither that member's directory nor its replica learns that the third replica then moves.
func runOutdatedDirectory(s *session) {
	s.runUnderLoad(s.newLoad(mixedSpec), func() {
		group := s.readSystemGroup()
		for _, listed := range s.readRanges() {
			followers := s.listOtherReplicas(listed.Replicas, group.leader)
			index := slices.IndexFunc(followers, func(node *process) bool { return slices.Contains(group.members, node) })
			if listed.Leaseholder != group.leader.GetNode().ID || index < 0 {
				continue
			}
			s.blockLink(followers[index], group.leader)
			s.startDecommission(subtractNodes(followers, followers[index])[0])()
			s.verifyTolerance()
			s.healFaults()
			return
		}
		s.requireNoError(errors.New("the system leader holds no lease of a range that has another system member as a follower"))
	})
}

// gatewayRequest is an HTTP request, and the answer that a cut-off node owes.
type gatewayRequest struct {
	name, method, path, body string
	// rowCount is zero if the request must be refused.
	rowCount int
}

// runCutOffRegion asks the cut-off nodes over HTTP, because injected partitions do not affect Go clients.
func runCutOffRegion(s *session) {
	const detectionTime, maxWait, scanRowCount = 5 * time.Second, time.Second, 1000
	lastKey := string(getSampleKey(s.config.Scale.KeyCount - 1))
	requests := []gatewayRequest{
		{name: "bounded read", path: "/v1/get?max_staleness=1m&key=" + string(getSampleKey(0)) + "&key=" + lastKey, rowCount: 2},
		{name: "bounded scan", path: fmt.Sprintf("/v1/scan?max_staleness=1m&prefix=shipment/&limit=%d", scanRowCount), rowCount: scanRowCount},
		{name: "3 s read", path: "/v1/get?staleness=3s&key=" + lastKey},
		{name: "strong read", path: "/v1/get?key=" + lastKey},
		{name: "strong scan", path: "/v1/scan?prefix=shipment/"},
		{name: "write", method: http.MethodPost, path: "/v1/put", body: `{"key": "cut-off", "value": "v"}`},
	}
	spec := mixedSpec
	spec.Writes = nil // Without deletes, the row counts are known.
	s.runUnderLoad(s.newLoad(spec), func() {
		nodes := s.listRegion(s.readSystemGroup().leader.GetNode().Region)
		s.isolateNodes(nodes...)
		s.sleepFor(detectionTime)
		for _, request := range requests {
			var longestWait time.Duration
			for _, node := range nodes {
				start := time.Now()
				s.expectNoError(request.checkAnswer(s.ctx, node))
				longestWait = max(longestWait, time.Since(start))
			}
			s.expectMeasurement(longestWait <= maxWait, "%s in the cut-off region: longest wait %s", request.name, longestWait.Round(time.Millisecond))
		}
		s.verifyTolerance()
		s.healFaults()
	})
}

func (r gatewayRequest) checkAnswer(ctx context.Context, node *process) error {
	body, callErr := node.CallHTTP(ctx, cmp.Or(r.method, http.MethodGet), r.path, []byte(r.body))
	var answer struct {
		Items []json.RawMessage
		Error struct{ Code meta.Code }
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return errors.Join(callErr, err)
	}
	isRefused := answer.Error.Code == meta.CodeUnavailable || answer.Error.Code == meta.CodeNotClosed
	if len(answer.Items) != r.rowCount || isRefused != (r.rowCount == 0) {
		return errors.Join(fmt.Errorf("%s through %s: %d rows, expected %d", r.name, formatNodes(node), len(answer.Items), r.rowCount), callErr)
	}
	return nil
}
