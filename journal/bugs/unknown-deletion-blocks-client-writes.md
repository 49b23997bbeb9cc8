# After an unknown `delete_range`, Python and Node.js cannot write its interval

Found by an independent tester (a model). Cases: `puts-refused-after-unknown-delete-range`, `sdk-refuses-writes-after-unknown-deletion`, `sdk-delete-range-fails-after-unknown-batch`.

**Symptom.** After a gateway died during a deletion with a timeout of 10 min, the client's puts of the interval failed with `timestamp_refused` for 10 min.
After 1,000 writes with an unknown outcome, a deletion of their prefix failed with `unavailable` in a healthy cluster.

**Cause.** The deletion's `max_timestamp` was its whole timeout ahead, and later writes sent it as `min_timestamp` even if that was past their deadline. Unknown writes were cancelled one after another.

**Fix.** A deletion's `max_timestamp` is 5 s ahead. After a definite `timestamp_refused` it is sent again, with twice that lifetime.
A write that must commit above a fence waits for it in the client, or gets `unavailable` without being sent. Up to 1,000 unknown writes are cancelled at a time.

**Cost.** A deletion across ranges that needs over 5 s ends as `outcome_unknown` even with a longer timeout. Its repeat has the whole timeout. A fenced write needs one more read.

**Tests.** `tests/test_unknown_writes.py` and `test/writes.test.ts` in `clients`.

**Rejected.** Repeating a partial deletion within the call could delete a key twice.
