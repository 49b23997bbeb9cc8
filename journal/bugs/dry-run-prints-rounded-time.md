# `restore` refused the first time that its dry run had printed

Found by an independent tester (a model). The time of day was truncated to milliseconds, and so preceded the full backup.
The dry run now prints nanoseconds. Test: `TestRestoreAcceptsTheTimesThatADryRunPrints`.
