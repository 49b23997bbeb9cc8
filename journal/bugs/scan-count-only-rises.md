# Concurrent scans of one request raised a pool's count of scans for good

Found by an independent tester (a model), by reading. A restore's scans share one reservation. Each raised the count, and only the first to end lowered it,
so other callers' first pages stayed short. A reservation now counts once. Test: `TestConcurrentScansOfOneRequestLeaveNoCount`.
