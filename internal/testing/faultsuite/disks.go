package faultsuite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// runLostDisks gives an empty and an old disk to the system group's leader, and to an ordinary node if there is one.
func runLostDisks(s *session) {
	findTargets := []func() *process{func() *process { return s.readSystemGroup().leader }}
	if s.config.Scale.NodeCount > maxSystemMembers {
		findTargets = append(findTargets, s.findOrdinaryNode)
	}
	for _, findTarget := range findTargets {
		for _, each := range []fault{faultEmptyDisk, faultOldDisk} {
			s.runUnderLoad(s.newLoad(mixedSpec), func() {
				target := findTarget()
				s.logger.Printf("fault: %s", each.name)
				each.inject(s, target)
				s.verifyNewIdentity(target)
			})
		}
		for _, isOld := range []bool{false, true} {
			s.runUnderLoad(s.newLoad(mixedSpec), func() { s.loseDiskWithSecondReplicaDown(findTarget(), isOld) })
		}
	}
}

// loseDiskWithSecondReplicaDown lets the target and a second replica commit writes that the third one lacks.
// If the target then voted with the third replica, those writes would be lost.
func (s *session) loseDiskWithSecondReplicaDown(target *process, isOld bool) {
	const duration = 6 * time.Second
	s.logger.Printf("fault: lost disk (old copy: %t) with a second replica down", isOld)
	shared := slices.DeleteFunc(s.readRanges(), func(listed client.Range) bool { return !slices.Contains(listed.Replicas, target.GetNode().ID) })
	if len(shared) == 0 {
		s.requireNoError(fmt.Errorf("%s has no replica", formatNodes(target)))
	}
	replicas := drawElement(s.random, shared).Replicas
	others := s.listOtherReplicas(replicas, target)
	if len(others) < 2 {
		s.requireNoError(fmt.Errorf("the range on the nodes %v has %d replicas besides the target's, expected 2", replicas, len(others)))
	}
	second, third := others[0], others[1]

	loseDisk := func() { s.eraseDisk(target) }
	if isOld {
		loseDisk = s.copyDisk(target)
		s.sleepFor(oldDiskAge)
	}
	s.isolateNodes(third)
	s.sleepFor(duration)
	s.killNodes(second)
	loseDisk()
	s.clearFaults(third)
	s.restartNode(target)
	s.sleepFor(duration)
	s.verifyNewIdentity(target)
}

// verifyNewIdentity heals the cluster, and expects that the target has joined under a new ID.
func (s *session) verifyNewIdentity(target *process) {
	formerID := target.GetNode().ID
	s.healFaults()
	elapsed := s.waitForReplication()
	s.expectMeasurement(target.GetNode().ID != formerID, "node %d returned as node %d; fully replicated %s later", formerID, target.GetNode().ID, elapsed)
}

func runCorruption(s *session) {
	load := s.newLoad(workload.Spec{})
	load.IsLoaded = true
	s.runUnderLoad(load, func() {
		nodes := s.listMembers()
		s.verifyCorruption(nodes[0], "engine", ".sst", ".run")
		s.verifyCorruption(nodes[1], "log", ".log")
		s.verifyCorruption(nodes[2], "system-log", ".log")
		// This node's data came from snapshots, so it has no log to replay, and a read finds the damage.
		s.verifyCorruption(nodes[0], "engine", ".sst", ".run")
	})
}

// verifyCorruption damages the largest file with one of the suffixes in a directory of the target's store.
// The target must serve only intact rows, and stop with a message that names the file.
func (s *session) verifyCorruption(target *process, directory string, suffixes ...string) {
	s.killNodes(target)
	files := slices.DeleteFunc(listFiles(filepath.Join(target.GetNode().DataDirectory, "store", directory)), func(file dataFile) bool {
		return !slices.Contains(suffixes, filepath.Ext(file.path))
	})
	if len(files) == 0 {
		s.requireNoError(fmt.Errorf("%s has no %s file in %s", formatNodes(target), strings.Join(suffixes, " or "), directory))
	}
	for i, file := range files {
		content, err := os.ReadFile(file.path)
		s.requireNoError(err)
		files[i].sizeBytes = int64(measureUsedBytes(content))
	}
	path := slices.MaxFunc(files, func(a, b dataFile) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) }).path
	s.logger.Printf("corrupt %s", path)
	s.requireNoError(corruptFile(path))

	s.setRetired(target, true)
	s.restartNode(target)
	elapsed := s.waitUntil(formatNodes(target)+" stops", progressTimeout, func(ctx context.Context) error {
		if !target.IsRunning() {
			return nil
		}
		return errors.Join(errors.New("it still runs"), s.scanLocally(ctx, target))
	})
	message := target.ReadLogTail(1)
	s.expectMeasurement(strings.Contains(message, "corrupt") && strings.Contains(message, filepath.Base(path)), "the node stopped after %s with: %s", elapsed, message)

	s.eraseDisk(target)
	s.setRetired(target, false)
	s.verifyNewIdentity(target)
}

// measureUsedBytes ends a log segment at its last block. A reused file has the blocks of an earlier segment after it, which are never read.
func measureUsedBytes(content []byte) int {
	const markerStart, markerEnd = 20, 28
	if !isLogSegment(content) {
		return len(content)
	}
	return bytes.LastIndex(content, content[markerStart:markerEnd])
}

// firstBlockOffset follows the header and the slots of a log segment.
const firstBlockOffset = 12288

func isLogSegment(content []byte) bool {
	return len(content) >= firstBlockOffset && bytes.HasPrefix(content, []byte("TIDELOG\n"))
}

// corruptFile inverts a byte in the middle of a table, or of the blocks of a log segment.
// In a block file it inverts one after each eighth, because a scan does not read the blocks of overwritten versions.
func corruptFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	partCount, usedBytes, startOffset := 2, measureUsedBytes(content), 0
	if isLogSegment(content) {
		startOffset = firstBlockOffset
	} else if filepath.Ext(path) == ".run" {
		partCount = 8
	}
	for index := 1; index < partCount; index++ {
		content[startOffset+(usedBytes-startOffset)*index/partCount] ^= 0xff
	}
	return os.WriteFile(path, content, 0o600)
}

// scanLocally reads all sample keys from a node that has every range. A wrong page fails the scenario, and an error is returned.
func (s *session) scanLocally(ctx context.Context, node *process) error {
	connection, err := dialNode(ctx, node)
	if err != nil {
		return err
	}
	defer connection.Close()
	for firstKey := 0; firstKey < s.config.Scale.KeyCount; firstKey += client.DefaultScanLimit {
		page, err := connection.ScanPage(ctx, client.ScanRequest{Start: getSampleKey(firstKey)},
			client.ReadOptions{Staleness: localcluster.FollowerReadStaleness, Route: client.RouteLocal})
		if err != nil {
			return err
		}
		s.requireNoError(checkPage(page, firstKey, min(client.DefaultScanLimit, s.config.Scale.KeyCount-firstKey)))
	}
	return nil
}
