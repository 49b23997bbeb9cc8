package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// parts holds the parts of a store by feature, from the lowest to the highest. Each owns its state, and points to the parts
// that it uses, all of which precede it; TestPartsAreLayered checks that.
// A call in the other direction is a function field. A replica is data, and points to no part.
type parts struct {
	environment

	// parts_services.go
	serviceParts

	// parts_protocol.go and parts_transactions.go
	requestParts
	lockParts
	splitParts
	readParts
	leaseParts
	replicationParts
	writeParts
	transactionParts
	restartCheckParts
	retentionParts

	// parts_drivers.go
	pipelineParts
	persistenceParts
	supervisionParts
}

func (p *parts) connectParts() {
	p.connectServiceParts(&p.environment)
	p.connectRequestParts(&p.environment)
	p.connectLockParts(&p.environment)
	p.connectSplitParts(&p.environment)
	p.connectReadParts(&p.environment)
	p.connectLeaseParts(&p.environment)
	p.connectReplicationParts(&p.environment)
	p.connectWriteParts(&p.environment)
	p.connectTransactionParts(&p.environment)
	p.connectRestartCheckParts(&p.environment)
	p.connectRetentionParts(&p.environment)
	p.connectPipelineParts(&p.environment)
	p.connectPersistenceParts(&p.environment)
	p.connectSupervisionParts(&p.environment)
}

func (s *Store) initializeTransfers() {
	environment := snapshot.Environment{
		GetTime:         func() hlc.Instant { return s.now },
		RunInBackground: s.runInBackground,
		Throttle:        &snapshot.Throttle{MinBytesPerSecond: s.config.SnapshotBytesPerSecond},
		Send: func(to meta.NodeID, payload []byte) {
			if s.err == nil {
				s.deps.Network.Send(to, meta.ChannelSnapshot, payload)
			}
		},
	}
	s.destination.delegations = map[meta.RangeID]*delegation{}
	s.outgoing = snapshot.Sender{
		Environment: environment, Source: &s.sources, ClusterVersions: s.deps.Versions,
		MaxChunkBytes: s.config.SnapshotChunkBytes, MemoryBytes: s.config.IncomingSnapshotBytes,
	}
	s.incoming = snapshot.Receiver{
		Environment: environment, Destination: &s.destination,
		Stager: s.storage.versions.GetStager(), Unversioned: s.storage.versions.GetUnversioned(),
		MemoryBytes: s.config.IncomingSnapshotBytes, Logger: s.deps.Logger,
	}
	s.queues = catchup.Sender{
		Environment: environment, Source: &s.queueSource, Disk: s.deps.Engine, Logger: s.deps.Logger,
		GetLimits: s.getCatchUpLimits, AfterSync: s.log.AfterSync, Generation: s.config.Generation,
		HistoryID: wire.AppendInt(slices.Clone(s.config.StoreID[:]), s.config.GenerationStart),
	}
	s.streams = catchup.Receiver{
		Environment: environment, Destination: &s.streamDestination, Logger: s.deps.Logger, MemoryBytes: s.config.IncomingSnapshotBytes,
	}
}
