# A page of the directory never arrived on a slow link

**Found by** an independent tester (a model). Case: `directory-page-never-arrives-on-slow-link`. `backup --timeout 10m` failed at 1 Mbit/s, as did a new client's first get.

**Cause.** Each request for a page had 2 s, and each retry asked for as many ranges again.

**Fix.** If a request times out after its reply's header has arrived, later pages have an eighth of its ranges. They grow again in proportion to how fast they arrive. A silent node changes nothing.

**Test.** `TestDirectoryIsListedOverASlowLink`.
