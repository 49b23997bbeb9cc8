# HTTP as a complete interface

**Problem.** Java, C# and web teams have only HTTP. An independent tester (a model) who built a dashboard as such a user found no batch of writes, no holds, no `expires_at` in a commit, no compression and no description to generate code from.
Pages of other origins got 403 whatever their token, and a timestamp in milliseconds got `history_collected`, or as a `min_timestamp` was silently met.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| The reply of a batch | Its memory is reserved before the first write, and the messages of errors are shortened to fit | The path of other replies, which answers `overloaded` if memory is short. After a batch, that would say that nothing was written |
| Holds | The gRPC methods, behind the same function for owners | The administrator's `release-hold`, which knows no owners. Two requests to create and renew: a `ttl` on the creation saves HTTP callers the race against 10 s |
| Compression | Replies above 16 KiB, at gzip's fastest level, within the gate that already bounds the encoding of large replies | Watch streams: a compressor keeps about a megabyte, and a node serves 4,096 watches per GiB. `gzhttp`, because it compresses outside that gate and the request's memory |
| Origins | An exact list, the data paths only, and only with a bearer token | Credentials: a browser adds a remembered password or a certificate by itself, so any allowed page would act as the administrator who last opened the console |
| OpenAPI | A YAML file, and tests that compare it with the handlers' parameters, fields and real replies | Generating it from the Go types, whose fields are all `*string` and so say nothing of formats |
| Coarser units | Refused in the one parser of all text interfaces | Guessing the unit |
| `bench` on real rows | It reads all rows that its writes could replace, unless `--expect-loaded` or `--overwrite` vouches for them | A sample, which misses one real row among many of its own. Reading all rows, which is ten times as much by default |

## Measurements

Three demo nodes on a busy machine (load average 80 on 32 cores), one Python caller, documents of about 400 bytes. The CPU time of a batch is that of all nodes, with their idle work.

| Batch | Latency | CPU per row |
|---|---|---|
| 1 row | 139 ms | 13,500 µs, nearly all idle work |
| 100 rows | 138 ms | 170 µs |
| 10,000 rows, 4.4 MB | 403 ms | 27 µs |

| Scan, three alternating runs | Bytes: plain; gzip | The gateway's CPU time, ms: plain | gzip |
|---|---|---|---|
| 100 documents | 47,455; 5,454 | 0.26, 0.23, 0.21 | 0.32, 0.30, 0.28 |
| 5,000 documents | 2,365,000; 244,000 | 9.2, 10.2, 8.8 | 12.5, 12.5, 12.5 |
| 5,000 random sample values | 1,660,000; 903,000 | 4.7, 4.3, 4.5 | 13.0, 12.8, 13.7 |

Compression costs a third more CPU time on documents, and three times as much on random text. Browsers and Go's `net/http` ask for it by default, so the manual says to turn it off on a fast link, and `bench` does.
A point read stays below the threshold, and pays nothing.

## Not done

Python and Node.js still lack holds and `expires_at`. A node of an earlier release ignores `expires_at` in a gRPC commit, because protobuf skips unknown fields; the changelog says to upgrade all nodes first.

## Independent test

An independent tester (a model) sent 723,368 conditional writes in batches of up to 10,000, to three nodes with `--memory 128MiB`, with timeouts from 30 ms, a kill and a pause.
Every acknowledged write was stored with its timestamp, and none with a definite error. A node's resident memory peaked at 173 MiB.
Roles, prefixes, rates, the owners of holds and the allowed origins held. The demo's suggested commands worked in their order.

**Found** by reading: `deploy/nginx.conf` limited a body to 50 MiB, and a batch with many escapes can have 101 MiB. **Not tried:** a real proxy or browser, and wrong clocks.

## The check of `bench` was too slow

Its first version used strong scans, and took 7.5 s for 1 M rows in 20,000 ranges, nearly all of it round trips between regions. A fault test that gives `bench` 4 s to start then ran without its load.
It now scans at the client's present timestamp, which nearby followers serve after a few hundred milliseconds.
