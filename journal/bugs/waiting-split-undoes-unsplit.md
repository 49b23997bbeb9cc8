# A split that waited in the store undid a later unsplit

**Found by** a review (a model), as a lead, and reproduced in the simulation.

**How it showed.** `split` waited for an undecided transaction across its key. An `unsplit` of that key found no boundary, and succeeded. The split then took effect, and no merge could undo it.

**Cause.** [Tickets](delayed-command-undoes-later-one.md) order the starts of commands. A split can then wait for a transaction, a range ID or a scan, whereas that unsplit needs none of them.

**Fix.** An unsplit that finds no boundary refuses the requested splits that wait in its store. So does a change of the lease during the split's scan. A caller that still waits repeats the split with a new ticket.
By reading, the other commands keep their order: lease transfers all wait for one condition in one queue, and the system group's leader logs its commands as they arrive.

**Cost.** Such an unsplit also makes the waiting splits of other keys on that node repeat, after 100 ms.

**Test.** `TestWaitingSplitDoesNotUndoALaterUnsplit`. The change of the lease has no test.
