# Two nodes with a silent destination failed a backup or restore

**Found by** an independent tester (a model). Case: `operator-backup-fails-beside-stalled-destination`, with `--restore` or `--one-range`.
An S3 endpoint never answered two of three nodes. The command gave up after six minutes, without having asked the third.

**Cause.** Such a call fails after three minutes, and the retries end after one. The avoidance of a failed node also ended before the next one had failed.

**Fix.** After a failure that has taken the whole retry period, the same attempt goes on to another node, up to three, as it does after a refusal. A node is avoided for three times as long as its failure took, and at least a minute.

**Cost.** If the endpoint is silent for all nodes, the command makes six such calls instead of two before it fails.

**Test.** `TestTaskReachesTheOnlyNodeWhoseDestinationAnswers`.
