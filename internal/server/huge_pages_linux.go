package server

import (
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// moveHeapToHugePages asks the kernel to back the Go heap with huge pages, which the runtime leaves to the
// system's settings. It is only advice: where the kernel declines, the heap stays as it is.
func moveHeapToHugePages() {
	process, _ := procfs.Self()
	mappings, _ := process.ProcMaps()
	heapAddress := uintptr(unsafe.Pointer(unsafe.SliceData(mappings)))
	first := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return m.StartAddr <= heapAddress && heapAddress < m.EndAddr })
	if first < 0 {
		return
	}
	// The heap is one run of adjacent mappings, which earlier advice has divided.
	continuesHeap := func(index int) bool {
		return index > 0 && index < len(mappings) && mappings[index-1].EndAddr == mappings[index].StartAddr &&
			mappings[index-1].Perms.Write && mappings[index].Perms.Write
	}
	last := first
	for continuesHeap(first) {
		first--
	}
	for continuesHeap(last + 1) {
		last++
	}
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mappings[first].StartAddr, mappings[last].EndAddr-mappings[first].StartAddr, advice)
	}
}
