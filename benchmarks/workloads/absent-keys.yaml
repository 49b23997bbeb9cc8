# Reads of keys that never exist, beside reads of keys that do.
reads:
  - {name: get_present, popularity: {distribution: uniform}}
  - {name: get_absent, absent_fraction: 1, popularity: {distribution: uniform}}
