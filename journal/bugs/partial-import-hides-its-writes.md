# A failed `import`, `restore` or `revert` had an exit code that denies any effect

**Found by** an independent tester (a model). An import wrote its first row, was denied the second, and exited with 6. Only 5 allows an effect.

**Cause.** The exit code was that of the last error.

**Fix.** The three commands record whether any write has succeeded or has an unknown outcome, and then exit with 5. A restore counts each failed request for rows as unknown.

**Cost.** A script must read the message to tell the cause of such a failure.

**Tests.** `TestFailedImportExitsWithUnknownOutcomeOnlyAfterAWrite`, `TestResumedRestoreOfClearedKeysDoesNotSucceedWithoutRows`.
