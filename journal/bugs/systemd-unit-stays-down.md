# The systemd unit never restarted a crashed node

**Found by** an independent tester (a model). Case: `systemd-unit-never-restarts-crashed-node`. The unit also made every backup directory read-only.

**Cause.** Go exits with status 2 after a panic or a fatal error, and `RestartPreventExitStatus` had 2 for invalid flags. `ProtectSystem=strict` left only the state directory writable.

**Fix.** Only status 7 prevents a restart, and `ProtectSystem` is `full`. Dying of SIGABRT instead would write a core dump of the whole cache before each restart.

**Cost.** A node with an invalid flag restarts every 2 s. File permissions alone protect the paths outside `/usr`, `/boot`, `/etc` and `/home`.

**Test.** `TestSystemdUnitRestartsACrashedNode` and `TestSystemdUnitLeavesBackupDirectoriesWritable`. They read the unit; systemd itself was not run.
