# Multi-key reads of 1 to 1,000 keys, each drawn from the whole keyspace.
reads_per_second: 2000
reads:
  - {name: get_0001, weight: 40, key_count: 1}
  - {name: get_0010, weight: 40, key_count: 10}
  - {name: get_0100, weight: 18, key_count: 100}
  - {name: get_1000, weight: 2, key_count: 1000}
