# A watch resumed late, ended, or retried without end

**Found by** independent testers (models).

| Case | Cause | Fix | Test |
|---|---|---|---|
| `watch-hangs-after-cluster-is-replaced` | The new cluster refuses the client's cluster ID with `unavailable`, which all three clients retried | `history_collected`, once another cluster has had a configured address for the client's timeout, and no node of the watch's own answers | `TestWatchEndsOnceAnotherClusterHasItsAddresses` |
| `resumed-watch-ends-at-gateway-restart` | Only a cursor ended the timeout of the start, and none comes while a range is unavailable | In all three clients a change ends it too, and so does any response to a watch from a cursor | `TestResumedWatchOutlastsAFailureBeforeItsNextCursor` |
| `watch-through-forwarded-port-resumes-late` | Go tried every other address, for 3 s each, before the one that had worked | It returns to that address after 3 s | `TestWatchReturnsToTheOnlyReachableNode` |

By reading, a gateway whose disk did not answer also kept sending keepalives while it waited for its own subscription to end. They now end first. That has no test.

**Cost.** If a whole cluster is down while another has one of a client's addresses, its consumer takes a new snapshot that it might not have needed.
