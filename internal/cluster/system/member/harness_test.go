package member

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const testWallOrigin = hlc.Timestamp(1_800_000_000 * time.Second)

var (
	testRegions = []meta.Region{"us-east", "us-west", "eu-west"}
	// testOneWayDelays is indexed like testRegions.
	testOneWayDelays = [3][3]time.Duration{
		{0, 33 * time.Millisecond, 32 * time.Millisecond},
		{33 * time.Millisecond, 0, 73 * time.Millisecond},
		{32 * time.Millisecond, 73 * time.Millisecond, 0},
	}
)

// testCluster runs agents and members on one goroutine, in simulated time.
type testCluster struct {
	t         testing.TB
	random    *rand.Rand
	configure func(*system.Config)
	now       hlc.Instant
	events    *btree.BTreeG[testEvent]
	lastEvent uint64
	nodes     []*testNode // nodes[i].id is i+1
	checker   *checker    // nil in benchmarks
	// ranges is what the ranges themselves know. It is nil unless the stores execute assignments.
	ranges []meta.RangeInfo
	// interceptMessage, unless nil, reports whether it has taken a message off the network.
	interceptMessage func(from, to meta.NodeID, channel meta.Channel, payload []byte) bool

	lossFraction float64
	maxJitter    time.Duration
	isBlocked    func(from, to meta.NodeID) bool

	messageCounts, byteCounts [meta.ChannelCount]int
	largestMessageBytes       int
}

type testEvent struct {
	at       hlc.Instant
	sequence uint64
	run      func()
}

// testNode is a machine: it outlives its processes.
type testNode struct {
	cluster     *testCluster
	id          meta.NodeID
	identity    system.JoinRequest
	disk        testDisk
	clockOffset time.Duration
	syncDelay   time.Duration
	// Syncs do not complete before stalledUntil, and nothing runs before pausedUntil.
	stalledUntil, pausedUntil hlc.Instant
	process                   *testProcess // nil while the node is down
	// bytesPerSecond limits what the node receives, unless it is zero. Its link is busy until linkBusyUntil.
	bytesPerSecond int
	linkBusyUntil  hlc.Instant
	// markerState is that of the system log, or nil if the node keeps no boot marker.
	markerState *restartcheck.MarkerState
	// exitError is the fatal error of the last process.
	exitError error
}

type testDisk struct {
	systemLog           *memlog.Log
	storeCounter        meta.DiskCounter
	view                *system.View
	acknowledgedCounter meta.DiskCounter
	incarnations        []uint64
}

type testProcess struct {
	node                  *testNode
	clock                 *hlc.ClusterClock
	agent                 *agent.Agent
	member                *Member
	store                 *testStore
	storeLoop, systemLoop *testLoop
	backgroundTaskCount   int
	backgroundCPU         time.Duration
	// lastHeartbeat is the payload of the agent's last heartbeat, or nil. A relay gets its copy after the leader.
	lastHeartbeat       []byte
	lastHeartbeatTarget meta.NodeID
	// The agent's requests are dropped before agentBlockedUntil.
	agentBlockedUntil hlc.Instant
}

// testLoop implements eventloop.Executor.
type testLoop struct {
	process  *testProcess
	run      func() (hlc.Instant, error)
	deadline hlc.Instant
	// cpu and longestStep are in real time.
	cpu, longestStep time.Duration
}

// newTestCluster initializes a cluster, and starts its first node.
func newTestCluster(t testing.TB, seed uint64, nodeCount, rangeCount int, configure func(*system.Config)) *testCluster {
	t.Helper()
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), configure: configure, now: hlc.Instant(time.Hour), maxJitter: time.Millisecond}
	c.events = btree.NewG(8, func(a, b testEvent) bool {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.sequence, b.sequence)) < 0
	})
	c.checker = newChecker(c)
	request := system.InitRequest{ClusterID: "test", FirstMember: 1}
	for i := range nodeCount {
		request.Nodes = append(request.Nodes, c.addNode(c.newIdentity(testRegions[i%3], fmt.Sprintf("node-%d:7400", i+1))).identity)
	}
	for i := 1; i < rangeCount; i++ {
		request.SplitKeys = append(request.SplitKeys, fmt.Appendf(nil, "shipment/%010d", i*160))
	}
	first := c.nodes[0]
	Initialize(first.disk.systemLog, request, func(result system.JoinResult, err error) {
		testkit.RequireNoError(t, err)
		for _, node := range c.nodes {
			node.disk.view = result.View
		}
	})
	first.disk.systemLog.CompleteSync()
	first.startProcess()
	return c
}

