# Writes that were replicated twice

## Problem

On [30 machines](thirty-machines.md), one node spent over half of its writes on repeats. It slowed a bulk load to a sixth, and 18 of 30 loaders failed, without any fault.

## Reproduction

Three nodes of one thread each, on three cores, and eight processes of `bench load` with rows of 1,000 bytes. The nodes' `tidemark_write_duration_seconds_count` gives the writes that they acknowledged.
With 600,000 rows, on a busy machine, all eight loaders failed after 62 s.

The first guess was that the router repeats slow writes. It does not repeat these: the loader's writes have no request ID, and counters in the client showed mostly refusals, and few attempts without an answer.

## Causes

**The loader repeated a whole batch if one of its rows had failed.** An overloaded node admits a part of each batch of 131 rows, so a batch seldom succeeds as a whole. The loaders' workers collect at the slowest node,
which then spends its capacity on rows that it has. That fits the 30 machines, where that node led ten times the median's writes. `import` already repeated only the failed rows, and now the loader does.
It also continues after a timeout, as after a refusal, while other rows are stored.

500,000 rows, alternately, on nodes of 9720c0a7 and a busy machine:

| Loader | Acknowledged writes | Seconds |
|---|---|---|
| Before | 842,128; 704,046; 736,158 | 45; 61; 33 |
| Now | 504,169; 504,638; 515,486 | 34; 40; 37 |

The rest are probably writes that timed out with an unknown outcome. The 30 machines have not been run again.

**The router repeated the backlog of a paused node.** After 500 ms without input it dropped the attempts in flight, and searched for another leaseholder. If the node returned with its leases, it replicated each write twice.
The nonce made that harmless, but not cheap. The connection now keeps such an attempt. The call takes its reply, or waits for it again if its retry would go to the same node.

Joining the two attempts on the node was rejected without a measurement. It needs an index of all writes in progress on the store's thread, and the repeat would still cross the network.
A repeat on a new connection, and a step of a commit, are still sent again.

## Independent test

An independent tester (a model) ran 240 callers of the Go client for 100 s: increments with and without a request ID, conditional puts, and puts that were read back. One to three of three nodes were paused for 0.6 to 4 s at a time, during 221 lease transfers.
Of 2,430 detached attempts, 454 had their reply taken and 78 were waited for again, and 11 connections were replaced. None of 118,154 acknowledged writes applied twice or was overwritten, and no definite failure had taken effect. Gateways were not tried.
