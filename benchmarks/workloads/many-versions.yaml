# One key gains 100,000 versions in 20 s, and is read at three depths of its history.
writes_per_second: 5000
reads:
  - {name: get_newest, mode: bounded, popularity: &key {scope: span, span_keys: 1}}
  - {name: get_3_s, staleness: 3s, popularity: *key}
  - {name: get_20_s, staleness: 20s, popularity: *key}
  - {name: scan_across, operation: scan, key_count: 10, popularity: *key}
writes:
  - {popularity: *key}
