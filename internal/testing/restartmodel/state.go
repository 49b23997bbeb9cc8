// Package restartmodel checks a model of one range's restart check and exclusion certificates; see journal/exclusion-certificates.md.
//
// It has Raft's terms, votes, logs and joint changes, and reboots on any earlier state of a disk. The system group is correct.
// A certificate is available to its subject at any time, so no result depends on the node that holds it.
package restartmodel

import "math/bits"

const maxNodeCount, maxLogLength = 5, 5

type nodeSet uint8

func newNodeSet(nodes ...int) (set nodeSet) {
	for _, node := range nodes {
		set |= 1 << node
	}
	return set
}

func (s nodeSet) hasNode(node int) bool { return s&(1<<node) != 0 }

func (s nodeSet) countNodes() int { return bits.OnesCount8(uint8(s)) }

// configuration is joint if outgoing is not empty.
type configuration struct{ incoming, outgoing nodeSet }

func (c configuration) getVoters() nodeSet { return c.incoming | c.outgoing }

func (c configuration) hasQuorum(nodes nodeSet) bool {
	hasMajority := func(voters nodeSet) bool { return voters == 0 || 2*(nodes&voters).countNodes() > voters.countNodes() }
	return hasMajority(c.incoming) && hasMajority(c.outgoing)
}

type entry struct {
	term uint8
	// isChange means that the entry moves the range to the scenario's next configuration, once it is applied.
	isChange bool
}

type raftLog struct {
	entries [maxLogLength]entry
	length  uint8
}

// position orders logs as Raft does. It is zero for the empty log, which stands for the entries of initialTerm that all nodes have.
type position uint8

const initialTerm = 1

func (l *raftLog) getTerm(index uint8) uint8 {
	if index == 0 {
		return initialTerm
	}
	return l.entries[index-1].term
}

func (l *raftLog) getPosition(index uint8) position {
	return position((l.getTerm(index)-initialTerm)*(maxLogLength+1) + index)
}

func (l *raftLog) getLastPosition() position { return l.getPosition(l.length) }

func (l *raftLog) getPrefix(length uint8) (prefix raftLog) {
	prefix.length = uint8(copy(prefix.entries[:], l.entries[:min(length, l.length)]))
	return prefix
}

func (l *raftLog) hasPrefix(prefix raftLog) bool { return l.getPrefix(prefix.length) == prefix }

// getVersion returns the index of the configuration that is in force once the log is applied through index.
func (l *raftLog) getVersion(index uint8) (version uint8) {
	for _, e := range l.entries[:index] {
		if e.isChange {
			version++
		}
	}
	return version
}

type disk struct {
	log           raftLog
	term, applied uint8
	hasVoted      bool
	// excluded are the nodes whose exclusion the disk records, and that have had no epoch since.
	excluded nodeSet
}

func (d *disk) buildReport() report {
	return report{
		term: d.term, last: d.log.getLastPosition(),
		appliedVersion: d.log.getVersion(d.applied), loggedVersion: d.log.getVersion(d.log.length),
	}
}

// report is absent if term is zero.
type report struct {
	term                          uint8
	last                          position
	appliedVersion, loggedVersion uint8
}

type checkPhase uint8

const (
	phaseEnded checkPhase = iota
	// phaseWaiting keeps the replica out of Raft.
	phaseWaiting
	// phasePassed restricts its votes and campaigns until it has applied what its verifiers have reported.
	phasePassed
)

type check struct {
	phase                               checkPhase
	term, appliedVersion, loggedVersion uint8
	// voters are those of every configuration that the check has known.
	voters nodeSet
	// hasPromotionCandidate is true once the check has had to ask a learner.
	hasPromotionCandidate bool
	// removalVersion has removed a voter, and no remaining one has reported it as applied. outdated have answered before it.
	removalVersion uint8
	outdated       nodeSet
	// ends has the reported log ends that were ahead of the replica's own.
	ends [maxNodeCount]position
	// ownEnds has those of the verifiers' own logs, without what they have relayed. Only scenarios with over three nodes use it.
	ownEnds [maxNodeCount]position
	// answered are the nodes that have reported, and provisional those of them that still lacked a report themselves.
	answered, provisional nodeSet
	// checking are those of them that had a check. Only scenarios with hasLearnerPass use it.
	checking nodeSet
	// certificates are those that the current process may use, by issuer.
	certificates [maxNodeCount]report
}

type role uint8

const (
	roleFollower role = iota
	roleCandidate
	roleLeader
)

type node struct {
	disk
	// snapshot is an earlier state of the disk, or zero.
	snapshot disk
	check    check
	role     role
	votes    nodeSet
	matches  [maxNodeCount]uint8
	// ignored are the nodes with which this process exchanges no Raft message.
	ignored nodeSet
	// certificates are those that name the node's next epoch, by issuer.
	certificates [maxNodeCount]report
}

// delayedAppend is absent if term is zero.
type delayedAppend struct {
	log                     raftLog
	term, applied, from, to uint8
	// isFromEarlierProcess means that the sender has rebooted since.
	isFromEarlierProcess bool
	// isRefused means that the receiver's current process would drop the message.
	isRefused bool
}

type budget struct{ campaigns, writes, snapshots, reboots, exclusions, epochs, delays uint8 }

// oracle has what no node may forget. Its keepers held that at the time, and have not lost it since.
type oracle struct {
	committed                  raftLog
	commitTerm, lastLeaderTerm uint8
	// leaderTerms has a bit for each term that has had a leader.
	leaderTerms             uint8
	logKeepers, termKeepers nodeSet
}

type violation uint8

const (
	violationNone violation = iota
	violationTwoLeaders
	violationLostEntry
)

func (v violation) String() string {
	return [...]string{"none", "two leaders in one term", "a committed entry is lost"}[v]
}

type state struct {
	nodes [maxNodeCount]node
	// absent are the nodes whose epoch has ended.
	absent    nodeSet
	delayed   delayedAppend
	budget    budget
	oracle    oracle
	violation violation
}
