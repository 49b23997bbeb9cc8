# Access control leaked a key, widened a token, and miscounted

**Found by** an independent tester (a model), at 27f54bb7.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `commit-error-names-other-teams-key` | A commit's error quoted another team's key | A gateway's callers share the probe of a range, and all got its message | Each gets the probe's code, with a message that names only the range | `TestSharedProbeRevealsNoKeyOfAnotherCommit` |
| `truncated-tokens-file-widens-access` | A copy of `tokens` that ended early gave a limited token all keys | The limits are optional fields at the end of a line | A last line without a line break is refused | `TestTruncatedTokensFileWidensNoAccess` |
| `denied-requests-exceed-memory` | A path of 12 MB got a denial of 61 MB, without credentials | The errors quoted whole inputs | They quote 64 characters. No redirect precedes the authorization | `TestEveryDenialIsShortAndCountedOnce` |
| `hold-label-disables-hold-list-and-backup` | One label in Latin-1 failed `hold list` and every backup | The generated decoder does not validate strings, but the command's and protojson do | Every public call outside the KV service is validated, and a stored label is repaired when it is listed | `TestHoldLabelThatIsNotUTF8IsRefused` |
| `relay-doubles-rate` | A token had its rate twice | Tokens and relayed requests had separate limiters, and a reload made new ones | One cache has every identity | `TestIdentityHasOneRateLimiter` |
| `denials-are-miscounted` | A denied unary get counted twice, and an unlisted path never | The inline path recorded its denial before the interceptor did; two refusals bypassed the record | The inline path records nothing, and those two do | `TestDeniedUnaryGetIsCountedOnce`, `TestEveryDenialIsShortAndCountedOnce` |

**Cost.** Administrative and directory requests are encoded once more. A `tokens` file that was written by hand needs its last line break.
