# One node without the mount failed a backup or restore

**Found by** an independent tester (a model).

**Cause.** A node returns `invalid_argument` both for a damaged backup and for a location that only it cannot use. The command took the first such answer as final.

**Fix.** It asks up to three live nodes, which for a backup are the range's replicas, and avoids those that refuse. Two refusals also prevail over an unreachable third node.

**Cost.** A damaged part is read three times. A missing mount goes unreported while another node does the work.

**Test.** `TestAnotherNodeTakesTheTaskOfOneWithoutTheMount`. It was not run with real mounts.
