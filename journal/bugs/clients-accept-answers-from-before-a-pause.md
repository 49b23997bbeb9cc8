# Python and Node.js accepted answers from before a pause that no clock shows

Found by an independent tester (a model), as an argument. Case: `sdk-accepts-answer-from-before-hidden-pause`.

**How it showed.** A node was suspended for 10 s with both its clocks, and resumed cut off. It answered 3 s reads with the value from before the pause.

**Cause.** These clients leave the measurement of a staleness to the node, which [cannot notice such a pause](resumed-clock.md#what-cannot-be-detected).

**Fix.** Each client keeps its own lower bound of the cluster time, from the topologies that it fetches anyway and its monotonic clock.
It refuses an answer that is over a second older than its staleness allows, and retries on another node.
The bound falls only after a step, or once a live node has kept a lower time beyond its expiration. So a cluster whose machines have all paused stays readable.

Sending the bound as `session_timestamp` was only argued. A resumed leaseholder would give the final `timestamp_refused` for it, and so would every node after a downtime that the cluster time has not counted.

**New clients and commands** have no time from before the pause, but a wall clock. If that is over a second ahead of the first node's, they treat the difference as a pause, until a node's liveness reaches 4 s beyond that node's time. Only a heartbeat from after the pause gives that. A topology now has this expiration.
Sending the wall clock as `min_timestamp` was only argued: a client whose clock is ahead would then never read.

**A regression and a gap of that fix**, both found by an independent tester (a model):

- `one-slow-wall-clock-stops-reads-of-new-clients`: the comparison used only the node's wall clock, so one slow wall clock delayed reads, and stopped them in a cut-off region. A pause stops the cluster time too, so the nearer of the two counted next. The smaller lead was rejected: it misses every pause while the cluster time is ahead of the wall clocks. A bounded read now subtracts the difference from its bound instead of waiting, if 4 s remain.
- `new-go-client-accepts-answer-from-before-hidden-pause`: a Go client compared its clock only with the node that answered `Dial`, and then took the first pong of any node. The lag of that pong behind the dialed node now counts as a pause too. Trusting the topology as the first sample was rejected, because its round trip includes the handshakes.
- The Go client and the commands read their wall clock before the request, so the wait for a connection hid as much of a pause. They now read it after the answer, as the other clients do.

**Cost.** One comparison per read with a staleness, and one more round trip for a command with one. After a pause of all machines that no clock shows, such reads wait for about 2 s. So do the first ones of a client whose wall clock is ahead, and in a cut-off region they fail unless their bound covers the difference.

**What remains.** Plain HTTP and gRPC, and a new client whose own wall clock is behind the nodes', as on the paused machine. [Two further gaps](hidden-pause-fools-export-and-new-commands.md) were closed later. Behind a load balancer, a client can also compare its clock with another node than the one that answers.
Confirming each read with a peer would end the reads of a cut-off region. `TestKnownIssuePauseThatNoClockShowsHidesWrites` shows the node's side.

**Tests.** `test_cluster_clock.py`, `cluster_clock.test.ts`, `TestClockThatIsAheadShortensNoPossiblePause`, `TestSlowWallClockOfANodeStopsNoBoundedReadOfANewClient`, `TestWaitOfDialHidesNoPause`, `TestClientRefusesAFirstPongFromBeforeAPause` and `TestNewClientNeedsAConfirmedTimeFromANodeThatIsBehindIt`.

**Why a client with a fast clock stays refused.** A cut-off node whose clocks are right, beside a client that is an hour fast, gives the same messages as one that was paused for an hour, beside a correct client.
`TestKnownIssueClientWithAFastClockGetsNoBoundedReadWithoutAMajority` and `TestNewClientNeedsAConfirmedTimeFromANodeThatIsBehindIt` send the same read in the same setup, and expect opposite results. Only the refusal is safe in both.
