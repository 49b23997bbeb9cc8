# Inserts beside a large key split off ranges without end

**Found by** an independent tester (a model), at 05ed0db. After one key with 40 MB of versions, 6,000 small rows with descending keys made about 700 ranges in a minute.

**Cause.** A split was at an existing key, so the gap after the large key stayed in its range. Each row inserted there let that range split again.

**Fix.** A left half with a single key ends at the end of that key's prefix, or at its immediate successor if the next key has that prefix. The same case now makes 3 or 4 ranges.

**Cost.** Two more seeks per measurement. A range boundary need not be an existing key, and can end with a zero byte.

**Tests.** `TestRangeOfOneLargeKeyEndsDirectlyAfterIt` and `TestLeftHalfWithOneKeyEndsDirectlyAfterIt`.
