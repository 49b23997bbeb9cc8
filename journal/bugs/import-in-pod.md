# `import` could not run in the shipped pods

**Found by** an independent tester (a model). Case: `import-fails-in-shipped-pod`.

**Cause.** `import` copies its standard input to `/tmp`, which was part of the read-only root file system. The image has no program that sets a variable, so `backup` could not get its credentials either.

**Fix.** An `emptyDir` at `/tmp`, and the optional secret `tidemark-backup` as variables.

**Test.** `TestPodHasAWritableTemporaryDirectory`. No kubelet was run.
