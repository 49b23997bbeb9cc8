package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func readAllocatedBytes() int {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.TotalAlloc)
}

func TestBacklogAllocatesAboutItsSizeAndKeepsTheOrder(t *testing.T) {
	const totalBytes, messageBytes = 64 << 20, 300_001
	receiver, sender := receiveRequest(t)
	conn := &BacklogConn{Conn: sender}
	expected := make([]byte, totalBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It never fails.

	startBytes := readAllocatedBytes()
	for message := range slices.Chunk(expected, messageBytes) {
		_, err := conn.Write(message)
		testkit.RequireNoError(t, err)
	}
	allocatedBytes, backlogBytes := readAllocatedBytes()-startBytes, conn.GetBacklogBytes()
	if backlogBytes < totalBytes/4 || allocatedBytes > 2*backlogBytes {
		t.Errorf("a backlog of %d bytes allocated %d, expected one of at least %d that allocates at most twice its size", backlogBytes, allocatedBytes, totalBytes/4)
	}

	actual := make([]byte, totalBytes)
	testkit.RequireNoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := io.ReadFull(receiver, actual)
	testkit.RequireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Error("the received bytes differ from the written bytes")
	}
}
