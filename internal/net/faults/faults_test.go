package faults

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func parseFaults(text string) (Faults, error) {
	var faults Faults
	err := json.Unmarshal([]byte(text), &faults)
	return faults, errors.Join(err, faults.Validate())
}

func TestParse(t *testing.T) {
	faults, err := parseFaults(`{"blocked_nodes": [1], "blocked_outgoing": [2], "clock_offset": "-2s", "hold_writes": {"key": "k", "duration": "10s"}}`)
	if err != nil || faults.ClockOffset != Duration(-2*time.Second) || *faults.HoldWrites != (WriteHold{"k", Duration(10 * time.Second)}) {
		t.Fatalf("faults are %+v (error %v)", faults, err)
	}
	if outgoing, incoming := faults.ListBlockedNodes(); !slices.Equal(outgoing, []meta.NodeID{1, 2}) || !slices.Equal(incoming, []meta.NodeID{1}) {
		t.Errorf("outgoing is %v and incoming is %v, expected [1 2] and [1]", outgoing, incoming)
	}
	for _, invalid := range []string{
		`{"blocked_nodes": [0]}`, `{"blocked_nodes": [-1]}`, `{"clock_offset": "soon"}`, `{"clock_offset": 5}`,
		`{"clock_offset": "2000000h"}`, `{"apply_delay": "-1s"}`, `{"hold_writes": {"key": "k"}}`,
		`{"network_delay": "1h"}`, `{"network_loss_percent": 100}`, `{"network_bytes_per_second": 1}`,
		`{"disk_operations_per_second": -1}`, `{"disk_bytes_per_second": -1}`, `{"disk_close_delay": "2s"}`,
	} {
		if _, err := parseFaults(invalid); err == nil {
			t.Errorf("%s was accepted", invalid)
		}
	}
}

func TestStallBlocksSyncUntilCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk Disk
		file, err := disk.WrapFS(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
		testkit.RequireNoError(t, err)
		disk.SetFaults(DiskFaults{DiskStall: true})
		results := make(chan error, 1)
		go func() { results <- file.SyncData() }()
		synctest.Wait()
		if len(results) > 0 {
			t.Fatal("a sync finished during the stall")
		}
		disk.SetFaults(DiskFaults{})
		if err := <-results; err != nil {
			t.Error(err)
		}
	})
}

func TestSlowDiskLimitsOperationsAndBytes(t *testing.T) {
	for name, test := range map[string]struct{ syncCount, bytesPerSync int }{"operations": {100, 1}, "bytes": {2, 2 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			var disk Disk
			file, err := disk.WrapFS(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
			testkit.RequireNoError(t, err)
			disk.SetFaults(DiskFaults{DiskOperationsPerSecond: 100, DiskBytesPerSecond: 4 << 20})
			startedAt := time.Now()
			for range test.syncCount {
				_, err = file.Write(make([]byte, test.bytesPerSync))
				testkit.RequireNoError(t, errors.Join(err, file.SyncData()))
			}
			if elapsed := time.Since(startedAt).Round(10 * time.Millisecond); elapsed != time.Second {
				t.Errorf("%s: the syncs took %s, expected 1s", name, elapsed)
			}
		})
	}
}

func TestLossDelaysItsShareOfPackets(t *testing.T) {
	const packetCount, delay = 100_000, 150 * time.Millisecond
	var network Network
	network.SetFaults(NetworkFaults{NetworkDelay: Duration(delay), NetworkLossPercent: 5})
	counts := map[time.Duration]int{}
	for range packetCount {
		counts[network.DrawDelay(packetBytes)-delay]++
	}
	if fast, slow := counts[fastRetransmitDelay], counts[fastRetransmitDelay+retransmissionTimeout]; fast < 4000 || fast > 5500 || slow < 120 || slow > 360 {
		t.Errorf("packets by added delay: %v, expected about 4,750 with one retransmission and 240 with two", counts)
	}
}

// The writer closes at once, so the test also shows that delayed bytes outlive Close.
func TestNetworkDelaysAndLimitsAStreamInOrder(t *testing.T) {
	const delay, bytesPerSecond = 50 * time.Millisecond, 40 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	defer accepted.Close()

	var network Network
	network.SetFaults(NetworkFaults{NetworkDelay: Duration(delay), NetworkBytesPerSecond: bytesPerSecond, NetworkLossPercent: 0.1})
	sent := make([]byte, bytesPerSecond/5)
	_, _ = rand.Read(sent)
	startedAt := time.Now()
	go func() {
		conn := socket.NewImpaired(dialed.(*net.TCPConn), &network)
		defer conn.Close()
		_, _ = conn.Write(sent)
	}()
	received, err := io.ReadAll(accepted)
	if elapsed := time.Since(startedAt); err != nil || !bytes.Equal(received, sent) || elapsed < delay+190*time.Millisecond {
		t.Errorf("received %d bytes in %s (error %v), expected the %d sent, after 250ms", len(received), elapsed, err, len(sent))
	}
}
