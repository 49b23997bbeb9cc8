# The main job: point reads, multi-key reads and short scans, three seconds in the past.
reads:
  - {name: get, weight: 98}
  - {name: get_32, weight: 1, key_count: 32}
  - {name: scan_100, weight: 1, operation: scan, key_count: 100}