// startTestCluster returns once all nodes are live and the group has its final membership.
func startTestCluster(t testing.TB, nodeCount, rangeCount int, configure func(*system.Config)) *testCluster {
	t.Helper()
	c := newTestCluster(t, 1, nodeCount, rangeCount, configure)
	c.startAll()
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) newIdentity(region meta.Region, address string) system.JoinRequest {
	identity := system.JoinRequest{Region: region, Address: address}
	copy(identity.StoreID[:], fmt.Sprintf("%016x", c.random.Uint64()))
	return identity
}

func (c *testCluster) addNode(identity system.JoinRequest) *testNode {
	node := &testNode{cluster: c, id: meta.NodeID(len(c.nodes) + 1), identity: identity, syncDelay: 2 * time.Millisecond}
	node.disk.systemLog = memlog.New()
	node.clockOffset = c.drawDuration(200*time.Millisecond) - 100*time.Millisecond
	c.nodes = append(c.nodes, node)
	return node
}

// joinNode starts a node on an empty disk.
func (c *testCluster) joinNode(region meta.Region, address string) *testNode {
	c.t.Helper()
	identity := c.newIdentity(region, address)
	result, err := callLeader(c, func(m *Member, done func(system.JoinResult, error)) { m.Join(identity, done) })
	testkit.RequireNoError(c.t, err)
	node := c.addNode(identity)
	requireEqual(c.t, "the joined node's ID", result.NodeID, node.id)
	node.disk.view = result.View
	node.startProcess()
	return node
}

func (c *testCluster) startAll() {
	for _, node := range c.nodes {
		if node.process == nil && node.exitError == nil {
			node.startProcess()
		}
	}
}

func (c *testCluster) getNode(nodeID meta.NodeID) *testNode { return c.nodes[nodeID-1] }

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func (c *testCluster) scheduleEvent(at hlc.Instant, run func()) {
	c.lastEvent++
	c.events.ReplaceOrInsert(testEvent{at: max(at, c.now), sequence: c.lastEvent, run: run})
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.now.Add(duration)
	for event, exists := c.events.Min(); exists && event.at <= end; event, exists = c.events.Min() {
		c.events.DeleteMin()
		c.now = event.at
		event.run()
	}
	c.now = end
}

// waitUntil returns the simulated time that passed.
func (c *testCluster) waitUntil(description string, timeout time.Duration, isMet func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !isMet() {
		if c.now.Sub(start) > timeout {
			c.t.Fatalf("not within %v: %s\n%s", timeout, description, c.describeNodes())
		}
		c.runFor(10 * time.Millisecond)
	}
	return c.now.Sub(start)
}

// waitUntilHealthy waits until every running node is live and the group's membership needs no change.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("all running nodes are live and the membership is settled", time.Minute, func() bool {
		l := c.findLeader()
		return l != nil && l.leader.IsMembershipSettled() && !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.process != nil && (!node.process.agent.IsLive() || node.process.agent.GetView().Version != l.state.ViewVersion)
		})
	})
}

// findLeader returns the replica of the running leader with the highest term, or nil.
func (c *testCluster) findLeader() (found *replica) {
	for _, node := range c.nodes {
		if r := node.getReplica(); r != nil && r.leader != nil && (found == nil || r.getAppliedTerm() > found.getAppliedTerm()) {
			found = r
		}
	}
	return found
}

func (c *testCluster) getLeaderNode() *testNode {
	c.t.Helper()
	c.waitUntil("the group has a leader", time.Minute, func() bool { return c.findLeader() != nil })
	return c.getNode(c.findLeader().config.NodeID)
}

func (c *testCluster) getState() *state.State { return c.getLeaderNode().getReplica().state }

// listNodes returns the nodes whose state on the leader satisfies isListed.
func (c *testCluster) listNodes(isListed func(*state.Node) bool) (nodes []*testNode) {
	for _, node := range c.getState().Nodes {
		if isListed(node) {
			nodes = append(nodes, c.getNode(node.ID))
		}
	}
	return nodes
}

func (c *testCluster) listVoters() []*testNode {
	return c.listNodes(func(node *state.Node) bool { return node.IsVoter() })
}

func (c *testCluster) listFollowers() []*testNode {
	leaderID := c.getLeaderNode().id
	return c.listNodes(func(node *state.Node) bool { return node.IsVoter() && node.ID != leaderID })
}

func (c *testCluster) listNonMembers() []*testNode {
	return c.listNodes(func(node *state.Node) bool { return node.MemberID == 0 })
}

