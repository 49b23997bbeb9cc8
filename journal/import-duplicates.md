# Duplicate keys in an import

## Problem

Three rows with one key printed "Imported 3 rows" and stored one. The usual cause is a table whose key has two columns, and a second
`--key-column` silently replaced the first. "The last row remains" was documented, but the user has lost rows and been told otherwise.

## Finding duplicates

| Option | Verdict |
|---|---|
| A set of keys in memory | Not built: unbounded, and the design scale has 40 M keys |
| Conditional writes | Not built: cannot tell a duplicate from a key that existed before, and finds it after the damage |
| A set on disk, probed while writing | Not built: a random read per row, and the rows before the duplicate are already written |
| **An external merge sort of (key, line) in the check pass** | Chosen. It is exact, and also yields the lines that `--keep-last` must leave out |

Those lines go through a second sorter, and the write pass merges them with the input. Each key is then written once, so the order of
concurrent batches no longer matters, and the code that made a batch wait for its predecessors is gone. A digest of the keys and lines detects a file that changes between the passes.

The check pass over 10 M rows of CSV with 19-byte keys, one run each, on a shared machine (load average 29 to 37):

| | Sorted input | Shuffled input | Peak memory |
|---|---|---|---|
| No duplicate check (8f6abe5) | 3.8 s | 3.8 s and 5.3 s | 38 MiB |
| **Sort by key** | 7.1 s and 7.2 s | 17.4 s and 22.2 s | 120 to 140 MiB |
| Sort by a hash of the key (51eb111, removed by 445b03d) | 12.8 s | 12.5 s | 138 to 155 MiB |

I expected the hash to win both cases, since it avoids a cache miss per comparison. It also destroys the order that makes sorting nearly free,
and the largest inputs are exports, which are sorted. So the price is 0.3 µs per row of a restore and up to 1.7 µs per shuffled row, beside about 3 to 6 µs for the import itself.

A pipe is copied to an unnamed temporary file. That costs its size in disk space, and gives it the same promise as a file: nothing is written before everything is checked.
A truncated export from a pipe used to leave its first rows in the cluster.

## Composite keys

Cells are joined with `/`, and `/` and `%` inside a cell are percent-encoded. A length prefix or a NUL separator would also be injective,
but nobody could type the key or scan by the first column. A single column is stored unchanged, as before.

At first I accepted empty cells in a composite key. Generated spreadsheet variants showed what that admits: a row of units became the key `/-`, and merged cells would do the same.
An empty CSV cell is now refused like an empty key. An explicit `""` in JSON is accepted.

## Other silent losses, found by reading the parser

| Input | What happened |
|---|---|
| A CSV file sorted together with its header, or without a header and with a cell `key` | Up to 49 rows were skipped as titles |
| `--lazy-quotes` and a cell that starts with a quote | The following rows became part of that cell |
| More than 8 MiB of empty lines | The limit on a record's length looked like the end of the input |
| A column named `#` beside `key` and `value` | Its name normalized to nothing, so it was dropped as unnamed |
| `--value-column`, `--key-prefix` or export's `--prefix` twice | The first value was ignored |
| `--skip-existing` after an attempt with an unknown outcome | The import's own write was counted as an existing key |

Repeated column names and JSON members were already refused; they have more tests now.

## Exact counts with `--skip-existing`

The first fix took a version from the time of an ambiguous attempt for the import's own. A key that someone else created in that time counted as written.

| Option | Verdict |
|---|---|
| Read the version, and compare its value | Not built: two imports of one file both count the row |
| The client's nonce | Not built: it ends with the call, so a longer outage brings the ambiguity back |
| **One random request ID per batch** | Chosen. The record is per key, and holds the attempt's own result. The heuristic and its clock margin are gone |

500,000 rows into one new node on a shared machine, three alternating runs: 3.9, 3.9, 3.9 s before, and 7.2, 6.3, 6.6 s after. Each row also leaves about 50 bytes and its key for a day.
The first version kept each attempt's `MaxTimestamp` beside the ID. After a stall of 10 s the node recorded the refusal under that ID, and every retry got it again. The fake writer had hidden that, since it recorded no refusals. With an ID the bound is unnecessary.

An import without the flag has no request IDs, as before.
