# Where the time goes at full size

The [baseline](thirty-machines.md) is release 0.6. The [slice](slice.md) has one client connection per node, two peers and one shared disk, so it cannot answer these questions.

## First run: after the catch-up stream and the asynchronous reads

**Questions**, written before the run. They need 30 machines, because they concern 11 GB and 25,000 replicas a node, with 30 client processes and real peers.

1. Does a region's outage of 40 s now cost about the missed bytes, and how long do its reads stay remote?
2. Does the load finish, and for which purposes does it write its bytes?
3. Which parts take the CPU time of the mix, and of a restart of all nodes? The next redesigns start from those profiles.
