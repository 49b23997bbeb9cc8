# A long ticket header took a node to four times its memory

**Found by** an independent tester (a model), in the change that let HTTP callers send tickets. Case: `long-http-header-exceeds-memory`.

**How it showed.** Three requests with 15 MiB of commas in `Tidemark-Command-Ticket` took a node of 512 MiB to 2 GiB.

**Cause.** The header was split without a limit, at 16 bytes per comma, and gRPC's metadata copied the result.

**Fix.** A header above 4 KiB is `invalid_argument`. A caller has at most one ticket per node that it has reached.

**Cost.** None.

**Test.** `TestLongTicketHeaderIsRefused`.
