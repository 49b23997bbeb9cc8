# The Go client's `GetMany` of a team's own keys was denied

Found by an independent tester (a model). Case: `get-many-within-own-prefixes-is-denied`.

**Symptom.** A strong or bounded get failed with `permission_denied` if keys of two prefixes shared a range, and a further key was in another range.

**Cause.** To choose the timestamp, the client sends each range a scan without rows, from its first key to its last. That interval includes the gap between the prefixes.

**Fix.** A node permits such a probe if its first and last key are within the prefixes. A bound in the gap stays denied, because it would allow a binary search for the range's hidden bound.
The client starts each probe at a requested key, because a masked bound after a split lies in the gap.

**Rejected.** A get of the first and the last key transfers their values twice. A probe of one key does not prove that the range still has the others.

**Cost.** One binary search per probe. **Tests.** `TestGetManySpansTheGapBetweenPrefixes`, `TestOnlyAProbeBetweenOwnKeysCrossesAGap`.
