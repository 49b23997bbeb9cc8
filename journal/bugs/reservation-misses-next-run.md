# A reservation does not protect the next run in two cases (open)

**Found by** an independent tester (a model). Both break the promise that transactions do not starve. Neither loses data, and no fix was attempted.

**The next run reads other keys.** Case: `distant-queue-consumer-starves`. A function takes and deletes the first row of a queue in 150 ms, while two others consume it with plain scans and conditional deletes. It timed out after 30 s and 190 conflicts, in 3 of 3 runs.
The reservation covers the interval through the row that the failed run has read, which is gone. If the others use `Transact` too, their read intervals meet the reservation, and it commits in its fifth run.
A fix must reserve more than the commit has read, as the rest of the scan's interval, and so would also stop the queue's producers. `TestKnownIssueReservationOmitsTheNextRowOfAScan`.

**Equal priorities.** Case: `commits-with-equal-first-read-timestamps-starve`. Four callers of plain commits start with a bounded read, and so get the same `first_read_timestamp`. Their keys differ, and are in one range. 9 of 12 had not committed after 15 s.
The priority is also the identity of a reservation, so each commit removes the others'. `Transact` starts with a strong read, and was not affected.
A fix would also require that the keys overlap, in `createLock`, `recordProposal`, `recordDecision` and `extendReservation`. `TestKnownIssueEqualFirstReadTimestampsEndEachOthersReservations`.
