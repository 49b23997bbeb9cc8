# `split` and `transfer-lease` took effect, and exited with 2

**Found by** an independent tester (a model), at 4eacda4d. Case: `json-command-exits-2-after-taking-effect`.

**How it showed.** With `--json`, and a range bound that is not UTF-8, both commands changed the range and then reported invalid arguments. So did `revert` with such a skipped key.

**Cause.** The result was formatted after the change, and its error kept the code of a usage error. Only code 5 admits an effect.

**Fix.** A failure to print the range is `outcome_unknown`, as it already was for a write, and says that the command has taken effect. `revert` exits with 5 after any failure that follows a write.

**Cost.** None.

**Test.** `TestChangedRangeThatJSONCannotShowIsNoUsageError`.
