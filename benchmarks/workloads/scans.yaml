# Scans of 10 to 100,000 rows.
reads_per_second: 500
reads:
  - {name: scan_000010, weight: 450, operation: scan, key_count: 10}
  - {name: scan_000100, weight: 450, operation: scan, key_count: 100}
  - {name: scan_001000, weight: 90, operation: scan, key_count: 1000}
  - {name: scan_010000, weight: 9, operation: scan, key_count: 10000}
  - {name: scan_100000, weight: 1, operation: scan, key_count: 100000}
