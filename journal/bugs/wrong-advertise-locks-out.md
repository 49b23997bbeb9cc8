# One start with an unreachable `--advertise` locked a node out

**Found by** an independent tester (a model). Case: `wrong-advertise-locks-out-current-disk`. Every later start exited with the advice to use an empty data directory.

**Cause.** The system group recorded the address, and sent its reply there. The node never stored that record, so it took it for the move of a copy.

**Fix.** A node stores a new address in `store/addresses` before its first heartbeat, and accepts a record with any address in that file. Once it is live, it keeps only the present one, so a later move of a copy is still detected.

**Cost.** Two synced writes after a change of address. An earlier release ignores the file.

**Test.** `TestNodeRestartsAfterAnAddressThatOnlyTheClusterHasStored`.
