# A bound in a variable, or one that decoded to nothing, opened a deletion's interval

**Found by** an independent tester (a model), at 27f54bb7. Cases: `delete-range-ignores-bound-in-variable`, `delete-range-takes-line-end-for-open-bound`.
`delete-range --start a` ignored `TIDEMARK_END`, which `count` applied, and deleted to the end of the keyspace. A base64 bound of `\r` did the same, also over HTTP and in `revert`.
`--start $UNSET --end=c` took `--end=c` for its start.

**Cause.** The variables were skipped, so that they could not select keys, but a skipped bound is an open one. The check for an empty bound preceded the decoding, which drops line ends.

**Fix.** `delete-range` is refused while the variable of an omitted bound is set. HTTP checks the decoded bound. One flag type refuses a blank value, from the command line or a variable, for every bound of a change and every cursor.
No flag of any command takes the name of another flag as a separate value, which also kept `import --key-prefix $UNSET --dry-run` from being a dry run.

Applying the variable instead was rejected: a variable that is meant for scans would then decide what is deleted.

**Cost.** None on the data path.

**Tests.** `tools/cli/flag_rules_test.go` checks each rule for every flag of every command. `TestNullAndEmptyOptionsAreRefused` has the HTTP cases.
