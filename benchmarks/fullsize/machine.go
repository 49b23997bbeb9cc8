package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

const (
	nodePort, httpPort, historyPort = "7400", "7500", "7600"
	valueBytes                      = 1000
)

var regions = []meta.Region{"us-east", "us-west", "eu-west"}

// machine is a server if serverIndex is not negative, a generator if generatorIndex is not, and otherwise the coordinator.
type machine struct {
	*settings
	serverIndex, generatorIndex int
	// mutex guards server, which a fault changes while the samplers read it.
	mutex  sync.Mutex
	server serverState
}

// serverState is what a server keeps between the steps.
type serverState struct {
	Node               harness.Node
	DiskBytesPerSecond float64
}

func getRegion(index, hostCount int) meta.Region { return regions[index*len(regions)/hostCount] }

// describeServer returns the addresses and the region of a node.
func (s *settings) describeServer(index int) *harness.Node {
	host := s.servers[index]
	return &harness.Node{Region: getRegion(index, len(s.servers)), Address: net.JoinHostPort(host, nodePort), HTTPAddress: net.JoinHostPort(host, httpPort)}
}

func (s *settings) getListenAddress(port string) string {
	return net.JoinHostPort(cmp.Or(s.listenHost, s.host), port)
}

func (m *machine) getStatePath() string { return filepath.Join(m.dataDirectory, "server.json.gz") }
func (m *machine) getManifestPath() string {
	return filepath.Join(m.dataDirectory, localcluster.ManifestName)
}

// startCluster starts the nodes on their data directories. The coordinator initializes the cluster the first time, and returns once all nodes are ready.
func (m *machine) startCluster(ctx context.Context) error {
	switch {
	case m.serverIndex >= 0:
		diskRate, err := harness.MeasureDiskRate(m.dataDirectory)
		m.server.DiskBytesPerSecond = diskRate
		return cmp.Or(err, m.startNode())
	case m.generatorIndex >= 0:
		return m.writeManifest()
	}
	// The coordinator's manifest marks the cluster as initialized.
	if _, err := os.Stat(m.getManifestPath()); errors.Is(err, os.ErrNotExist) {
		if err := m.initializeCluster(ctx); err != nil {
			return err
		}
	}
	for index := range m.servers {
		if err := m.describeServer(index).WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) initializeCluster(ctx context.Context) error {
	// The servers measure their disks before they start their nodes.
	if err := retry.RepeatAttempt(ctx, func(error) bool { return true }, func() error {
		_, err := m.describeServer(0).ReadMetric(ctx, "process_start_time_seconds")
		return err
	}); err != nil {
		return err
	}
	splitKeys, err := m.runTidemark(ctx, nil, "bench", "split-keys", fmt.Sprint("--keys=", m.keyCount), fmt.Sprint("--ranges=", m.rangeCount))
	if err != nil {
		return err
	}
	if _, err := m.runTidemark(ctx, splitKeys, "init", "--host", m.describeServer(0).Address, fmt.Sprint("--nodes=", len(m.servers)), "--split-keys=-", "--timeout=5m"); err != nil {
		return err
	}
	return m.writeManifest()
}

func (m *machine) writeManifest() error {
	var manifest localcluster.Manifest
	for index := range m.servers {
		manifest.Nodes = append(manifest.Nodes, localcluster.Node(*m.describeServer(index)))
	}
	return writeJSON(m.getManifestPath(), manifest)
}

// startNode starts --tidemark, which may be another binary than the node ran before.
func (m *machine) startNode() error {
	var seeds []string
	for region := range regions {
		seeds = append(seeds, m.describeServer(region*len(m.servers)/len(regions)).Address)
	}
	node := m.describeServer(m.serverIndex)
	node.DataDirectory = filepath.Join(m.dataDirectory, "node")
	// The offsets are spread over 100 ms in both directions.
	clockOffset := time.Duration(m.serverIndex*37%201-100) * time.Millisecond
	securityFlag := "--insecure"
	if m.certsDirectory != "" {
		securityFlag = "--certs-dir=" + m.certsDirectory
	}
	node.Command = append([]string{
		m.executable, "start", "--data-dir", node.DataDirectory, "--region", string(node.Region), "--join", strings.Join(seeds, ","),
		"--listen", m.getListenAddress(nodePort), "--http", m.getListenAddress(httpPort), "--advertise", node.Address,
		securityFlag, "--fault-injection", "--retention=1m", "--memory", m.memory, fmt.Sprint("--simulated-clock-offset=", clockOffset),
	}, strings.Fields(m.nodeFlags)...)
	if err := node.StartProcess(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.server.Node = *node
	return writeJSON(m.getStatePath(), m.server)
}

func (m *machine) getNode() *harness.Node {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.server.Node
	return &node
}

// stopCluster kills the node, and copies its log to the results. The data stays.
func (m *machine) stopCluster(ctx context.Context) error {
	if m.serverIndex < 0 {
		return nil
	}
	if err := readJSON(m.getStatePath(), &m.server); err != nil {
		return err
	}
	if err := m.getNode().StopProcess(ctx, syscall.SIGKILL); err != nil {
		return err
	}
	nodeLog, err := os.ReadFile(m.getNode().DataDirectory + ".log")
	if err != nil {
		return err
	}
	// The PID may soon belong to another process.
	return errors.Join(os.Remove(m.getStatePath()), writeFile(filepath.Join(m.outputDirectory, filepath.Base(m.dataDirectory)+".log.gz"), nodeLog))
}

// runTidemark returns the command's standard output, also if it fails.
func (s *settings) runTidemark(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, s.executable, arguments...)
	if s.certsDirectory != "" {
		command.Env = append(os.Environ(), "TIDEMARK_CERTS_DIR="+s.certsDirectory)
	}
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("tidemark %s: %w\n%.2000s", arguments[0], err, &errorOutput)
	}
	return output, err
}

// sleepUntil takes a time after the start of the phase.
func (m *machine) sleepUntil(ctx context.Context, elapsed time.Duration) error {
	return retry.SleepFor(ctx, time.Until(m.startAt.Add(elapsed)))
}
