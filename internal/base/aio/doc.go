// Package aio makes the system calls of Linux's asynchronous I/O, which containers allow, unlike those of io_uring.
// Only files that are opened with O_DIRECT are read and written asynchronously. The package is empty on other systems.
package aio
