# Import and export

## Order of duplicate keys, without request IDs

Import needs tens of thousands of writes in flight to reach 200,000 rows a second across regions, and yet the last row of a key must win.

| Option | Verdict |
|---|---|
| One batch at a time | 10,000 rows per round trip is at most 150,000 rows/s at 66 ms. Not built |
| Workers by hash of the key | Keeps the order, but scatters a range's rows over all workers, and so over many log entries. Not built |
| Consecutive batches; one waits only for earlier batches that share a key | Chosen. It needs a map of the 64,000 keys in flight |

Request IDs would make retries safe, but replicas keep each for a minute: 12 million records, on three replicas, at 200,000 rows a second.
Without them, an attempt whose outcome is unknown could commit late, after a later row of its key. So each attempt has a `MaxTimestamp` 10 s ahead,
and the retry after an ambiguous attempt waits for that time and commits above it. It costs a pause only when a node fails: with a node killed during
an import of 2 M rows, the import took 16 s, and an export then had the same SHA-256 as the input.

## Checking before writing

A file is parsed twice, so that a bad line or a truncated export changes nothing. One core parses 680,000 rows/s of JSON Lines and 1.2 M of CSV
(`BenchmarkReader`), so the check is about a third of an import's time. The profile is nearly all in the JSON library. It is `jsontext` and not `encoding/json`,
which replaces invalid UTF-8 and unpaired surrogates silently.

Cells are stored as written. Parsing numbers or dates would mean guessing a locale, and the store gives values no meaning. For the same reason, tables that differ
in the spelling or order of their columns give different JSON objects.

## Export

Rows are in key order and carry no timestamps, so equal data gives an equal checksum, which checks a restore. The price is that only four pages per
partition can be read ahead, which leaves little parallelism if ranges are very large. With small ones it wrote 2.2 M rows a second.

The default timestamp comes from a strong scan, so a backup contains every acknowledged write whatever the clocks. The export then waits a second
for followers to close it. Followers served 67% of the range reads; a third of a region's own replicas are leaseholders.
