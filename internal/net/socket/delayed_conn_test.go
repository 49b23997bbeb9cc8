package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestDelayedConnAddsRoundTrip(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(far, far) }()
	conn := NewDelayedConn(near, roundTrip)
	expected := bytes.Repeat([]byte("0123456789"), 10_000)
	actual := make([]byte, len(expected))
	startTime := time.Now()
	_, writeErr := conn.Write(expected)
	_, readErr := io.ReadFull(conn, actual)
	if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(actual, expected) || time.Since(startTime) < roundTrip {
		t.Fatalf("echo after %s: error %v, equal %t", time.Since(startTime), err, bytes.Equal(actual, expected))
	}
	_ = conn.Close()
	if _, err := conn.Write(expected); err == nil {
		t.Error("Write succeeded after Close")
	}
}
