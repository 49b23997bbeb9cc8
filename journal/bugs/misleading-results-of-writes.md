# Three writes whose result misled the caller

Found by independent testers (models), the third by reading. Each has a cost only in the case described.

- **An increment with the `request_id` of a put, delete or commit returned 0.** The recorded result has no kind, and the value of those writes is zero.
  From cluster version 8 on, the record of a put, delete or commit has a flag, at which the replica refuses the increment. It costs up to a byte in the log and in the record.
  Older records have [another check](increment-trusts-old-record.md). Tests: `TestIncrementRefusesTheRequestIDOfAnotherWrite`, `TestIncrementRefusesTheRequestIDOfACollectedWrite`.
- **A put with `expires_at` in Unix seconds was acknowledged, and deleted the key.** Numbers that are plausible in a coarser unit are now refused. Test: `TestExpiryInACoarserUnitIsRefused`.
- **10,000 errors that quote binary keys exceeded gRPC's 4 MiB,** which would hide the results of a batch. Their messages now share 3 MiB. Test: `TestReplyWithTheMostErrorsFitsTheDefaultLimitOfGRPC`.
