// Package connection holds a client's view of the nodes, and its connections to them.
//
// A Pool has a Node for each node of the topology. A Node opens its connections when requests need them, and says whether
// it is down, slow or degraded. Its window limits the requests to what it admits. A Conn multiplexes them on one byte stream.
// One goroutine of the Pool times out requests and asks for hedges. The package knows no key or range:
// the router chooses the node, and takes each outcome through the Attempt that it has sent.
package connection
