# Any reader could release a backup's hold

Found in a trial with two teams ([operator-year](../operator-year.md)).

**Symptom.** A reader that knew the ID, which `backup` prints, released the hold. The next run could then find its history collected.

**Cause.** A hold had no owner, and its ID was the permission.

**Fix.** The node that a reader or writer calls starts the label of its hold with its name, and denies it the release of a hold with any other label.
That also protects existing holds, and keeps a reader from forging the label of a backup or restore. The check starts with cluster version 8, because older nodes name only identities with prefixes.

**Cost.** One more commit of the system group for each release by a reader or writer. **Test.** `TestOnlyItsOwnerAndAdministratorsReleaseAHold`.

A reader named like a whole label, such as `export`, at first counted as its owner (another independent tester). An owned label now always has the separator, and the test labels each hold with the name of the identity that releases it.
