# A legal HTTP get got status 431

**Found by** an independent tester (a model), with 16 MiB of keys.

**Cause.** The limit of the header was that of the decoded keys.

**Fix.** It is four times that, which percent-encoded base64 needs.
Its part beyond 16 MiB is charged four times. With a single charge, one denied path of 64 MiB took an empty node of 1 GiB to 523 MiB.

**Cost.** A small node answers `overloaded`. On real processes, 16 MiB of keys succeeded with `--memory 256MiB` as text, 512 MiB in base64, 2 GiB fully percent-encoded, and 3 GiB with both.

**Test.** `TestLargestGetFitsInTheURL`.
The scenario `client-limits` sends one key of 17 MiB, and now requires status 400 for it instead of 431.
