# Deletes leave a full follower without a common snapshot

**Found by** an independent tester (a model), at 5fee413. It is open, and a regression from 697212c that came with [withholding puts](bug-full-disk-does-not-recover.md#the-full-follower).

**How it shows.** A follower is nearly full for longer than the retention. Some ranges get puts, and others only deletes. Bounded scans with the route `local` or `nearest_only` get `not_closed`.
Once the other nodes are lost, `export --max-staleness` fails with `history_collected`, and advises `--prefix`. `recover` works, and no answer was wrong.

**Cause.** A range with a withheld put stops closing timestamps there. The others apply their deletes, and collect history beyond that point.

**Failed attempt.** A full node limited every threshold to the lowest closed timestamp of its replicas. In the simulation it then did not collect a deleted row within three retention periods.
A common snapshot precedes the deletions, so it contains the rows whose space the follower needs in order to catch up. A disk that never recovers is worse, so the change was dropped.
Keeping the snapshot only while the deletions would free little space was not tried.

**Test:** `TestKnownIssueFullFollowerCollectsItsLastCommonSnapshot`, which also requires that the deleted row is collected.
