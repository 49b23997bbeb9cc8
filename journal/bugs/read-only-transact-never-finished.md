# A read-only `Transact` ran again until its timeout

**Found by** an independent tester (a model), before any release. Cases: `read-only-transact-never-finishes`, `read-only-transact-fails-beside-unrelated-range`.
The function read a hot key, and then keys named after its value. Its token was limited to prefixes, or an unrelated range had no majority.

**Cause.** The [confirmation of snapshots](transact-missed-acknowledged-writes.md) ended stale runs only by a strong scan of one prefix of all their keys.
That was denied or unavailable, and later prefixes were only shorter.

**Fix,** in all three clients. Each bound of each new key or interval is widened separately, to the prefix that it shares with the nearest bound of an earlier stale run.
Two keys in a readable prefix thus give a readable span. No span is tried twice. The rule for a valid run is unchanged.
The covered spans are now sorted, because their search was quadratic in the number of scans.

A function's error also skipped the confirmation if it was, or wrapped, any error of the client. Now only `outcome_unknown`, an unwrapped `unavailable` and the end of the context do.

**Rejected.** A limit on runs turns the starvation into an error. Range bounds from the cache can lie outside a token's prefixes.

**Cost.** From the second stale run, up to one strong scan per new key, instead of one in all.
A key that resembles no earlier one still gives a wide span, which takes half of the remaining timeout if it has an unavailable range.

**Tests:** `TestReadOnlyTransactionDoesNotStarveBesideAnUnreadableRange`, `TestTransactionConfirmsAnErrorThatWrapsAClientError`, and their counterparts in both packages.
