# An abandoned commit delays the strong reads of other teams (open)

**Found by** a model, in the design of [access control](../access-control.md).

**How it shows.** A Go client prepares one part of a commit and sends no more. Strong reads of any key of that range wait for up to 2 s.

**Cause.** A range [serves no read above an undecided part](undecided-commit-stops-other-keys.md). The part is recovered after 500 ms, and its coordinator may ask for 1.5 s more, for a slow upload.

**A failed attempt.** Without that extra delay, the read took under 1.5 s. But a commit whose parts arrive about a second apart then failed its second attempt too, in `TestCommitWithLatePartsSucceedsAndDelaysNoFollowerRead`.
Such a commit cannot use a [later start](commit-with-slow-upload-never-succeeds.md) instead: that begins 5 s before the attempt's expiration, which the default timeout does not leave, and clients of 27f54bb7 lack it.
So ending the delay only when a strong read waits would let any reader of the range make those commits fail. The 500 ms would stay in any case.

**Test.** `TestKnownIssueAbandonedCommitDelaysAnotherTeam`.
