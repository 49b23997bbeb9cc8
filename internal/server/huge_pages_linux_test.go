package server

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestOnlyResidentMemoryIsJoined(t *testing.T) {
	region, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	testkit.RequireNoError(t, err)
	defer unix.Munmap(region) //nolint:errcheck // The test is over.
	// A kernel that uses huge pages unasked would make the whole page resident at its first use.
	_ = unix.Madvise(region, unix.MADV_NOHUGEPAGE)
	page := region[-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes:][:hugePageBytes]
	address := uintptr(unsafe.Pointer(&page[0]))

	clear(page[:hugePageBytes*7/8])
	if joinDensePage(address) {
		t.Error("a page with an absent eighth was joined")
	}
	clear(page)
	if !joinDensePage(address) {
		t.Error("a resident page was not joined")
	}
}
