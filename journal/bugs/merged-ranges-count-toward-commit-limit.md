# Ranges that had merged counted toward a commit's limit

**Found by** two independent testers (models). A gateway that had cached 200 ranges refused a commit of their keys with `invalid_argument` after they had merged into 22.
Cases: `commit-refused-for-merged-ranges`, `merged-ranges-count-toward-commit-limit`.

**Cause.** The limit of 128 counted cache entries. The refusal sent no request, so nothing corrected them.

**Fix.** Before that refusal, the commit reloads its ranges from a current directory. Without one it fails with `unavailable`.

**Cost.** A commit that is really too wide fetches at least one directory page.

**Test.** `TestCommitLimitCountsCurrentRanges`.
