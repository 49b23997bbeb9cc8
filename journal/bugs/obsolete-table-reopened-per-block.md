# A snapshot reopened an obsolete table for each block

Found by an independent tester (a model). Case: `snapshot-omits-rows-during-rewrite`, whose setup delays each close by 400 ms, and so timed out.

The engine closed a table's descriptor as soon as a change had made it obsolete. A scan that was inside the table then opened and closed the file for each read.

The descriptor now stays open until the last iterator that can read the table has ended. Pebble keeps the file for that long anyway, so no space is freed later.
The cost is one atomic counter per table, which each change of the engine updates twice.

With that alone, 4 of 39 replacements still took 21 to 47 s. Their goroutine dumps showed a second cause: a read kept its descriptor only if it could take the table's write lock at once.
While reads overlapped, none could, and each opened the file again. A read now stores its descriptor under the read lock.

Tests: `TestObsoleteTableKeepsItsDescriptorUntilItsLastReaderEnds` and `TestConcurrentReadsKeepADescriptor`.
