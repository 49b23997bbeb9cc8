package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	waitTimeout  = time.Minute // For a start, an exit or a recovery.
	pollInterval = 50 * time.Millisecond
)

// node is an entry of cluster.json.
type node struct {
	Region        string   `json:"region"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`

	process *os.Process // Nil while the audit keeps the node down.
}

// cluster is a running `tidemark demo`. Only one goroutine at a time may start or signal its processes.
type cluster struct {
	Nodes []*node `json:"nodes"`
	demo  *os.Process
}

// waitUntil polls condition, and returns its last error if it has not succeeded within waitTimeout.
func waitUntil(ctx context.Context, condition func() error) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if err := condition(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func startProcess(arguments []string, logPath string) (*os.Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, err
	}
	go func() { _ = command.Wait() }() // Only reaps the process: most are ended by a signal.
	return command.Process, nil
}

// stopProcess sends signal, and waits for the exit. A process that has already exited is an error.
func stopProcess(process *os.Process, signal syscall.Signal) error {
	if err := process.Signal(signal); err != nil {
		return fmt.Errorf("sending %q to pid %d: %w", signal, process.Pid, err)
	}
	return waitForExit(process, signal.String())
}

func waitForExit(process *os.Process, cause string) error {
	return waitUntil(context.Background(), func() error {
		if process.Signal(syscall.Signal(0)) == nil {
			return fmt.Errorf("pid %d is still running %s after %q", process.Pid, waitTimeout, cause)
		}
		return nil
	})
}

func startCluster(ctx context.Context, config Config) (*cluster, error) {
	directory := filepath.Join(config.OutputDirectory, "demo")
	demo, err := startProcess([]string{
		config.Binary, "demo", "--fault-injection", "--data-dir", directory, "--nodes", strconv.Itoa(config.NodeCount),
		"--ranges", strconv.Itoa(config.RangeCount), "--keys", strconv.Itoa(config.KeyCount), "--value-size", "16",
		"--retention", config.Retention.String(), "--memory", config.Memory,
	}, directory+".log")
	if err != nil {
		return nil, err
	}
	c := &cluster{demo: demo}
	err = waitUntil(ctx, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, c)
	})
	for _, n := range c.Nodes {
		if err == nil {
			n.process, err = os.FindProcess(n.PID)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting the demo: %w", err), c.stopAll())
	}
	return c, nil
}

func (c *cluster) stopAll() error {
	var errs []error
	for _, n := range c.Nodes {
		if n.process != nil {
			errs = append(errs, n.stopWith(syscall.SIGKILL))
		}
	}
	return errors.Join(append(errs, stopProcess(c.demo, syscall.SIGTERM))...)
}

// runCommand runs the binary, and returns its standard output. An error includes the end of its standard error.
func (r *recorder) runCommand(ctx context.Context, gateway history.NodeIndex, arguments ...string) ([]byte, error) {
	const maxMessageBytes = 2000
	output, err := exec.CommandContext(ctx, r.config.Binary, append(arguments, "--host", r.cluster.Nodes[gateway].Address)...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("tidemark %s: %w: %s", arguments[0], err, exit.Stderr[max(0, len(exit.Stderr)-maxMessageBytes):])
	}
	return output, err
}

func (n *node) stopWith(signal syscall.Signal) error {
	process := n.process
	n.process = nil
	return stopProcess(process, signal)
}

// ensureRunning restarts the node if it is down, and otherwise ends any pause.
func (n *node) ensureRunning() (err error) {
	if n.process != nil {
		return n.process.Signal(syscall.SIGCONT)
	}
	n.process, err = startProcess(n.Command, n.DataDirectory+".log")
	return err
}
