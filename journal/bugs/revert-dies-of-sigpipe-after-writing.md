# `revert | head` died in the middle of its writes

**Found by** an independent tester (a model). Case: `revert-dies-of-sigpipe-after-writing`.

**How it showed.** `revert` prints skipped keys while it writes. With a closed pipe it died of SIGPIPE after 975 of 99,980 keys, without a message. `import` died likewise when its terminal closed.

**Cause.** Only single writes ignored SIGPIPE and SIGHUP.

**Fix.** `import`, `restore` and `revert` do so once they write. They finish, and exit with 5 if their result cannot be printed.

**Cost.** Closing the terminal no longer stops them.

**Test.** `TestBulkWriteIntoAClosedPipeFinishesAndExitsWith5`.
