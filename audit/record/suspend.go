package record

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// monotonicOriginSymbol is the variable that Go subtracts from each reading of the monotonic clock.
const monotonicOriginSymbol = "time.startNano"

func findSymbolAddress(binaryPath, name string) (int64, error) {
	file, err := elf.Open(binaryPath)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == name })
	if index < 0 {
		return 0, errors.Join(fmt.Errorf("%s has no symbol %s; expected an unstripped binary", binaryPath, name), err)
	}
	return int64(symbols[index].Value), nil
}

// rewindMonotonicClock hides duration from a stopped Go process on Linux, whose monotonicOriginSymbol is at address.
func rewindMonotonicClock(pid int, address int64, duration time.Duration) error {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	var origin [8]byte
	if _, err := memory.ReadAt(origin[:], address); err != nil {
		return err
	}
	_, err = memory.WriteAt(binary.NativeEndian.AppendUint64(nil, binary.NativeEndian.Uint64(origin[:])+uint64(duration)), address)
	return err
}

// suspendAndIsolate stops the affected node with its monotonic clock, and sometimes its wall clock, as a hypervisor does.
// The others take its leases meanwhile. It resumes in isolation, so its own clocks say that it still holds them.
func (in *injection) suspendAndIsolate() error {
	const suspendDuration, isolationDuration = 6 * time.Second, 2 * time.Second
	n := in.cluster.Nodes[in.nodes[0]]
	address, err := findSymbolAddress(n.Command[0], monotonicOriginSymbol)
	if err != nil {
		return err
	}
	faults := jsonObject{"blocked_nodes": in.listUnaffectedNodeIDs(), "clock_offset": chooseElement(in.random, 0, -suspendDuration).String()}
	if err := errors.Join(in.setFaults(faults), in.pauseNodes()); err != nil {
		return err
	}
	stoppedAt := in.getNow()
	sleepFor(in.ctx, pollInterval+suspendDuration) // A signal is asynchronous, and the clock must not go back.
	if err := rewindMonotonicClock(n.process.Pid, address, suspendDuration); err != nil {
		return err
	}
	in.addClockStop(stoppedAt, isolationDuration)
	err = n.ensureRunning()
	sleepFor(in.ctx, isolationDuration)
	return err
}
