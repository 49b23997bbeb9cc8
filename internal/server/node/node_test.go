package node

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/member"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// singleNode is a cluster of one node on an in-memory file system. It is its own network.
type singleNode struct {
	*Node
	storeLoop, systemLoop *eventloop.Loop
}

func (n *singleNode) Send(_ meta.NodeID, channel meta.Channel, payload []byte) {
	n.Deliver(1, channel, payload)
}

func openSingleNode(t *testing.T, config Config) *singleNode {
	t.Helper()
	fs, source, logger := vfs.NewMem(), hlc.NewSystemSource(), slog.New(slog.DiscardHandler)
	openLog := func(directory string) *raftlog.Log {
		log, err := raftlog.Open(fs, directory)
		testkit.RequireNoError(t, err)
		return log
	}
	initLog := openLog("/system")
	request := system.InitRequest{Nodes: []system.JoinRequest{{StoreID: system.StoreID{1}, Region: "a"}}, FirstMember: 1}
	joined, err := eventloop.Await(t.Context(), func(done func(system.JoinResult, error)) { member.Initialize(initLog, request, done) })
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, initLog.Close())
	storage, err := pebbleengine.Open(pebbleengine.Config{FS: fs, Directory: "/engine", MemoryBytes: 32 << 20, Logger: logger})
	testkit.RequireNoError(t, err)
	ranges, err := joined.DecodeRanges()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, store.Bootstrap(storage, 1, ranges))

	n := &singleNode{storeLoop: eventloop.New(source), systemLoop: eventloop.New(source)}
	storeLog, systemLog := openLog("/store"), openLog("/system")
	n.Node, err = Open(config, Dependencies{
		Time: source, Engine: storage, StoreLog: storeLog, SystemLog: systemLog, Network: n,
		StoreExecutor: n.storeLoop, SystemExecutor: n.systemLoop, Logger: logger, View: joined.View,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() {
		for _, closeResource := range []func() error{n.Store.Close, storeLog.Close, systemLog.Close, storage.Close} {
			testkit.RequireNoError(t, closeResource())
		}
	})
	return n
}

func TestNodeServesPublishesAndDrains(t *testing.T) {
	n := openSingleNode(t, NewConfig(1))
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	for loop, process := range map[*eventloop.Loop]eventloop.ProcessFunc{n.storeLoop: n.ProcessStore, n.systemLoop: n.ProcessSystem} {
		loops.Go(func() {
			if err := loop.Run(ctx, process); err != nil {
				t.Error(err)
			}
		})
	}
	testkit.WaitUntil(t, time.Minute, "the node is live", n.IsLive)
	// A split needs a lease and a range ID from the system group, and ends in its directory.
	testkit.WaitUntil(t, time.Minute, "the range splits", func() bool {
		result := make(chan *meta.Error, 1)
		n.Store.Split([]byte("m"), func(requestErr *meta.Error) { result <- requestErr })
		return <-result == nil
	})
	testkit.WaitUntil(t, time.Minute, "the directory has both halves", func() bool {
		snapshot, _ := n.Member.GetDirectory()
		return snapshot.CountRanges() == 2
	})
	n.StartDraining()
	testkit.WaitUntil(t, time.Minute, "the record is draining", func() bool { return n.GetView().Nodes[0].Membership == meta.MembershipDraining })
}

func TestInboxIsBoundedPerChannel(t *testing.T) {
	config := NewConfig(1)
	config.InboxBytes = 10_000
	n := openSingleNode(t, config)
	for range 100 {
		n.Deliver(1, meta.ChannelRaft, make([]byte, 1000))
	}
	n.Deliver(1, meta.ChannelSnapshot, make([]byte, 20_000))
	if queued := n.queuedBytes[meta.ChannelRaft].Load(); queued < 9000 || queued > config.InboxBytes {
		t.Errorf("the Raft inbox holds %d bytes, expected just below %d", queued, config.InboxBytes)
	}
	if queued := n.queuedBytes[meta.ChannelSnapshot].Load(); queued < 20_000 {
		t.Errorf("the snapshot inbox holds %d bytes, expected one message above the limit", queued)
	}
}

func TestRaftIntakeIsBoundedBetweenSyncs(t *testing.T) {
	config := NewConfig(1)
	config.IntakeBytes = 10_000
	n := openSingleNode(t, config)
	for round := range int64(2) {
		for range 100 {
			n.Deliver(1, meta.ChannelRaft, make([]byte, 1000-messageOverheadBytes))
		}
		if queued, expected := n.queuedBytes[meta.ChannelRaft].Load(), (round+1)*config.IntakeBytes; queued != expected {
			t.Fatalf("%d bytes are accepted after %d syncs, expected %d", queued, round, expected)
		}
		_, err := eventloop.Await(t.Context(), n.intake.Sync)
		testkit.RequireNoError(t, err)
	}
}

func TestNeedsNewIdentity(t *testing.T) {
	for err, expected := range map[error]bool{
		store.ErrStaleDisk: true, system.ErrStaleDisk: true, system.ErrNodeReplaced: true, system.ErrDecommissioned: false,
	} {
		if actual := NeedsNewIdentity(fmt.Errorf("wrapped: %w", err)); actual != expected {
			t.Errorf("NeedsNewIdentity(%q) is %t, expected %t", err, actual, expected)
		}
	}
}
