# The simulation expected a watch to pass the cluster time

**Found by** `simulate -seed 12000451301` at commit 1e24dd68. The simulation was wrong, and the product is unchanged.

**How it showed.** "no progress within 1m0s: a watch has resolved 1000000125911652827, expected 1000000150569331267".

**Cause.** A watch must reach the cluster time of the healing. The simulation's reading of that time was near the true time, but the wall clocks were hours behind, and the cluster continued 90 s below it.
The watch was within 2 s of the cluster time.

**Fix.** The expected timestamp is at most the cluster time after the ranges have made progress.

**Test.** None: later changes have given that seed another schedule. With the fix applied to 1e24dd68, it passes.
