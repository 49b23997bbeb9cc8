# Deletes 5,000 adjacent keys again and again, and scans across them. Run bench load afterwards to restore them.
reads_per_second: 500
writes_per_second: 20
reads:
  - {name: scan_deleted, operation: scan, key_count: 1000, popularity: {scope: span, span_keys: 4000, distribution: uniform}}
  - {name: scan_live, operation: scan, key_count: 1000, popularity: {scope: span, span_start: 0.5, distribution: uniform}}
writes:
  - {operation: delete, key_count: 100, consecutive: true, popularity: {scope: span, span_keys: 5000, distribution: sequential}}
