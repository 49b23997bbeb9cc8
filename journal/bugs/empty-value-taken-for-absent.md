# An empty or zero value was taken for an absent one

**Found by** independent testers (models), at 27f54bb7.

| Case | How it showed | Fix | Test |
|---|---|---|---|
| `put-expiring-at-epoch-never-expires` | An HTTP put with `expires_at` 1970-01-01T00:00:00Z never expired, because the time parses to 0 | 0 is raised to 1, as for `max_timestamp` | `TestExpiryAtTheEpochIsNotTakenForNone` |
| `empty-cursor-and-route-are-accepted` | `cursor=` started a scan again | Every empty HTTP parameter is refused, except keys and a read's bounds. A list of the refused ones had missed some | `TestNullAndEmptyOptionsAreRefused` |
| `nodejs-watch-accepts-undefined-timestamp` | `timestamp: undefined` skipped all changes since a checkpoint | The option's presence is tested, as for reads | "a watch refuses a missing timestamp" in `client.test.ts` |
| `commit-refuses-operations-beside-file-variable` | `TIDEMARK_FILE` made `commit put a b` fail, because only exactly one argument replaced the flag | Any number from a minimum on does, and a prefix replaces all three bounds | `TestArgumentsReplaceTheVariablesOfTheirFlags` |

**Cost.** None measurable: the checks replace similar ones.

`TestNullAndEmptyOptionsAreRefused` had required an empty `cursor`, `route` and `trust_lease` to be accepted, against docs/api.md. It now requires the refusal.
