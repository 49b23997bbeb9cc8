# YCSB ran another workload with batches

**Found by** an independent tester (a model), with `batch.size=100`.

| How it showed | Cause in go-ycsb | Fix | Test |
|---|---|---|---|
| `load` inserted 1,600 records instead of 1,000 | It rounds each thread's count up to whole batches | The driver refuses a count that would be rounded | `TestCountsMustConsistOfWholeBatches` |
| `d` inserted records of one field | Batched inserts need `writeallfields` | Phase `d` sets it | `TestBatchedInsertsHaveAllFields` |
| Short runs overstate their rate | It starts its clock after the first operation | The driver creates each histogram beforehand, with a latency that it drops | `TestRateOfAShortRunIncludesItsFirstBatch` |
