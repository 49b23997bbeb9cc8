// Package localcluster runs a cluster on this machine, one process per node, for the demo,
// benchmarks and tests. It also defines cluster.json.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// seedCount is the number of nodes in every --join list: two in each default region.
const seedCount = 6

var errClosed = errors.New("the cluster is closed")

// Cluster is a set of node processes that end with Close, or with the process that started them.
// It is safe for concurrent use.
type Cluster struct {
	config        Config
	credentials   credentials
	directoryLock io.Closer
	isReopened    bool
	// hasMovedNode is true if a node of a reopened cluster has got another port.
	hasMovedNode bool

	// mutex is taken before any Process.mutex.
	mutex  sync.Mutex
	ports  *portPool
	layout layout
	// processes[i] runs layout.Nodes[i].
	processes []*Process
	// isPublished is true once cluster.json exists. From then on, the file follows every change.
	isPublished bool
	isClosed    bool
}

// Start creates or reopens the cluster in config.Directory. It returns once every range serves,
// the sample is visible to three-second-old reads, and cluster.json is written. ctx bounds only the call.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config.applyDefaults()
	err := config.Validate()
	if err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, ports: newPortPool(config.PrefersDefaultPorts, port(config.BasePort))}
	if cluster.directoryLock, err = atomicfile.LockDirectory(config.Directory); err != nil {
		return nil, err
	}
	if err = cluster.startProcesses(); err == nil {
		err = cluster.completeStartup(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) startProcesses() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.layout, err = loadLayout(&c.config); err != nil {
		return err
	}
	c.isReopened = c.layout.IsLoaded
	// A process that waits for cluster.json must not find that of the previous run.
	if err := os.Remove(c.GetManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.credentials, err = prepareCredentials(&c.config); err != nil {
		return err
	}
	formerNodes := slices.Clone(c.layout.Nodes)
	if err := c.layout.assignPorts(c.ports); err != nil {
		return err
	}
	c.hasMovedNode = c.isReopened && !slices.Equal(formerNodes, c.layout.Nodes)
	if err := c.writeLayoutLocked(); err != nil {
		return err
	}
	for index := range c.layout.Nodes {
		c.config.ReportProgress(Progress{Stage: "Starting nodes", DoneCount: index + 1, TotalCount: len(c.layout.Nodes)})
		if err := c.startProcessLocked(index); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) formatSeedsLocked() string {
	var seeds []string
	for _, seed := range c.layout.Nodes[:min(seedCount, len(c.layout.Nodes))] {
		seeds = append(seeds, seed.Port.getAddress())
	}
	return strings.Join(seeds, ",")
}

func (c *Cluster) startProcessLocked(index int) error {
	node := Node{
		Region:        c.layout.Nodes[index].Region,
		Address:       c.layout.Nodes[index].Port.getAddress(),
		HTTPAddress:   c.layout.Nodes[index].Port.getHTTPAddress(),
		DataDirectory: filepath.Join(c.config.Directory, fmt.Sprintf("node-%d", index+1)),
	}
	node.Command = []string{
		c.config.Executable, "start", "--data-dir", node.DataDirectory, "--region", string(node.Region),
		"--listen", node.Address, "--http", node.HTTPAddress, "--join", c.formatSeedsLocked(),
	}
	if c.config.HasTLS {
		node.Command = append(node.Command, "--certs-dir", c.credentials.directory)
	}
	node.Command = slices.Concat(node.Command, c.config.buildTuningArguments(len(c.layout.Nodes)), c.config.NodeArguments)
	process := &Process{cluster: c, node: node, logPath: node.DataDirectory + ".log"}
	if err := process.startCommand(nil); err != nil {
		return err
	}
	c.processes = append(c.processes, process)
	return nil
}

// AddNode starts one more node, and waits until it has joined the cluster. To add a second node, it restarts the first.
func (c *Cluster) AddNode(ctx context.Context, region meta.Region) (*Process, error) {
	process, err := c.startAdditionalProcess(region)
	if err != nil {
		return nil, err
	}
	if processes := c.ListProcesses(); processes[1] == process {
		if err := c.restartWithSeeds(ctx, processes[0]); err != nil {
			return nil, err
		}
	}
	return process, process.WaitUntilReady(ctx)
}

// restartWithSeeds brings the --join of a process up to date, because a single node admits no other until that names one.
func (c *Cluster) restartWithSeeds(ctx context.Context, process *Process) error {
	if err := process.Stop(ctx); err != nil {
		return err
	}
	command := slices.Clone(process.GetNode().Command)
	c.mutex.Lock()
	command[slices.Index(command, "--join")+1] = c.formatSeedsLocked()
	c.mutex.Unlock()
	process.mutex.Lock()
	process.node.Command = command
	process.mutex.Unlock()
	return process.Restart()
}

func (c *Cluster) startAdditionalProcess(region meta.Region) (*Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, errClosed
	}
	nodePort, err := c.ports.allocatePort()
	if err != nil {
		return nil, err
	}
	index := len(c.processes)
	c.layout.Nodes = append(c.layout.Nodes[:index], nodeLayout{Region: region, Port: nodePort})
	if err := c.writeLayoutLocked(); err != nil {
		return nil, err
	}
	if err := c.startProcessLocked(index); err != nil {
		return nil, err
	}
	return c.processes[index], nil
}

// ListProcesses returns every node's process, running or not, in the order of creation.
func (c *Cluster) ListProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.processes)
}

// FindProcess returns the process of the node with the given ID, or nil.
func (c *Cluster) FindProcess(nodeID meta.NodeID) *Process {
	for _, process := range c.ListProcesses() {
		if process.GetNode().ID == nodeID {
			return process
		}
	}
	return nil
}

// IsReopened reports whether the directory held a complete cluster before Start.
func (c *Cluster) IsReopened() bool { return c.isReopened }

// GetManifestPath returns the path of cluster.json.
func (c *Cluster) GetManifestPath() string { return filepath.Join(c.config.Directory, ManifestName) }

// GetManifest returns the content of cluster.json.
func (c *Cluster) GetManifest() Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getManifestLocked()
}

func (c *Cluster) getManifestLocked() Manifest {
	manifest := Manifest{CertsDirectory: c.credentials.directory, Sample: c.layout.Sample}
	for _, process := range c.processes {
		manifest.Nodes = append(manifest.Nodes, process.GetNode())
	}
	return manifest
}

func (c *Cluster) writeManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeManifestLocked()
}

func (c *Cluster) writeManifestLocked() error {
	if !c.isPublished {
		return nil
	}
	return writeJSONFile(c.GetManifestPath(), c.getManifestLocked())
}

func (c *Cluster) writeLayoutLocked() error {
	return writeJSONFile(filepath.Join(c.config.Directory, layoutName), c.layout)
}

// Close kills every node and waits for them. It keeps the directory. Acknowledged writes are
// durable, and a graceful stop would only wait for other nodes to take leases.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	var group errgroup.Group
	for _, process := range c.processes {
		group.Go(process.killAllRuns)
	}
	return errors.Join(group.Wait(), c.ports.Close(), c.directoryLock.Close())
}
