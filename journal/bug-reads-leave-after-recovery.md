# Reads leave their region after a node recovers (open)

The audit found it ([51](independent-check.md)). In `TestKnownIssueReadsLeaveTheRegionAfterARecovery`, 16,504 of 20,021 reads are local in the second after a pause.

A client gives a node that was down a window of one read, which doubles every 100 ms at most. Reads beyond it go to another region.
The window protects the readers of a node that returns with cold caches, and the client cannot tell that node from one that was only paused.
