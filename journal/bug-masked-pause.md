# A backward step of the wall clock masks a later pause

Open. Found by the simulation's seed 500004049, which replays only at 4afea1e. A node's wall clock stepped back by 2.5 h while it was cut off.
It was paused 3.6 s later for 4.8 s, and then measured staleness.

## The cause

`ClusterClock` renews its pair of wall and monotonic readings only at a sample or a forward jump. Without answers to heartbeats, the pair dates from before the step,
and the sum of the step and the pause is negative.

## A possible fix, not tried

Renew the pair after a backward step too, and compare the clocks whenever a heartbeat is sent. A step within the last heartbeat interval before the pause would still mask it.

## Test

`TestKnownIssueBackwardStepMasksALaterPause`, which is expected to fail.
