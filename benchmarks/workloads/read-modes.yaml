# Each way to choose a timestamp and a replica.
reads:
  - {name: exact_3_s}
  - {name: exact_50_ms, staleness: 50ms}
  - {name: exact_leaseholder, route: leaseholder}
  - {name: bounded_10_s, mode: bounded, staleness: 10s}
  - {name: bounded_scan, mode: bounded, staleness: 10s, operation: scan, key_count: 100, route: nearest_only}
  - {name: strong, mode: strong}
  - {name: strong_32, mode: strong, key_count: 32}
