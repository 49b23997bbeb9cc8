# With a rate, the Go client could not count, scan or delete an interval of many ranges

Found by an independent tester (a model). Case: `go-client-intervals-always-exceed-rate`.

**Symptom.** With `--rate 100` and 1,000 ranges, each call failed, and `DeleteRange` deleted only a part.

**Cause.** The data protocol has one request per range, and each cost one key.

**Fix.** Among the requests whose interval equals a range, as the node's store knows it, the node charges only those of the most requested range in each second.
One key thus pays for one pass over the ranges, as it does through a gateway. The parts at both ends of an interval, and the continuations within a range, still cost one key each.

**Rejected.** A flag for continuations would let a client bypass its rate. Waiting for the rate fails once the ranges exceed rate times timeout.

**Cost.** One lookup of a range for each interval of a limited identity. **Tests.** `TestIntervalOfManyRangesStaysWithinTheRate`, `TestOneKeyOfTheRatePaysForEachWholeRangeOnce`.
