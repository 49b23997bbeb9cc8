# The console said false things

**Found by** an independent tester (a model), in Chromium at 27f54bb7. These cases have no scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A healthy page during an unfinished restore | The cluster's warnings showed only beside unhealthy ranges | They are always a notice |
| "No majority" and the advice to run `recover`, on a cut-off node or during an election | A missing leader was taken for a lost majority | That is "No leader", which says that the node may be cut off. `recover` is named only if the leader counts nodes down in two regions |
| "Found 0" beside 102 unavailable ranges, with two disks stalled | The search judged only by liveness | A stalled disk counts as failed. If the search still finds none, it says so |
| A wrong clock hid full disks, and a healthy node's warning hid stalled ones | The first warning was quoted | The worst is |
| Of two cut-off regions, only the first was named | The answers of all sides were merged | Without a leader, the notice has the nodes that the page's own node cannot reach |
| "No key is busy" while the busy node was cut off | `missing_node_ids` was ignored | A note has their number |
| Nine lagging ranges looked like all 102 | A node reports only its worst | It also reports their number |
| Two long keys looked identical, and a pasted binary key "did not exist" | Keys were cut at 48 characters, and `base64:` was read as text | Keys are whole, and the form reads what the lists print |
| One failed link labelled its region "cut off" | Any blocked node did | Only one that blocks all other regions does |
| One panel stayed bright after a failed poll | It lacked a class | It has it |

**Cost.** None on the data path.

**Tests.** `server/console/notice_test.go`, in a browser. `TestListWithoutTheSystemGroupFindsUnavailableRangesAndGetsOutdated` had required the wrong advice, and now requires its absence.
