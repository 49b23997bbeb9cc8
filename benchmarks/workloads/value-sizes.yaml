# Values of 16 bytes to 1 MiB. Each size has its own ten keys, under a prefix that leaves the shipments alone.
keys: {prefix: sized/}
reads_per_second: 400
writes_per_second: 40
reads:
  - {name: get_16_B, popularity: &tiny {scope: span, span_start: 0.0, span_keys: 10, distribution: uniform}}
  - {name: get_4_KiB, popularity: &small {scope: span, span_start: 0.25, span_keys: 10, distribution: uniform}}
  - {name: get_64_KiB, popularity: &medium {scope: span, span_start: 0.5, span_keys: 10, distribution: uniform}}
  - {name: get_1_MiB, popularity: &large {scope: span, span_start: 0.75, span_keys: 10, distribution: uniform}}
writes:
  - {name: put_16_B, value_bytes: 16, popularity: *tiny}
  - {name: put_4_KiB, value_bytes: 4096, popularity: *small}
  - {name: put_64_KiB, value_bytes: 65536, popularity: *medium}
  - {name: put_1_MiB, value_bytes: 1048576, popularity: *large}
