# `revert` never finished with large rows or on a slow link

**Found by** two independent testers (models). Cases: `revert-of-large-rows-never-finishes`, `revert-never-finishes-on-slow-link`.

**Cause.** It read 1,000 keys in one get with a total timeout, and repeated the same get after `overloaded` or a timeout.

**Fix.** An attempt starts with 16 keys, and follows the sizes that it reads toward 1 MiB. Any failure shrinks it. Reads last as long as their replies arrive,
and the minute of retries starts at the first failure after the last progress.

**Cost.** A revert's first attempts are smaller. It gives up on an unavailable cluster one timeout later.

**Test.** `TestRevertOfRowsThatExceedTheMemoryForOneReply`. `TestProgressTimeoutLetsASlowPageFinish` covers the timeout, but no test runs `revert` on a slow link.
