// Package clustertime keeps the cluster time. It flows in one direction: from the Keeper on the system group's leader,
// in the answers to committed heartbeats, to the Follower and hlc.ClusterClock of each node.
//
// A read with a staleness D at the timestamp now-D includes every write that is older than D, for three reasons:
//
//   - Between two steps the time is continuous. A leader continues only its own clock, and only while that is trusted.
//   - Before a step, no leader grants an expiration for one liveness TTL. A reader that misses the step serves no timestamp
//     above its last expiration, and that has passed before the first write after the step.
//   - The time continues above every expiration ever granted, and so above every write. If elapsed time may have gone
//     uncounted, that expiration becomes the MinStalenessTimestamp, below which no read with a staleness is served.
//
// A new leader's clock differs from its predecessor's time by up to its hlc.Uncertainty. The continuous time, to which every
// hlc.Uncertainty refers, does not follow that jump: it approaches the leader's time at no more than the slew rate. Until they
// must have met, the answers carry the remaining difference, and each node adds it to the uncertainty of its sample.
//
// journal/cluster-time-steps.md has the alternatives and measurements.
package clustertime

import "time"

// Config holds the settings of a Keeper and a Follower.
type Config struct {
	// LivenessTTL is how long one heartbeat extends an epoch.
	LivenessTTL time.Duration
	// MaxClockOffset is the clock bound.
	MaxClockOffset time.Duration
	// StepDelay is how long most wall clocks must be beyond the clock bound before the time follows them.
	StepDelay time.Duration
}