// callLeader repeats a command until a leader has given its result.
func callLeader[T any](c *testCluster, call func(*Member, func(T, error))) (T, error) {
	c.t.Helper()
	for {
		var result T
		var err error
		isDone := false
		call(c.getLeaderNode().process.member, func(value T, failure error) { result, err, isDone = value, failure, true })
		c.waitUntil("the command completes", time.Minute, func() bool { return isDone })
		if !isNotLeader(err) {
			return result, err
		}
	}
}

func (c *testCluster) describeNodes() string {
	var text bytes.Buffer
	for _, node := range c.nodes[:min(len(c.nodes), 20)] {
		if fmt.Fprintf(&text, "node %d: exit error %v", node.id, node.exitError); node.process != nil {
			agent := node.process.agent
			fmt.Fprintf(&text, ", live %t, view %d, last heartbeat to node %d", agent.IsLive(), agent.GetView().Version, node.process.lastHeartbeatTarget)
		}
		if r := node.getReplica(); r != nil {
			fmt.Fprintf(&text, ", raft %+v, voters %x, checking disk %t", r.group.GetStatus(), r.voters, r.guard.IsChecking())
		}
		text.WriteByte('\n')
	}
	return text.String()
}

func (n *testNode) getReplica() *replica {
	if n.process == nil {
		return nil
	}
	return n.process.member.replica
}

func (n *testNode) ReadWall() hlc.Timestamp {
	return testWallOrigin.Add(n.cluster.now.Sub(0) + n.clockOffset)
}

func (n *testNode) ReadMonotonic() hlc.Instant { return n.cluster.now }

func (n *testNode) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	c := n.cluster
	if c.interceptMessage != nil && c.interceptMessage(n.id, to, channel, payload) {
		return
	}
	if to != n.id {
		c.messageCounts[channel]++
		c.byteCounts[channel] += len(payload)
		c.largestMessageBytes = max(c.largestMessageBytes, len(payload))
		if int(to) > len(c.nodes) || c.isBlocked != nil && c.isBlocked(n.id, to) || c.random.Float64() < c.lossFraction {
			return
		}
	}
	receiver := c.getNode(to)
	delay := testOneWayDelays[slices.Index(testRegions, n.identity.Region)][slices.Index(testRegions, receiver.identity.Region)]
	if receiver.bytesPerSecond > 0 && to != n.id {
		receiver.linkBusyUntil = max(receiver.linkBusyUntil, c.now).Add(time.Duration(len(payload)) * time.Second / time.Duration(receiver.bytesPerSecond))
		delay += receiver.linkBusyUntil.Sub(c.now)
	}
	c.scheduleEvent(c.now.Add(delay+c.drawDuration(c.maxJitter)), func() {
		switch p := receiver.process; {
		case p == nil:
		case channel == meta.ChannelSystemRequest || channel == meta.ChannelSystemDirectory:
			p.systemLoop.runTask(func() { p.member.HandleRequest(n.id, payload) })
		case channel == meta.ChannelSystemRaft || channel == meta.ChannelSystemCopy:
			p.systemLoop.runTask(func() { p.member.HandleMemberMessage(n.id, payload) })
		default:
			p.storeLoop.runTask(func() { p.agent.HandleReply(n.id, payload) })
		}
	})
}

func (n *testNode) startProcess() {
	c := n.cluster
	config := system.NewConfig(n.id)
	config.RandomSeed, config.Address = c.random.Uint64(), n.identity.Address
	config.StoreID = n.identity.StoreID
	config.VoterTimeout = config.DeadNodeTimeout // Most tests are about a voter that stays down.
	if c.configure != nil {
		c.configure(&config)
	}
	logger := slog.New(slog.DiscardHandler)
	p := &testProcess{node: n}
	p.store = &testStore{process: p, bootCounter: n.disk.storeCounter}
	p.clock = hlc.NewClusterClock(n, config.MaxClockOffset, 0)
	p.agent = agent.New(config, agent.Dependencies{Time: n, Clock: p.clock, Network: p, Logger: logger, View: n.disk.view, OnViewChange: n.saveView})
	p.agent.SetStore(p.store)
	p.storeLoop = &testLoop{process: p, run: func() (hlc.Instant, error) {
		p.agent.StartHeartbeat()
		return p.agent.Process()
	}}
	p.systemLoop = &testLoop{process: p}
	var err error
	p.member, err = Open(config, Dependencies{
		Time: n, Clock: p.clock, Log: n.disk.systemLog, Network: n, Executor: p.systemLoop, Logger: logger, GetView: p.agent.GetView,
		GetBootCounter: p.store.GetBootCounter, BootMarker: n.openBootMarker(),
		IsPortClosed: func(nodeID meta.NodeID) bool { return c.getNode(nodeID).process == nil },
	})
	testkit.RequireNoError(c.t, err)
	p.systemLoop.run = p.member.Process
	n.disk.systemLog.OnSync = func() { p.runAfterSync(func() { n.disk.systemLog.CompleteSync() }) }
	n.process, n.exitError = p, nil
	p.storeLoop.Post(func() {})
	p.systemLoop.Post(func() {})
}

