package admission

import (
	"net"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/net/socket"
)

const (
	// A transfer is stalled if it moves less than minProgressBytes in stallSweepCount sweeps.
	stallSweepCount  = 10
	minProgressBytes = 64 << 10
	// While other connections are refused memory, one that holds over minContendedBytes must move as many in contendedSweepCount sweeps.
	contendedSweepCount = 2
	minContendedBytes   = 256 << 10
)

// Transfer is one direction of a connection. Begin and End are safe for concurrent use.
type Transfer struct {
	byteCount    atomic.Int64
	pendingCount atomic.Int32
	// hasFinished is true if pendingCount has been zero since the last sweep.
	hasFinished atomic.Bool

	// The limiter's mutex guards these fields.
	sampledBytes, sampledAcknowledgedBytes int64
	regular, contended                     progressWindow
}

// Begin marks that the node holds memory until the client sends or takes more bytes. Calls may overlap.
func (t *Transfer) Begin() { t.pendingCount.Add(1) }

// End follows each Begin.
func (t *Transfer) End() {
	if t.pendingCount.Add(-1) == 0 && !t.hasFinished.Load() {
		t.hasFinished.Store(true)
	}
}

// sampleAcknowledged returns the bytes that the client's TCP has acknowledged since the last sample, or zero if nothing is pending.
// A write shows no progress until much of the kernel's send buffer, which can hold megabytes, is free again.
func (t *Transfer) sampleAcknowledged(conn net.Conn) int64 {
	if t.pendingCount.Load() == 0 {
		return 0
	}
	previousBytes := t.sampledAcknowledgedBytes
	t.sampledAcknowledgedBytes = socket.GetAcknowledgedBytes(conn)
	return t.sampledAcknowledgedBytes - previousBytes
}

func (t *Transfer) sampleProgress(acknowledgedBytes int64, blocksOthers bool) (isStalled bool) {
	movedBytes := t.byteCount.Load() - t.sampledBytes
	t.sampledBytes += movedBytes
	if t.hasFinished.Swap(false) || t.pendingCount.Load() == 0 {
		t.regular, t.contended = progressWindow{}, progressWindow{}
		return false
	}
	movedBytes = max(movedBytes, acknowledgedBytes)
	t.regular.addSweep(movedBytes, minProgressBytes)
	t.contended.addSweep(movedBytes, minContendedBytes)
	return t.regular.sweepCount >= stallSweepCount || blocksOthers && t.contended.sweepCount >= contendedSweepCount
}

// progressWindow counts the sweeps since a transfer last moved a required number of bytes.
type progressWindow struct {
	sweepCount int
	movedBytes int64
}

func (w *progressWindow) addSweep(movedBytes, requiredBytes int64) {
	w.sweepCount++
	if w.movedBytes += movedBytes; w.movedBytes >= requiredBytes {
		*w = progressWindow{}
	}
}
