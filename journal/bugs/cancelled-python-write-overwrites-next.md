# A cancelled Python write overwrites the key's next write

Found by an independent tester (a model). Cases: `cancelled-python-write-overwrites-next`, `nodejs-write-batch-stores-reused-buffers`.

**Symptom.** After `task.cancel()` without awaiting the task, or an `asyncio.timeout` in the same loop iteration as the put's own timeout, the next put of the key was acknowledged and then overwritten.
In Node.js, `writeBatch` stored the later contents of reused buffers for all but its first 1,000 writes, and took `isDelete: 1` for a put.

**Cause.** A Python write added its fence only when its task resumed, and only for one of the two exceptions. `writeBatch` encoded each write when it sent it.

**Fix.** The write's future adds the fence inside `cancel` and `set_exception`, for every kind of write. `writeBatch` validates and encodes all writes before its first `await`.

**Cost.** A Python write allocates a subclass of `Future` and a closure. A Node.js batch holds a copy of all its rows.

**Tests.** `test_cancelled_write_cannot_change_the_next` in Python, and "writeBatch copies all buffers before it returns" in Node.js.

**Rejected.** A table of running writes by key makes each of n concurrent increments scan the other n.
