# Further seeds, and the open finds of clocks and recovery

## Failed seeds

| Seed and commit | Cause | Change |
|---|---|---|
| 5201904612 at 802186f4, with `-pauses-and-restores` | **A system voter applied an overwritten entry.** Its old disk had entry 28 of term 3, and the leader counted its acknowledgement of entry 28 of term 4. A heartbeat commits without naming a term, and the replica detected only a log that was too short. Ranges share that check | A heartbeat that would advance the commit index deposes its sender, unless the log ends in the sender's term |
| 5202202293 at 802186f4, with `-pauses-and-restores` | **A range overwrote committed entries.** A replica on an old disk learned from a report that a voter had been replaced, and logged that voter's exclusion as covering it. After another restart it asked only a lagging voter, and won an election with it | No exclusion covers a replica until it has applied the newest descriptor that it knows |
| 5200300666 at 2d09ae0a, with `-pauses-and-restores` | **A staleness could miss a write.** Suspensions of 362, 489 and 299 ms each passed as below 500 ms, because every heartbeat restarted the comparison of the two clocks | The wall clock's lead is carried on, less 4% of the elapsed time |
| 7713500056 at 2d09ae0a | The second of two nodes was removed while the directory lacked its promotions. `recover` then found no lost node, and three ranges stayed without a majority | `recover` also acts if a range needs a removed voter |
| 5201300665 at beb4d30b | A regression from counting a threshold as closed, described below. That of an emptied range is ahead of every clock | It counts only after the range's first lease |
| 4101304519 at 4a63c05f | The simulation stopped a copy's requests for retirement for good. A server repeats them | They resume after `recover` |
| 5200400422 at 2d09ae0a | The oracle ignored a node's samples during a skew that a restart had ended | A restart or a step ends the skew in the oracle too |
| 5202100339 at 802186f4 | A transaction awaited a range whose third voter only the lost disk had applied. The simulation expected a majority there | It also takes the survivors' descriptors. Only the seed checked this |
| 9914475, on a branch | A restore drops the oracle's closed timestamps above the oldest copy, but a newer copy had collected by them | The retention counts from the highest timestamp ever closed. Only the seed checked this |
| 5202403768 at b7e487f8, with `-pauses-and-restores` | The simulation decommissioned the only node of a region that a recovery had promoted, which the cluster refuses | It no longer asks for that |
| 2905420617 at 985e6437 | The simulated log kept unsynced records through a crash without advancing its counter. The next process applied them, and a copy without them then matched the boot marker and asked no verifier. Each block of the real log has its own counter | Such a crash advances the simulated counter, and the real log's crash test requires the same |
| 5204002558 at d74aee47, with `-pauses-and-restores` | A restore committed a transaction that was prepared in the copies, and that the original cluster never committed. The oracle compared it with later versions that the restore drops | The oracle inserts such a commit below those versions. Only the seed checked this |
| 15500000920 at 8ab9c530, with `-disaster restore` | While a cluster grew, the third node got a copy, and the ranges' sole voter restarted after a failed sync. It waited for that node, which it might have promoted, and the copy is kept while a range has a sole voter. Only an operator ends that. The simulation ran `recover` only for a copy of the second node | It also runs `recover` if a sole voter waits for a copy, counts that, and requires that no write is dropped. The nodes and ranges that do not depend on the copy must be healthy before. See `TestRecoverEndsTheWaitOfARestartedSoleVoterForACopy`. The product is unchanged: without its guard, a write-off can [destroy a majority](bugs/old-disk-write-off-loses-majority.md) |

In seed 15500000920, a range also added and removed learners every 10 ms. The simulation's merge requests assigned it its neighbor's one voter, and each waiting write assigned three.
The planner colocates no range with a neighbor that needs repair.

Ignoring the heartbeat's commit index would have been safe too. But its sender would keep the lost acknowledgement, and never send those entries again.
The deposition can cost a needless election if a follower that holds only older terms gets a heartbeat before the append that has the same commit index.
A scripted scenario of a range did not reproduce that failure, so both fixes of old disks have unit tests.

One undetected pause of under 500 ms also added to the error of a slow sample. No seed showed that, but a unit test had a trusted clock 970 ms behind, and a writer's can lead by 500 ms.
The pause and the sample now share one bound of 500 ms. With both clocks at their limits, 10 ms for reading the clocks and the drift since each one's last sample can still exceed the documented second.

## The missed mutation

`TestReplacedLeaseholderResolvesNothing` set the clock back after the failover. An injected backward skew only stops the clock, which had already passed the node's expiration.
That refused the resolve without the lease check. The test now stops the clock before the pause.

## The open finds

| Find | Mechanism | Change |
|---|---|---|
| An expiration came from the wall clock | The handshake of a peer without the time supplies none | A new connection withdraws its writes until a sample arrives |
| Reads behind a delay of 2 s were too recent | A gateway fell back on a client's clock, which runs ahead by a slow round trip | It distrusts slow samples as its node does, and refuses. The Go client still runs ahead, or a slow link could read nothing |
| `recover` took a stopping node for stopped | Such nodes could still take leases as a last resort | A node closes its port only once it holds no lease and will acquire none. Asking the survivors for their open connections would have missed a partitioned majority |
| `recover` reported a collected timestamp | A snapshot brings its sender's threshold, and no closed timestamp | The threshold counts as closed, and the oracle requires that |
| `recover` returned before one survivor served | It counted voters | It waits until each range has had a leaseholder that takes writes |
| Go clients failed after a restore | No cached replica existed in the restored cluster, so none rejected the entry, whose version was higher | Sequence numbers start at the generation times 2^20, and a client drops the nodes that a new generation lacks |

Four scenarios in which some cached replica still existed did not reproduce the last find. With none, the client failed for the test's five minutes.

## The cost of a seed

A seed costs 0.17 to 0.21 s of CPU, and the profile is flat: allocation takes 22%, the oracle's checks of views 9%, and no function over 3.4% by itself. Nothing was changed.

| Option, on a busy machine | CPU time |
|---|---|
| Profile-guided optimization, for 100 seeds | 17.2, 17.2 and 19.4 s, against 18.1, 16.5 and 17.4 |
| Transparent huge pages with `GOGC=1000`, for 300 seeds | 60.5 and 56.1 s, against 63.2 and 59.9 |
| Six processes with one thread each, for 300 seeds | 57.2 and 55.4 s, against the same |
| `GOGC=100` and `GOGC=400` instead of 2000, for 40 seeds | 9.2 and 7.6 s, against 7.4 |
