package harness

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// The timing of a wait for a node.
const (
	PollInterval = 20 * time.Millisecond
	ReadyTimeout = 5 * time.Minute
)

// Node controls a node's present process from outside, through its command in cluster.json.
type Node localcluster.Node

// nodeScheme and nodeClient reach the HTTP port of every node.
var nodeScheme, nodeClient = "http://", http.DefaultClient

// UseTLS makes all later HTTP calls to nodes use config. Call it before the first.
func UseTLS(config *tls.Config) {
	nodeScheme, nodeClient = "https://", &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
}

// StopProcess returns once the process has been reaped.
func (n *Node) StopProcess(ctx context.Context, signal syscall.Signal) error {
	for err := syscall.Kill(n.PID, signal); !errors.Is(err, syscall.ESRCH); err = syscall.Kill(n.PID, 0) {
		if err := errors.Join(err, retry.SleepFor(ctx, PollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// StartProcess runs Command, and sets PID.
func (n *Node) StartProcess() error {
	logFile, err := os.OpenFile(n.DataDirectory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	n.PID = command.Process.Pid
	go command.Wait() //nolint:errcheck // A node that fails shows in the measurement.
	return nil
}

// CallHTTP sends one request on a new connection.
func (n *Node) CallHTTP(ctx context.Context, method, path string, body []byte) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, nodeScheme+n.HTTPAddress+path, bytes.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	// A pooled connection may belong to an earlier process.
	request.Close = true
	response, err := nodeClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), errors.Join(err, response.Body.Close())
}

// WaitUntilReady polls /readyz for up to ReadyTimeout.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ReadyTimeout)
	defer cancel()
	for retry.SleepFor(ctx, PollInterval) == nil {
		if statusCode, _, _ := n.CallHTTP(ctx, http.MethodGet, "/readyz", nil); statusCode == http.StatusOK {
			return nil
		}
	}
	return fmt.Errorf("the node at %s is not ready: %w", n.Address, ctx.Err())
}

// EvictFiles syncs the files of DataDirectory, and removes them from the page cache.
func (n *Node) EvictFiles() error {
	return n.visitFiles(func(file *os.File) error { return errors.Join(file.Sync(), evictCleanPages(file)) })
}

// EvictCleanPages is EvictFiles without the syncs, which would disturb a node that takes writes.
func (n *Node) EvictCleanPages() error { return n.visitFiles(evictCleanPages) }

// visitFiles opens each file of DataDirectory. It skips those that are deleted meanwhile.
func (n *Node) visitFiles(visit func(*os.File) error) error {
	return filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				err = errors.Join(visit(file), file.Close())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// ReadMetric returns the value of a metric without labels.
func (n *Node) ReadMetric(ctx context.Context, name string) (float64, error) {
	_, metrics, err := n.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	return parseLabeledNumber(metrics, name+" ")
}

// ReadIOCounter returns a field of /proc/PID/io, such as write_bytes. It needs Linux.
func (n *Node) ReadIOCounter(name string) (float64, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID))
	if err != nil {
		return 0, err
	}
	return parseLabeledNumber(string(content), name+": ")
}

func parseLabeledNumber(text, label string) (number float64, err error) {
	_, rest, _ := strings.Cut("\n"+text, "\n"+label)
	if _, err = fmt.Sscan(rest, &number); err != nil {
		return 0, fmt.Errorf("no line has %q and a number: %w", label, err)
	}
	return number, nil
}

// SumIOCounter adds the results of ReadIOCounter.
func SumIOCounter(nodes []localcluster.Node, name string) (total float64, err error) {
	for _, node := range nodes {
		value, err := (*Node)(&node).ReadIOCounter(name)
		if err != nil {
			return 0, err
		}
		total += value
	}
	return total, nil
}

// WaitForIdleDisks returns all that the nodes have written, once they have written almost nothing for idleDuration.
func WaitForIdleDisks(ctx context.Context, nodes []localcluster.Node, idleDuration time.Duration) (writtenBytes float64, err error) {
	const maxIdleBytesPerSecond = 2 << 20
	for busyAt := time.Now(); time.Since(busyAt) < idleDuration && err == nil; {
		previousBytes := writtenBytes
		if writtenBytes, err = SumIOCounter(nodes, "write_bytes"); err != nil {
			break
		}
		if writtenBytes-previousBytes > maxIdleBytesPerSecond {
			busyAt = time.Now()
		}
		err = retry.SleepFor(ctx, time.Second)
	}
	return writtenBytes, err
}
