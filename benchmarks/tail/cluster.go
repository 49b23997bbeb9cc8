package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

const (
	pollInterval = 20 * time.Millisecond
	readyTimeout = 5 * time.Minute
)

var errUnsupportedFault = errors.New("the build cannot inject this fault")

// cluster controls the nodes of a demo from outside, through their commands in cluster.json.
type cluster struct {
	*harness.Demo
	faultDuration time.Duration
	nodes, added  []*node
	target        *node
	generatorPID  int
}

// node is a node's present process.
type node struct{ localcluster.Node }

func newCluster(demo *harness.Demo, faultDuration time.Duration) *cluster {
	c := &cluster{Demo: demo, faultDuration: faultDuration}
	for _, listed := range demo.Manifest.Nodes {
		c.nodes = append(c.nodes, &node{listed})
	}
	return c
}

// chooseTarget takes the nodes of one region in turn, and waits until the target has its share of the leases.
// They return later after each time that a node is degraded.
func (c *cluster) chooseTarget(ctx context.Context, faultIndex, rangeCount int) error {
	// The demo assigns the regions in turn, so the last node is in eu-west if they are of equal size.
	const regionCount, minShare = 3, 0.9
	c.target = c.nodes[len(c.nodes)-1-regionCount*(faultIndex%max(len(c.nodes)/regionCount, 1))]
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for retry.SleepFor(ctx, 10*pollInterval) == nil {
		_, metrics, _ := c.target.callHTTP(ctx, http.MethodGet, "/metrics", nil)
		_, value, _ := strings.Cut(metrics, "\ntidemark_leases ")
		var leaseCount float64
		if _, _ = fmt.Sscan(value, &leaseCount); leaseCount >= minShare*float64(rangeCount/(len(c.nodes)+len(c.added))) {
			return nil
		}
	}
	return fmt.Errorf("node %d lacks its share of the leases: %w", c.target.ID, ctx.Err())
}

func (c *cluster) waitOutFault(ctx context.Context) error {
	return retry.SleepFor(ctx, c.faultDuration)
}

func (c *cluster) listPIDs() (pids []int) {
	for _, each := range c.nodes {
		pids = append(pids, each.PID)
	}
	return pids
}

func (c *cluster) injectFaults(ctx context.Context, injected faults.Faults, targets ...*node) error {
	for _, target := range targets {
		if err := target.setFaults(ctx, injected); err != nil {
			return err
		}
	}
	err := c.waitOutFault(ctx)
	for _, target := range targets {
		err = errors.Join(err, target.setFaults(ctx, faults.Faults{}))
	}
	return err
}

// addNode starts a node like the target, on other ports and an empty directory.
func (c *cluster) addNode(ctx context.Context) error {
	added := &node{c.target.Node}
	added.DataDirectory += fmt.Sprint("-added-", len(c.added))
	for _, address := range []*string{&added.Address, &added.HTTPAddress} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		*address = listener.Addr().String()
		_ = listener.Close()
	}
	added.Command = slices.Concat(added.Command, []string{"--data-dir", added.DataDirectory, "--listen", added.Address, "--http", added.HTTPAddress})
	if err := added.startProcess(); err != nil {
		return err
	}
	c.added = append(c.added, added)
	return added.waitUntilReady(ctx)
}

// killAddedNodes ends the processes that the demo does not know.
func (c *cluster) killAddedNodes() {
	for _, added := range c.added {
		_ = added.stopProcess(context.Background(), syscall.SIGKILL)
	}
}

func (c *cluster) decommissionTarget(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, c.Executable, "decommission", fmt.Sprint(c.target.ID), "--host", c.nodes[0].Address).CombinedOutput()
	if err != nil {
		return fmt.Errorf("decommission: %w\n%s", err, output)
	}
	return nil
}

// stopProcess returns once the process has been reaped.
func (n *node) stopProcess(ctx context.Context, signal syscall.Signal) error {
	for err := syscall.Kill(n.PID, signal); !errors.Is(err, syscall.ESRCH); err = syscall.Kill(n.PID, 0) {
		if err := errors.Join(err, retry.SleepFor(ctx, pollInterval)); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) startProcess() error {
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

func (n *node) restartGracefully(ctx context.Context) error {
	return errors.Join(n.stopProcess(ctx, syscall.SIGTERM), n.startProcess())
}

func (n *node) restartCold(ctx context.Context, signal syscall.Signal) error {
	evictFiles := func() error {
		return filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return evictFile(path)
		})
	}
	return errors.Join(n.stopProcess(ctx, signal), evictFiles(), n.startProcess())
}

func (n *node) callHTTP(ctx context.Context, method, path string, body []byte) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+n.HTTPAddress+path, bytes.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	// A pooled connection may belong to an earlier process.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), errors.Join(err, response.Body.Close())
}

func (n *node) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for retry.SleepFor(ctx, pollInterval) == nil {
		if statusCode, _, _ := n.callHTTP(ctx, http.MethodGet, "/readyz", nil); statusCode == http.StatusOK {
			return nil
		}
	}
	return fmt.Errorf("the node at %s is not ready: %w", n.Address, ctx.Err())
}

func (n *node) setFaults(ctx context.Context, injected faults.Faults) error {
	body, err := json.Marshal(injected)
	if err != nil {
		return err
	}
	switch statusCode, _, err := n.callHTTP(ctx, http.MethodPost, "/v1/faults", body); {
	case statusCode == http.StatusBadRequest:
		return errUnsupportedFault
	case err == nil && statusCode != http.StatusOK:
		return fmt.Errorf("node %d answered %s with status %d", n.ID, body, statusCode)
	default:
		return err
	}
}
