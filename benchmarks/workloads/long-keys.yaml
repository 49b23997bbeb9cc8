# Keys of 1 KiB. Load them first, with bench load and this file.
keys: {prefix: manifest/, digits: 12, suffix_bytes: 1003}
reads:
  - {name: get, weight: 9}
  - {name: get_32, weight: 1, key_count: 32}
