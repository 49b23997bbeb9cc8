# Behind a load balancer, Python and Node.js stayed on a failed node

**Found by** an independent tester (a model). Cases: `sdk-stays-on-paused-node-behind-nginx` and `sdk-stays-on-cut-off-node-behind-haproxy`. Nearly all reads failed beside two healthy nodes.

**Cause.** nginx sent the probe to another node than the pipeline. And each address had one connection, which only its end replaced.

**Fix.** The probe is a call on the pipeline. While the node behind an address that it does not advertise is outdated, the client opens further connections, and keeps the old one until one is better.
A large call is repeated if its own stream stays silent during five probes, and a failed watch gets a new connection.

**Cost.** One more round trip before a new connection gets calls. While a whole cluster is outdated, such a client opens a connection every 1 to 2 s.

**Tests.** The cases of `TestConnections` with a paused or cut-off node.
