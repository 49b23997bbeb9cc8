# A copy of the first node ran alone

Found in the work on [old disks](../old-disks.md#a-copy-that-has-run-alone), and left open there because the fix breaks a released way to grow.
A first node without `--join` admitted other nodes. A restored copy of its directory from before that ran as a cluster of one under the node's usual command line.
It served old values, and its writes were later discarded.

## Cause

Only `--join` leads such a copy to its witnesses, and nothing required the flag.

## Fix

- A node without peers admits another only if its own `--join` leads to another process. Its own address does not count under any name, because the copy would answer itself.
- A member of a larger cluster does not start without `--join`, and `init` refuses such a node among several.
- On a node that has ever been alone, that flag must name another node. The only seed of a cluster that was initialized with several nodes may name itself:
  every copy of its directory knows the others. `identity` records that, and a directory of an earlier release counts as having been alone.
- The only survivor of a recovery had the same fault even with `--join`: the removed nodes counted as known ones, so its copy did not wait. Now only witnesses count.
  The start that `recover` itself causes does not wait.

## Cost

Growing from one node takes a restart of that node. The only survivor of a recovery waits for its `--join` addresses when it [restarts alone](sole-survivor-waits-after-restart.md).
A restore of the command line together with the disk remains undetectable.

## Tests

`server/join_addresses_test.go`. `TestCopyOfASoleNodeWaitsForItsJoinAddresses` now restores the copy under the command line with which the cluster grew.
Tests, `localcluster`, the audit and two of the tester's scripts grew a cluster in the former way. They now restart the first node with `--join` when the second starts.
