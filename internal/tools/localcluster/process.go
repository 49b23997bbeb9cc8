package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process controls one node's command, across restarts. It is safe for concurrent use.
type Process struct {
	cluster *Cluster
	logPath string

	mutex sync.Mutex
	node  Node
	// run is the latest execution of the command. It is not nil once the Process is in its cluster.
	run *execution
}

// execution is one run of a node's command. The flags are guarded by Process.mutex.
type execution struct {
	process *os.Process
	// exited is closed once the process has been reaped and exitErr is set.
	exited         chan struct{}
	exitErr        error
	isExitExpected bool
	isPaused       bool
}

func (e *execution) hasExited() bool {
	select {
	case <-e.exited:
		return true
	default:
		return false
	}
}

// GetNode returns the node's entry in cluster.json. A node that restarts on an empty
// or old disk gets a new ID, which appears here after Cluster.WaitUntilServing.
func (p *Process) GetNode() Node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.node
}

// GetLogPath returns the file that collects the output of all runs.
func (p *Process) GetLogPath() string { return p.logPath }

// IsRunning reports whether the process exists and is not paused.
func (p *Process) IsRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.run.hasExited() && !p.run.isPaused
}

// Kill ends the process with SIGKILL and waits for it. It does nothing if the process has ended.
func (p *Process) Kill() error {
	run, err := p.sendSignal(syscall.SIGKILL)
	if err == nil {
		<-run.exited
	}
	return err
}

// Stop sends SIGTERM and waits for a graceful exit. If ctx ends first, it kills the process.
func (p *Process) Stop(ctx context.Context) error {
	run, err := p.sendSignal(syscall.SIGTERM)
	if err := errors.Join(err, p.Resume()); err != nil {
		return err
	}
	select {
	case <-run.exited:
		return run.exitErr
	case <-ctx.Done():
		return errors.Join(context.Cause(ctx), p.Kill())
	}
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() error {
	_, err := p.sendSignal(syscall.SIGSTOP)
	return err
}

// Resume continues a paused process.
func (p *Process) Resume() error {
	_, err := p.sendSignal(syscall.SIGCONT)
	return err
}

// Restart kills the process if it exists, and runs its command again with the same ports and data directory.
// extraArguments override flags for this run only. Restart does not wait until the node serves.
func (p *Process) Restart(extraArguments ...string) error {
	if err := p.Kill(); err != nil {
		return err
	}
	p.cluster.mutex.Lock()
	defer p.cluster.mutex.Unlock()
	if p.cluster.isClosed {
		return errClosed
	}
	if err := p.startCommand(extraArguments); err != nil {
		return err
	}
	return p.cluster.writeManifestLocked()
}

func (p *Process) sendSignal(signal syscall.Signal) (*execution, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if signal == syscall.SIGSTOP || signal == syscall.SIGCONT {
		p.run.isPaused = signal == syscall.SIGSTOP
	} else if !p.run.hasExited() {
		p.run.isExitExpected = true
	}
	if err := p.run.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return nil, fmt.Errorf("signal the node at %s: %w", p.node.Address, err)
	}
	return p.run, nil
}

func (p *Process) startCommand(extraArguments []string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run != nil && !p.run.hasExited() {
		return fmt.Errorf("the node at %s is already running", p.node.Address)
	}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.node.Command[0], slices.Concat(p.node.Command[1:], extraArguments)...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// Variables that were meant for the launcher would otherwise become flags of the node.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "TIDEMARK_") })

	run := &execution{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent death signal follows the thread that forks, so that thread must outlive the child.
		runtime.LockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			p.finishRun(run, command.Wait())
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	run.process = command.Process
	p.run, p.node.PID = run, command.Process.Pid
	return nil
}

func (p *Process) finishRun(run *execution, exitErr error) {
	p.mutex.Lock()
	run.exitErr = exitErr
	close(run.exited)
	isExpected := run.isExitExpected
	p.mutex.Unlock()
	if !isExpected {
		p.cluster.config.ReportExit(p, exitErr)
	}
}

// checkExit returns an error with the end of the log if the process has ended by itself.
func (p *Process) checkExit() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.run.hasExited() || p.run.isExitExpected {
		return nil
	}
	return fmt.Errorf("the node at %s has exited (%v); its log ends:\n%s", p.node.Address, p.run.exitErr, p.ReadLogTail(20)) //nolint:errorlint // exitErr may be nil.
}

// ReadLogTail returns the last lineCount lines of the log, or the reason why it cannot be read.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.logPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// killAllRuns also ends a process that someone else started from the command in cluster.json.
func (p *Process) killAllRuns() error {
	p.mutex.Lock()
	mayHaveBeenRestarted := p.run.hasExited()
	p.mutex.Unlock()
	if !mayHaveBeenRestarted {
		return p.Kill()
	}
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		processIDs := findProcessIDs(p.GetNode().Command)
		if len(processIDs) == 0 {
			return nil
		}
		for _, processID := range processIDs {
			_ = syscall.Kill(processID, syscall.SIGKILL) // A failure shows as the timeout below.
		}
	}
	return fmt.Errorf("the restarted node at %s did not end after SIGKILL", p.GetNode().Address)
}
