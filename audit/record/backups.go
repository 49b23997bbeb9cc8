package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
)

// startSpareCluster returns the recorder of a separate node without load or faults.
func (r *recorder) startSpareCluster(ctx context.Context) (*recorder, error) {
	config := r.config
	config.NodeCount, config.RangeCount, config.KeyCount = 1, 1, 1
	config.OutputDirectory = filepath.Join(config.OutputDirectory, "spare")
	if err := os.MkdirAll(config.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, config)
	if err != nil {
		return nil, err
	}
	return newRecorder(config, c), nil
}

// runBackups extends one chain, and restores each of its runs into the spare cluster. A failed backup is no violation.
func (r *recorder) runBackups(ctx context.Context, random *rand.Rand) {
	destination := filepath.Join(r.config.OutputDirectory, fmt.Sprint("backups-", r.getNow()))
	for ; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 2*time.Second, 15*time.Second)) {
		backup := history.Read{Mode: history.ModeExport, Keys: r.keys}
		backup.Gateway, backup.Start = r.chooseNode(random), r.getNow()
		output, err := r.runCommand(ctx, backup.Gateway, "backup", "--to", destination, "--json")
		var run struct {
			Timestamp history.Timestamp `json:"timestamp,string"`
		}
		if backup.End = r.getNow(); err != nil || json.Unmarshal(output, &run) != nil {
			continue
		}
		backup.Timestamp = run.Timestamp
		if backup.Items, err = r.spare.restoreRows(context.WithoutCancel(ctx), destination, run.Timestamp); err != nil {
			backup.Code, backup.Message = history.CodeMalformed, err.Error()
		}
		r.updateHistory(func(h *history.History) { h.Backups = append(h.Backups, backup) })
	}
}

// restoreRows replaces the cluster's rows by those of a backup, and returns them.
func (r *recorder) restoreRows(ctx context.Context, source string, timestamp history.Timestamp) (items []history.Item, err error) {
	var output []byte
	for _, arguments := range [][]string{
		{"delete-range", keyPrefix},
		{"restore", "--from", source, "--prefix", keyPrefix, "--timestamp", formatTimestamp(timestamp)},
		{"export", "-", "--prefix", keyPrefix},
	} {
		if output, err = r.runCommand(ctx, 0, arguments...); err != nil {
			return nil, err
		}
	}
	_, items, err = parseExport(output)
	return items, err
}

// rollBackNode reboots the only node on a snapshot that keeps its seal. It returns a read by a Go client that has written since the snapshot.
func (r *recorder) rollBackNode(ctx context.Context) (history.Call, error) {
	const key, sealName = "rollback", "seal"
	n := r.cluster.Nodes[0]
	snapshot := n.DataDirectory + backupSuffix
	rebootNode := func(changeDisk func() error) error {
		return runSteps(
			func() error { return n.stopWith(syscall.SIGKILL) }, changeDisk,
			func() error { return os.RemoveAll(filepath.Join(n.DataDirectory, "store", "time-anchor")) }, n.ensureRunning,
			func() error { return waitUntil(ctx, func() error { return r.verifyNodeReady(0) }) })
	}
	takeSnapshot := func() error {
		return errors.Join(os.CopyFS(snapshot, os.DirFS(n.DataDirectory)), os.Remove(filepath.Join(snapshot, sealName)),
			os.Link(filepath.Join(n.DataDirectory, sealName), filepath.Join(snapshot, sealName)))
	}
	if err := rebootNode(takeSnapshot); err != nil {
		return history.Call{}, err
	}
	goAPI, err := dialGoClient(n.Address)
	if err != nil {
		return history.Call{}, err
	}
	defer goAPI.db.Close()
	if _, err := goAPI.db.Put(ctx, []byte(key), []byte("after the snapshot"), client.WriteOptions{}); err != nil {
		return history.Call{}, err
	}
	// Another path has no boot marker, as after a reboot.
	restoreSnapshot := func() error {
		n.Command, n.DataDirectory = append(n.Command, "--data-dir", snapshot), snapshot
		return nil
	}
	if err := rebootNode(restoreSnapshot); err != nil {
		return history.Call{}, err
	}
	// The manual promises that the client stops within moments.
	const detectionTimeout = 2 * time.Second
	for deadline := time.Now().Add(detectionTimeout); ; sleepFor(ctx, pollInterval) {
		if call := decodeGoGet(goAPI.db.Get(ctx, []byte(key), client.ReadOptions{})).Call; call.Code != history.CodeOK || time.Now().After(deadline) {
			return call, nil
		}
	}
}
