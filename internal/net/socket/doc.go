// Package socket wraps TCP connections for nodes and clients: system calls with few thread wake-ups, writes that
// never wait, polling in batches, and simulated delays. journal/transport.md has the measurements.
package socket
