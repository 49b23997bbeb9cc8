# No key is hot, so no cache helps: for data that is many times the memory budget.
written_range_fraction: 1
reads:
  - {popularity: {distribution: uniform}}
