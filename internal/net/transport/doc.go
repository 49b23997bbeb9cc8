// Package transport carries messages between nodes as checksummed frames over TCP.
//
// Each (peer, channel) pair has its own one-way connection and its own bounded backlog. Send writes to the
// socket on the caller's goroutine and never waits; whatever the kernel does not take goes to the backlog,
// and a backlog that overflows resets its connection. journal/transport.md has the measurements.
package transport
