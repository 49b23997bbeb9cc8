package faults

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func parseFaults(text string) (Faults, error) {
	var faults Faults
	err := json.Unmarshal([]byte(text), &faults)
	return faults, errors.Join(err, faults.Validate())
}

func TestParse(t *testing.T) {
	faults, err := parseFaults(`{"blocked_nodes": [1], "blocked_outgoing": [2], "clock_offset": "-2s", "hold_writes": {"key": "k", "duration": "10s"}}`)
	if err != nil || faults.ClockOffset != Duration(-2*time.Second) || *faults.HoldWrites != (WriteHold{"k", Duration(10 * time.Second)}) {
		t.Fatalf("faults are %+v (error %v)", faults, err)
	}
	if outgoing, incoming := faults.ListBlockedNodes(); !slices.Equal(outgoing, []meta.NodeID{1, 2}) || !slices.Equal(incoming, []meta.NodeID{1}) {
		t.Errorf("outgoing is %v and incoming is %v, expected [1 2] and [1]", outgoing, incoming)
	}
	for _, invalid := range []string{
		`{"blocked_nodes": [0]}`, `{"blocked_nodes": [-1]}`, `{"clock_offset": "soon"}`, `{"clock_offset": 5}`,
		`{"clock_offset": "2000000h"}`, `{"apply_delay": "-1s"}`, `{"hold_writes": {"key": "k"}}`,
	} {
		if _, err := parseFaults(invalid); err == nil {
			t.Errorf("%s was accepted", invalid)
		}
	}
}

func TestStallBlocksSyncUntilCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk Disk
		file, err := disk.WrapFS(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
		testkit.RequireNoError(t, err)
		disk.SetState(true, false)
		results := make(chan error, 1)
		go func() { results <- file.SyncData() }()
		synctest.Wait()
		if len(results) > 0 {
			t.Fatal("a sync finished during the stall")
		}
		disk.SetState(false, false)
		if err := <-results; err != nil {
			t.Error(err)
		}
	})
}
