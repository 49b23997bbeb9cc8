package record

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// createCluster erases the demo's nodes, and initializes an empty cluster on the first nodeCount of them. It does not wait for `init` to return.
// A single node runs without --join until admitNodes.
func (in *injection) createCluster(nodeCount int) error {
	var addresses, splitKeys []string
	for _, n := range in.cluster.Nodes {
		addresses = append(addresses, n.Address)
	}
	for _, n := range in.cluster.Nodes {
		n.Command = append(n.Command, "--join", strings.Join(addresses, ","))
	}
	for i := 1; i < in.config.RangeCount; i++ {
		splitKeys = append(splitKeys, in.keys[i*len(in.keys)/in.config.RangeCount])
	}
	splitKeysPath := filepath.Join(in.config.OutputDirectory, "split-keys.txt")
	startNodes := in.narrowTo(in.nodes[:nodeCount]...).startNodes
	if nodeCount == 1 {
		startNodes = func() error { return in.startFirstNode() }
	}
	if err := runSteps(in.eraseDisk, startNodes, func() error {
		return os.WriteFile(splitKeysPath, []byte(strings.Join(splitKeys, "\n")), 0o600)
	}); err != nil {
		return err
	}
	in.setInitialItems(nil)
	in.faultRequests.Go(func() { // It may lose its node. If it creates no cluster, waitForWrite fails.
		_, _ = in.runCommand(in.ctx, 0, "init", "--nodes", strconv.Itoa(nodeCount), "--split-keys", splitKeysPath)
	})
	return nil
}

// startNodes starts the affected nodes, and waits until their processes answer.
func (in *injection) startNodes() error {
	return in.forEachNode(func(index history.NodeIndex, n *node) error {
		if err := n.ensureRunning(); err != nil {
			return err
		}
		return waitUntil(in.ctx, func() error {
			_, _, err := in.exchangeHTTP(index, "/healthz", nil)
			return err
		})
	})
}

// startFirstNode starts it with a --join that names only seeds, for this run.
func (in *injection) startFirstNode(seeds ...history.NodeIndex) error {
	n := in.cluster.Nodes[0]
	defer func(command []string) { n.Command = command }(n.Command)
	for index := slices.Index(n.Command, "--join"); index >= 0; index = slices.Index(n.Command, "--join") {
		n.Command = slices.Concat(n.Command[:index], n.Command[index+2:])
	}
	for _, seed := range seeds {
		n.Command = append(n.Command, "--join", in.cluster.Nodes[seed].Address)
	}
	return in.narrowTo(0).startNodes()
}

// admitNodes restarts a single node with a --join that names the second.
func (in *injection) admitNodes() error {
	return runSteps(in.narrowTo(0).terminateNodes, func() error { return in.startFirstNode(1) })
}

// putKey records one put over HTTP, and returns an error unless it is acknowledged.
func (r *recorder) putKey(gateway history.NodeIndex, key string) error {
	write := r.createPut(key)
	call := r.sendWrite(selectHTTP(gateway), &write, "")
	r.addWrite(write)
	return convertToError(call, "a put of "+key)
}

// runWithWriters runs the steps while HTTP clients write all keys through the first three nodes. The load's other clients need a cluster to connect to.
func (in *injection) runWithWriters(steps ...func() error) error {
	const writerCount = 32
	return in.runWithWorkers(writerCount, func(ctx context.Context, writerIndex int) {
		random := rand.New(rand.NewPCG(in.config.Seed, uint64(writerIndex)))
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			_ = in.putKey(history.NodeIndex(writerIndex%replicaCount), chooseElement(random, in.keys...)) // The history has the result.
		}
	}, steps...)
}

func (in *injection) waitForWrite() error {
	return waitUntil(in.ctx, func() error { return in.putKey(0, chooseElement(in.random, in.keys...)) })
}

// loseDiskOfNewCluster erases a disk at the first acknowledgement, mostly that of the node that received `init`.
func (in *injection) loseDiskOfNewCluster() error {
	lost := in.narrowTo(chooseElement[history.NodeIndex](in.random, 0, 0, 1, 2))
	if err := in.createCluster(len(in.nodes)); err != nil {
		return err
	}
	return in.runWithWriters(in.waitForWrite, lost.eraseDisk, lost.healNodes)
}

// loseDiskOfGrowingCluster erases a disk at the first acknowledgement after a third node has joined, mostly that of the first node.
func (in *injection) loseDiskOfGrowingCluster() error {
	lost := in.narrowTo(chooseElement[history.NodeIndex](in.random, 0, 0, 0, 1, 2))
	waitForThirdNode := func() error {
		_, err := waitForSelection(in.ctx, func() []history.NodeIndex {
			joined := in.listNodes(func(index history.NodeIndex) bool {
				call, reply := in.sendRequest(index, "/v1/status/node", nil)
				return call.HTTPStatus == http.StatusOK && reply.Status.Node.ID != 0
			})
			return joined[min(len(joined), replicaCount-1):]
		})
		return err
	}
	if err := in.createCluster(1); err != nil {
		return err
	}
	delay := in.createDelay(0, 2*time.Second)
	return in.runWithWriters(
		in.waitForWrite, delay, in.narrowTo(1).startNodes, in.admitNodes, in.waitForWrite, delay, in.narrowTo(2).startNodes, waitForThirdNode,
		in.waitForWrite, lost.eraseDisk, lost.healNodes,
	)
}

// restoreDiskOfSingleNode restores the first node from the time when it was a majority by itself, and starts it before the others.
func (in *injection) restoreDiskOfSingleNode() error {
	first := in.narrowTo(0)
	others, delay := first.selectOthers(), in.createDelay(0, 2*time.Second)
	if err := in.createCluster(1); err != nil {
		return err
	}
	return in.runWithWriters(
		in.waitForWrite, delay, first.backUpDisk, others.startNodes, in.admitNodes, func() error { return waitUntil(in.ctx, in.verifyNodesReady) }, delay,
		others.killNodes, first.restoreDisk, first.startNodes, in.createDelay(5*time.Second, 10*time.Second),
	)
}

// runCopyAlone starts a copy from the time when the first node was alone, without --join, while the others are down. When they return,
// the copy must exit, and they must keep every write. The copy gets no request: the manual counts it as a restore of every node.
func (in *injection) runCopyAlone() error {
	first, n := in.narrowTo(0), in.cluster.Nodes[0]
	others, delay := first.selectOthers(), in.createDelay(0, 2*time.Second)
	if err := in.createCluster(1); err != nil {
		return err
	}
	if err := in.runWithWriters(
		in.waitForWrite, delay, first.backUpDisk, others.startNodes, in.admitNodes, func() error { return waitUntil(in.ctx, in.verifyNodesReady) }, delay,
		others.killNodes, first.restoreDisk,
	); err != nil {
		return err
	}
	if err := runSteps(func() error { return in.startFirstNode() }, in.createDelay(time.Second, 10*time.Second), others.startNodes, func() error {
		return waitForExit(n.process, "the return of the other nodes")
	}); err != nil {
		return err
	}
	n.process = nil
	return os.RemoveAll(n.DataDirectory)
}
