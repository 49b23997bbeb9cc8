package system

import (
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// Config holds the settings of a node's Agent and Member. Start from NewConfig.
type Config struct {
	NodeID meta.NodeID
	// Address, HTTPAddress and Zone replace those in the node's record when the process registers.
	Address, HTTPAddress, Zone string
	// StoreID is that of the data directory. If it is zero, it is not checked.
	StoreID StoreID
	// Versions is shared with the transport and the data directory.
	Versions *clusterversion.Tracker
	// RandomSeed seeds election jitter and the process's incarnation. It differs between processes.
	RandomSeed uint64

	// HeartbeatInterval is the period of a node's heartbeats.
	HeartbeatInterval time.Duration
	// LivenessTTL is how long one heartbeat extends an epoch. It is the same on all nodes.
	LivenessTTL time.Duration
	// ClockRateMargin is the part of LivenessTTL that a node does not rely on,
	// because its monotonic clock may be slower than the leader's.
	ClockRateMargin time.Duration
	// MaxClockOffset is the clock bound.
	MaxClockOffset time.Duration
	// ClockStepDelay is how long a step of the wall clock must last before the node reports it to the leader.
	ClockStepDelay time.Duration
	// MinRetention is the shortest retention period that any node may have.
	MinRetention time.Duration
	// RequestTimeout is how long an agent waits for a reply before it tries other members.
	RequestTimeout time.Duration
	// DeadNodeTimeout is how long a node is not live before its replicas are replaced. The leader's value applies.
	DeadNodeTimeout time.Duration
	// VoterTimeout is how long a node sends no heartbeat before its vote in the group moves to another node, and its votes in ranges to their standbys.
	VoterTimeout time.Duration
	// StablePeriod is how long a node must be live after either timeout before placement relies on it. DeadNodeTimeout bounds it.
	StablePeriod time.Duration

	// TickInterval is the period of the leader's Raft heartbeats and of its batches of node heartbeats.
	TickInterval time.Duration
	// ElectionTimeout is the shortest time without a message of the leader after which a voter campaigns, and of a majority after which the leader steps down.
	// Each further voter waits ElectionStagger longer, which avoids split votes.
	ElectionTimeout, ElectionStagger time.Duration
	// StallTimeout is how long a leader tolerates an unfinished sync, or counts an unresponsive member as working.
	StallTimeout time.Duration

	// PlanInterval is the shortest time between two runs of the placement planner.
	PlanInterval time.Duration
	// AssignmentRepeatInterval is the period at which unfinished assignments are sent again.
	AssignmentRepeatInterval time.Duration

	// CheckpointBytes is the least log growth after which the state is written and older segments are removed.
	CheckpointBytes int
	// RetainedEntryCount is the number of applied entries that every member keeps in memory, in case it has to lead.
	// The leader keeps all that a follower lacks, until its next checkpoint.
	RetainedEntryCount int
	// ChunkBytes is the size of one message or log record of a snapshot, and of one message of Raft entries.
	ChunkBytes int
}

// NewConfig returns the default settings.
func NewConfig(nodeID meta.NodeID) Config {
	return Config{
		NodeID:                   nodeID,
		Versions:                 clusterversion.NewVolatileTracker(),
		RandomSeed:               uint64(nodeID),
		HeartbeatInterval:        500 * time.Millisecond,
		LivenessTTL:              3 * time.Second,
		ClockRateMargin:          100 * time.Millisecond,
		MaxClockOffset:           500 * time.Millisecond,
		ClockStepDelay:           time.Minute,
		MinRetention:             settings.MinRetention,
		RequestTimeout:           600 * time.Millisecond,
		DeadNodeTimeout:          5 * time.Minute,
		VoterTimeout:             10 * time.Second,
		StablePeriod:             30 * time.Second,
		TickInterval:             100 * time.Millisecond,
		ElectionTimeout:          600 * time.Millisecond,
		ElectionStagger:          200 * time.Millisecond,
		StallTimeout:             time.Second,
		PlanInterval:             200 * time.Millisecond,
		AssignmentRepeatInterval: 2 * time.Second,
		CheckpointBytes:          8 << 20,
		RetainedEntryCount:       50,
		ChunkBytes:               768 << 10,
	}
}

// GetAwaitedPeriod returns how long one report makes an epoch awaited. It covers the loss of the next one.
func (c *Config) GetAwaitedPeriod() time.Duration { return 3 * c.HeartbeatInterval }

// GetTimeConfig returns the settings that package clustertime needs.
func (c *Config) GetTimeConfig() clustertime.Config {
	return clustertime.Config{LivenessTTL: c.LivenessTTL, MaxClockOffset: c.MaxClockOffset, StepDelay: c.ClockStepDelay}
}

// NewRandom mixes in the wall clock, so that two processes differ even if their seeds do not.
func (c *Config) NewRandom(source hlc.Source) *rand.Rand {
	return rand.New(rand.NewPCG(c.RandomSeed, uint64(source.ReadWall())))
}

// RequestTTL exceeds the time between two requests of a node that looks for the leader.
const RequestTTL = 30 * time.Second

// GetMaxRoundTrip returns the longest round trip to a majority with which the group keeps a leader.
// With a longer one, a heartbeat and its commit would not fit in LivenessTTL.
func (c *Config) GetMaxRoundTrip() time.Duration { return 2 * c.ElectionTimeout }
