# `backup --every` ended for good after errors that pass

**Found by** two independent testers (models).

| Case | Cause | Fix | Test |
|---|---|---|---|
| `brief-bucket-error-ends-periodic-backup` | S3's `RequestTimeout` and similar replies counted as final | They are transient. After one success, the command ends only if the chain cannot continue or its credentials are refused | `TestRepliesOfABucketThatCanPassAreUnavailable`, `TestPeriodicBackupOutlastsAFailureOfItsDestination` |
| `concurrent-backup-ends-periodic-backup` | Another run released the chain's hold after this one had read the last manifest | After `history_collected`, the run counts the manifests again | `TestRunThatAConcurrentOneHasOvertakenCanBeRepeated` |

Reads of the chain's objects are now retried too. Each run that could not store its manifest left a hold, and a command that keeps trying would have reached the limit of 1,000.
Such runs now share one (`TestRunsThatCannotStoreTheirManifestShareAHold`).

**Cost.** With a permanently broken destination, the command prints errors instead of exiting. The age of the last backup shows it.
