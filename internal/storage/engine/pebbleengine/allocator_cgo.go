//go:build cgo

package pebbleengine

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// glibc gives each thread its own arena, and reuses a freed block only within it. Goroutines move between threads, so the
// block cache and the memtables would take several times their budget. The limit must be set before the runtime starts threads.
__attribute__((constructor)) static void limit_arena_count(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"

// UsesGoHeap says whether memtables and the block cache are on the Go heap. With cgo, Pebble takes them from malloc.
const UsesGoHeap = false
