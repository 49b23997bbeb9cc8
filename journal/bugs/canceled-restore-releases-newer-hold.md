# A canceled restore released the start hold of a newer one

**Found by** a developer (a model), who tried the lead that it removes the newer restore's split keys. It cannot: those end with the restore's ID.

**How it showed.** A command was still verifying when its restore was canceled, and another began. It then released that one's start hold. The newer restore could not resume after an interruption, and exited with 3.

**Cause.** A command released all start holds of its keys, without checking that its record still existed.

**Fix.** It lists the holds, then confirms its record, and releases only those listed. Without the record it stops.

**Cost.** One call per restore. **Test.** `TestCanceledRestoreKeepsTheStartHoldOfANewerOne`.
