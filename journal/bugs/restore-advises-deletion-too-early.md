# `restore` advised a deletion before it had checked the backup

**Found by** an independent tester (a model). Case: `restore-advises-deletion-before-checking-backup`.
The operator cleared the prefix, as the error said, and only the repeat told them that the chain did not cover the timestamp.

**Cause.** The check for an empty interval came first, and its error was returned at once.

**Fix.** Before any error that advises a deletion, the command reads the manifests, checks the timestamp, and asks the nodes whether they find the backup.
Reading every part could delay the refusal by hours, so the error tells the operator to run `--dry-run` first. It also names `revert`.

**Cost.** The refusal takes as long as reading the manifests.

**Test.** `TestRestoreAdvisesNoDeletionBeforeItHasCheckedTheBackup`.
