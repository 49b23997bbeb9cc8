# `export` and `import` failed on a slow link

An independent tester (a model) moved 80 MB over a link of 8 Mbit/s. Both commands failed after a minute.
`export` read 8 pages of up to 3 MiB at once with a timeout of 5 s, and `import` had 64 batches in flight with one of 10 s. The requests timed out behind each other, and so did their retries.

Both now start with one request. Each that takes less than 2 s allows one more, up to the former limits, and each slower one allows one less. A page has 30 s.
In two runs each, the same export took 125 to 135 s and the import 111 to 121 s, with 115 to 129 MB on the link in both directions together.

Cost: three round trips until an export has its full concurrency, and six for an import, also after a failover.
One request must still fit its timeout, which takes about 1 Mbit/s for the largest. Tests: `TestExportAdaptsToItsLink`, `TestImportAdaptsToItsLink`.

## After fast requests

Another independent tester (a model) saw both commands fail once empty ranges or a faster link had raised the concurrency. A request kept its token through all retries, so timeouts never lowered the limit.
Each attempt of an import now takes a token, and the minute of retries restarts while other requests succeed. So it can take longer to report a range that stays unavailable.
Tests: `TestTimeoutsLowerTheConcurrency`, `TestRetriesContinueWhileOtherRequestsSucceed`.

The import then finished after its link fell to 8 Mbit/s. The same change to `export` was undone: at 4 Mbit/s it failed in four runs of four, and in one without fast requests, which had passed before.
So that stays open (`TestKnownIssueExportKeepsItsConcurrencyAfterTimeouts`). The client also hedges a large read while its reply arrives, so pages cross the link two or three times (`TestKnownIssueLargeReadIsHedgedWhileItsReplyArrives`).
