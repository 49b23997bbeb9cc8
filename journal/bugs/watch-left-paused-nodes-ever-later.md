# A Python or Node.js watch left each paused node twice as late as the last

**Found by** an independent tester (a model), before any release. Case: `sdk-watch-resumes-later-after-each-pause`. Four pauses stalled a watch for 3, 6, 11 and 22 s.

**Cause.** The [timeout for slow messages](watch-stalled-on-slow-link.md) also grew when the node or the application had paused, and halved only after 693 messages.

**Fix.** It shrinks by a fifth with each new cursor, and a wait at most doubles it. A slow message holds the cursor back, so the timeout still grows until that message fits.

**Cost.** On a slow link, a large message that follows an idle period is again downloaded more than once.
A second pause before the cursor has advanced, as while a watched range is unavailable, still meets the doubled timeout.

**Tests:** `test_receive_timeout_returns_to_its_minimum_after_a_pause`, and its counterpart in Node.js.