func (n *testNode) saveView(view *system.View, mustPersist bool) {
	if mustPersist {
		n.disk.view = view
	}
}

// killProcess keeps a random prefix of the unsynced records.
func (n *testNode) killProcess() {
	n.process, n.pausedUntil = nil, 0
	n.disk.systemLog.Crash(n.cluster.random.IntN(n.disk.systemLog.GetUnsyncedCount() + 1))
}

func (n *testNode) copyDisk() testDisk {
	disk := n.disk
	disk.systemLog = disk.systemLog.Clone()
	disk.systemLog.Crash(0)
	return disk
}

func (n *testNode) getEpoch() meta.Epoch { return n.cluster.getState().GetNode(n.id).Liveness.Epoch }

// runOnStore runs task with the node's agent, on the store's thread.
func (n *testNode) runOnStore(task func(*agent.Agent)) {
	p := n.process
	p.storeLoop.runTask(func() { task(p.agent) })
}

func (p *testProcess) runAfterSync(complete func()) {
	n := p.node
	n.cluster.scheduleEvent(max(n.cluster.now, n.stalledUntil).Add(n.syncDelay), func() {
		if n.process == p {
			complete()
		}
	})
}

func (l *testLoop) Post(task func()) {
	l.process.node.cluster.scheduleEvent(0, func() { l.runTask(task) })
}

func (l *testLoop) Dispatch(task func()) { l.Post(task) }

func (l *testLoop) PostPriorityTask(task func()) { l.Post(task) }

func (l *testLoop) GetQueueDelay() time.Duration { return 0 }

func (l *testLoop) Go(task func()) {
	p := l.process
	c := p.node.cluster
	p.backgroundTaskCount++
	c.scheduleEvent(c.now.Add(c.drawDuration(5*time.Millisecond)), func() {
		if p.node.process == p {
			start := time.Now()
			task()
			p.backgroundCPU += time.Since(start)
		}
	})
}

func (l *testLoop) runTask(task func()) {
	node := l.process.node
	c := node.cluster
	if node.process != l.process {
		return
	}
	if c.now < node.pausedUntil {
		// The jitter makes timers race with the messages that were queued during the pause.
		c.scheduleEvent(node.pausedUntil.Add(c.drawDuration(time.Millisecond)), func() { l.runTask(task) })
		return
	}
	start := time.Now()
	task()
	next, err := l.run()
	elapsed := time.Since(start)
	l.cpu, l.longestStep = l.cpu+elapsed, max(l.longestStep, elapsed)
	if c.checker != nil {
		c.checker.checkProcess(l.process)
	}
	switch {
	case err != nil:
		node.killProcess()
		node.exitError = err
	case next <= c.now:
		c.t.Fatalf("node %d returned a deadline that has passed by %v", node.id, c.now.Sub(next))
	case next < l.deadline || l.deadline <= c.now:
		l.deadline = next
		c.scheduleEvent(next, func() {
			if l.deadline == next {
				l.runTask(func() {})
			}
		})
	}
}

// Send implements meta.Network for the agent.
func (p *testProcess) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	if channel == meta.ChannelSystemRequest {
		p.lastHeartbeat, p.lastHeartbeatTarget = payload, to
	}
	if p.node.cluster.now >= p.agentBlockedUntil {
		p.node.Send(to, channel, payload)
	}
}

// decodeLastHeartbeat returns the zero value before the agent's first heartbeat.
func (p *testProcess) decodeLastHeartbeat() state.HeartbeatCommand {
	if p.lastHeartbeat == nil {
		return state.HeartbeatCommand{}
	}
	decoded, err := protocol.DecodeRequest(p.lastHeartbeat)
	testkit.RequireNoError(p.node.cluster.t, err)
	return decoded.Heartbeat
}

// getAppliedTerm is the term of the leadership if the replica leads.
func (r *replica) getAppliedTerm() meta.Term { return meta.Term(r.state.AppliedTerm) }
