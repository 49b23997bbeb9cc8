package faultsuite

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/faults"
)

// fault is one kind of fault. healFaults undoes it.
type fault struct {
	name string
	// isTolerated means that every range keeps a connected majority that reaches the system group, so it must make progress.
	isTolerated bool
	// losesDisk means that the target's replicas must be rebuilt before another disk may be lost.
	losesDisk bool
	// needsSystemGroup means that inject asks the system group, so no other fault may precede it.
	needsSystemGroup bool
	inject           func(s *session, target *process)
}

var (
	faultKill  = fault{name: "kill", isTolerated: true, inject: func(s *session, target *process) { s.killNodes(target) }}
	faultPause = fault{name: "pause", isTolerated: true, inject: (*session).pauseNode}

	faultKillAll = fault{name: "kill all nodes", inject: func(s *session, _ *process) { s.killNodes(s.listMembers()...) }}

	faultRestartWithOldClock = fault{name: "restart with the clock set back", isTolerated: true, inject: func(s *session, target *process) {
		s.restartWithClockOffset(target, -drawElement(s.random, []time.Duration{2 * time.Second, 10 * time.Second, time.Hour}))
	}}
	faultClockStep = fault{name: "clock step", isTolerated: true, inject: func(s *session, target *process) {
		size := drawElement(s.random, []time.Duration{250 * time.Millisecond, time.Second, 5 * time.Second, time.Hour})
		offset := drawElement(s.random, []time.Duration{size, -size})
		for _, node := range drawElement(s.random, [][]*process{{target}, s.listRegion(target.GetNode().Region), s.listMembers()}) {
			s.injectFault(node, func(next *faults.Faults) { next.ClockOffset = faults.Duration(offset) })
		}
	}}

	faultIsolateNode   = fault{name: "partition a node", isTolerated: true, inject: func(s *session, target *process) { s.isolateNodes(target) }}
	faultIsolateRegion = fault{name: "partition a region", isTolerated: true, inject: func(s *session, target *process) {
		s.isolateNodes(s.listRegion(target.GetNode().Region)...)
	}}
	faultBlockLink = fault{name: "partition a link", isTolerated: true, inject: func(s *session, target *process) {
		s.blockLink(target, drawElement(s.random, subtractNodes(s.listMembers(), s.listRegion(target.GetNode().Region)...)))
	}}
	faultBlockOneWay = fault{name: "partition one way", isTolerated: true, inject: func(s *session, target *process) {
		others, isOutgoing := listIDs(s.listOtherNodes(target)), s.random.IntN(2) == 0
		s.impairNode(target, func(next *faults.Faults) {
			if isOutgoing {
				next.BlockedOutgoing = others
			} else {
				next.BlockedIncoming = others
			}
		})
	}}
	// The target still reaches the system group's leader, so its heartbeats succeed.
	faultBlockFollowers = fault{name: "partition a leaseholder from its followers", isTolerated: true, needsSystemGroup: true, inject: func(s *session, target *process) {
		leader := s.readSystemGroup().leader
		if target == leader {
			target = drawElement(s.random, subtractNodes(s.listMembers(), leader))
		}
		s.partlyConnected = []*process{target}
		s.blockTraffic([]*process{target}, s.listOtherNodes(target, leader))
	}}
	faultBlockSystemQuorum = fault{name: "partition the system group's quorum", needsSystemGroup: true, inject: func(s *session, _ *process) {
		members := s.readSystemGroup().members
		for _, member := range slices.DeleteFunc(slices.Clone(members), s.isRetired) {
			s.blockTraffic([]*process{member}, subtractNodes(members, member))
		}
	}}
	faultDropConnections = fault{name: "drop connections", isTolerated: true, inject: func(s *session, _ *process) {
		for range 10 {
			s.injectFault(drawElement(s.random, s.listMembers()), func(next *faults.Faults) { next.DropConnections = true })
			s.sleepFor(200 * time.Millisecond)
		}
	}}

	faultSlowNetwork = fault{name: "network delay", isTolerated: true, inject: func(s *session, target *process) {
		delay := drawElement(s.random, []time.Duration{150 * time.Millisecond, time.Second})
		s.impairNode(target, func(next *faults.Faults) { next.NetworkDelay = faults.Duration(delay) })
	}}
	faultPacketLoss = fault{name: "packet loss", isTolerated: true, inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.NetworkLossPercent = 5 })
	}}
	faultLowBandwidth = fault{name: "low bandwidth", isTolerated: true, inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.NetworkBytesPerSecond = 500_000 })
	}}

	faultSlowDisk = fault{name: "slow disk", isTolerated: true, inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.DiskOperationsPerSecond, next.DiskBytesPerSecond = 100, 4*mebibyte })
	}}
	faultDiskStall = fault{name: "disk stall", isTolerated: true, inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.DiskStall = true })
	}}
	faultDiskFull = fault{name: "full disk", isTolerated: true, inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.DiskFull = true })
	}}
	faultApplyDelay = fault{name: "delayed apply", inject: func(s *session, target *process) {
		s.impairNode(target, func(next *faults.Faults) { next.ApplyDelay = faults.Duration(5 * time.Second) })
	}}
	faultHoldWrite = fault{name: "held write", inject: func(s *session, _ *process) {
		s.holdWrite(append(getSampleKey(s.random.IntN(s.config.Scale.KeyCount)), 0), 5*time.Second)
	}}

	faultEmptyDisk = fault{name: "empty disk", losesDisk: true, inject: func(s *session, target *process) {
		s.eraseDisk(target)
		s.restartNode(target)
	}}
	faultOldDisk = fault{name: "old disk", losesDisk: true, inject: func(s *session, target *process) {
		restore := s.copyDisk(target)
		s.sleepFor(oldDiskAge)
		restore()
		s.restartNode(target)
	}}

	allFaults = []fault{
		faultKill, faultPause, faultKillAll, faultRestartWithOldClock, faultClockStep,
		faultIsolateNode, faultIsolateRegion, faultBlockLink, faultBlockOneWay, faultBlockFollowers, faultBlockSystemQuorum, faultDropConnections,
		faultSlowNetwork, faultPacketLoss, faultLowBandwidth, faultSlowDisk,
		faultDiskStall, faultDiskFull, faultApplyDelay, faultHoldWrite, faultEmptyDisk, faultOldDisk,
	}
)

const oldDiskAge = 3 * time.Second
