# The rotation of a CA stopped `backup --every` for good

Found by an independent tester (a model). Case: `ca-rotation-stops-periodic-backup`.

**Symptom.** After the nodes' next restart, the command retried "certificate signed by unknown authority" forever.

**Cause.** It read `ca.crt` and resolved `--host` only at its start.

**Fix.** Before each run it reloads both, and connects through `--host` or any known node. **Cost.** New connections for each run. **Test.** `TestPeriodicBackupTrustsAnAddedAuthority`.
