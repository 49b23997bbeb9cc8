package record

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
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

// suspendNodes stops the affected nodes with their monotonic clocks, and sometimes their wall clocks, as a hypervisor does.
// The others take their leases meanwhile. They mostly resume in isolation, so their own clocks say that they still hold them.
func (in *injection) suspendNodes() error {
	const suspendDuration = 6 * time.Second
	address, err := findSymbolAddress(in.cluster.Nodes[0].Command[0], monotonicOriginSymbol)
	if err != nil {
		return err
	}
	faults := jsonObject{"clock_offset": chooseElement(in.random, 0, -suspendDuration).String()}
	isolationDuration := chooseElement(in.random, 0, 2*time.Second, 2*time.Second)
	if isolationDuration > 0 {
		faults["blocked_nodes"] = in.listUnaffectedNodeIDs()
	}
	if err := errors.Join(in.degradeNodes(faults), in.pauseNodes()); err != nil {
		return err
	}
	stoppedAt := in.getNow()
	sleepFor(in.ctx, pollInterval+suspendDuration) // A signal is asynchronous, and the clock must not go back.
	in.addClockStop(stoppedAt)
	err = in.forEachNode(func(_ history.NodeIndex, n *node) error {
		return errors.Join(rewindMonotonicClock(n.process.Pid, address, suspendDuration), n.ensureRunning())
	})
	sleepFor(in.ctx, isolationDuration)
	return err
}
