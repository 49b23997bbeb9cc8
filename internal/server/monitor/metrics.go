package monitor

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// scrapeTimeout bounds the wait for the event loops. A scrape then reports the last sample.
const scrapeTimeout = 500 * time.Millisecond

// nodeCollector reports the node's state at the time of a scrape.
type nodeCollector struct{ monitor *Monitor }

// Describe sends nothing, because the set of metrics depends on who leads the system group.
func (c *nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c *nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	output := metricOutput(metrics)
	config, space := &c.monitor.config, c.monitor.disk.getSpace()
	status := c.monitor.sampleStatus(ctx)
	output.addStoreStatus(status)
	metrics <- c.monitor.lags.getMetric()
	output.addFlag("tidemark_ready", "1 if /readyz succeeds.", c.monitor.CheckReady() == nil)
	output.addGauge("tidemark_store_delay_milliseconds", "How long writes and replication wait for the store's thread. From 2 s, /readyz fails.",
		c.monitor.storeDelay.getDelay(time.Now()).Milliseconds())
	output.addFlag("tidemark_live", "1 if the system group acknowledges this node's heartbeats.", config.Node.IsLive())
	self, _ := config.Node.GetView().GetNode(config.NodeID)
	output.addGauge("tidemark_node_id", "This node's ID.", int64(config.NodeID))
	output.addGauge("tidemark_epoch", "This node's liveness epoch.", int64(self.Epoch))
	output.addGauge("tidemark_disk_available_bytes", "Free space of the data directory's file system.", int64(space.AvailableBytes))
	output.addGauge("tidemark_disk_total_bytes", "Size of the data directory's file system.", int64(space.TotalBytes))
	output.addGauge("tidemark_engine_bytes", "Size of the storage engine's files.", int64(config.Engine.GetDiskBytes()))
	output.addGauge("tidemark_engine_index_bytes", "Indexes and filters of tables in memory. From a seventh of --memory, further tables cost more to read.", config.Engine.GetIndexBytes())
	output.addCounter("tidemark_engine_indirect_seeks_total", "Seeks through the block cache: long scans, and tables whose index is not in memory.", config.Engine.GetIndirectSeekCount())
	output.addCounter("tidemark_engine_rewrites_total", "Slices of the base that were rewritten to free space.", config.Engine.GetRewriteCount())
	output.addWrittenBytes(config)
	// status is outdated while the engine blocks the store's loop.
	output.addFlag("tidemark_engine_overloaded", "1 while writes wait or are refused because checkpoints, merges or compactions are behind.",
		status.History.IsOverloaded || config.Engine.IsOverloaded())

	isLeader := config.Node.Member.GetLeader() == config.NodeID
	output.addFlag("tidemark_system_leader", "1 if this node leads the system group.", isLeader)
	if !isLeader {
		return
	}
	if summary, err := eventloop.Await(ctx, config.Node.Member.GetSummary); err == nil {
		output.addGauge("tidemark_ranges", "Ranges in the cluster. From the system leader only.", int64(summary.RangeCount))
		output.addGauge("tidemark_under_replicated_ranges", "Ranges that lack a live voter that has caught up; at least 1 if the system group does. From the system leader only.", int64(summary.UnderReplicatedCount))
		output.addGauge("tidemark_unavailable_ranges", "Ranges that cannot commit a write. From the system leader only.", int64(summary.UnavailableCount))
		if age := config.GetBackupStatus(&summary).GetAge(); age != nil {
			output.addGauge("tidemark_last_backup_age_seconds", "Age of the last complete backup, if there is one. From the system leader only.", age.GetSeconds())
		}
		missing := prometheus.NewDesc("tidemark_read_only_missing_ranges", "Ranges without a replica on a live node of a read-only region. From the system leader only.", []string{"read_only_region"}, nil)
		for _, region := range summary.ReadOnlyRegions {
			output <- prometheus.MustNewConstMetric(missing, prometheus.GaugeValue, float64(region.MissingRangeCount), string(region.Region))
		}
	}
}

type metricOutput chan<- prometheus.Metric

func (o metricOutput) addStoreStatus(status *store.Status) {
	o.addGauge("tidemark_replicas", "Replicas on this node.", int64(status.ReplicaCount))
	o.addGauge("tidemark_leases", "Ranges that this node serves as leaseholder.", int64(status.LeaseCount))
	o.addGauge("tidemark_writable_leases", "Leases that wait for no predecessor.", int64(status.WritableLeaseCount))
	o.addGauge("tidemark_active_replicas", "Replicas with unfinished work.", int64(status.ActiveCount))
	o.addGauge("tidemark_unserved_replicas", "Replicas that no live leaseholder covers.", int64(status.UnservedCount))
	o.addGauge("tidemark_peers", "Nodes that share a range with this one.", int64(status.PeerCount))
	o.addGauge("tidemark_live_peers", "Peers that exchange heartbeats with this node.", int64(status.LivePeerCount))
	o.addGauge("tidemark_pending_bytes", "Size of the requests that the store has accepted and not answered.", status.PendingBytes)
	o.addGauge("tidemark_cache_rows", "Keys in the read cache.", int64(status.Cache.RowCount))
	o.addGauge("tidemark_cache_live_bytes", "Size of the newest versions and key lists in the read cache.", int64(status.Cache.LiveBytes))
	o.addCounter("tidemark_cache_misses_total", "Key lookups and span reads that went to the storage engine.", status.Cache.EngineReadCount)
	o.addGauge("tidemark_history_buffer_bytes", "Size of the write buffers.", status.History.BufferBytes)
	o.addGauge("tidemark_history_generations", "Sorted runs of versions that have not been merged into the base.", int64(status.History.SortedRunCount))
	o.addGauge("tidemark_history_generation_bytes", "Size of the versions in those sorted runs.", status.History.SortedRunBytes)
	o.addCounter("tidemark_history_expiries_total", "Merges of expired sorted runs into the base.", status.ExpiryCount)
	o.addCounter("tidemark_history_joins_total", "Merges that have reduced the number of sorted runs.", status.RunMergeCount)
	o.addCounter("tidemark_history_postponed_merges_total", "Merges that have found too little disk space.", status.NoSpaceCount)
	o.addFlag("tidemark_clock_healthy", "1 if the wall clock is within the clock bound of the cluster time.", status.IsClockHealthy)
	o.addGauge("tidemark_clock_offset_milliseconds", "The wall clock minus the cluster time.", status.WallClockOffset.Milliseconds())
	o.addGauge("tidemark_clock_step_pending_seconds", "The step of the cluster time that waits for 'tidemark clock confirm' or 'reject', or 0.", int64(status.PendingClockStep.Seconds()))
	o.addFlag("tidemark_disk_low", "1 while the disk is nearly full.", status.IsDiskLow)
	o.addFlag("tidemark_disk_stalled", "1 while a sync is overdue.", status.IsDiskStalled)
	o.addDegradation(status.Degradation)
	o.addCounter("tidemark_elections_total", "Raft elections started.", status.ElectionCount)
	o.addCounter("tidemark_lease_takeovers_total", "Leases taken over.", status.TakeoverCount)
	o.addCounter("tidemark_lease_transfers_total", "Leases handed to another node.", status.TransferCount)
	o.addGauge("tidemark_stuck_transactions", "Prepared parts of transactions whose decision is overdue.", int64(status.StuckTransactionCount))
	o.addCounter("tidemark_transaction_recoveries_total", "Transaction attempts that this node has begun to decide without their coordinator.", status.TransactionRecoveryCount)
	o.addCounter("tidemark_splits_total", "Ranges split.", status.SplitCount)
	o.addCounter("tidemark_range_merges_total", "Ranges merged into their left neighbor.", status.RangeMergeCount)
	o.addCounter("tidemark_aborted_range_merges_total", "Attempts to merge two ranges that have failed.", status.AbortedRangeMergeCount)
	o.addCounter("tidemark_snapshots_total", "Range snapshots.", status.SnapshotCount)
	o.addGauge("tidemark_catch_up_queue_bytes", "Disk space of the log entries that this node keeps for peers that have missed them.", status.CatchUpQueueBytes)
	o.addCounter("tidemark_catch_up_entries_total", "Log entries that have arrived in catch-up streams.", status.CatchUpEntryCount)
	o.addCounter("tidemark_delayed_appends_total", "Times that the entries of a range waited for the credit of a slow follower.", status.DelayedAppendCount)
	o.addCounter("tidemark_full_updates_total", "Full closed timestamp updates.", status.FullUpdateCount)
}

func (o metricOutput) addGauge(name, help string, value int64) {
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func (o metricOutput) addCounter(name, help string, value uint64) {
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (o metricOutput) addDegradation(degradation *peerhealth.Degradation) {
	description := prometheus.NewDesc("tidemark_degraded", "1 for the cause for which leases are kept off this node.", []string{"cause"}, nil)
	for cause := range peerhealth.CauseCount {
		value := 0.0
		if degradation != nil && degradation.Cause == cause {
			value = 1
		}
		o <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, cause.String())
	}
}

func (o metricOutput) addFlag(name, help string, isSet bool) {
	if isSet {
		o.addGauge(name, help, 1)
	} else {
		o.addGauge(name, help, 0)
	}
}

func (o metricOutput) addWrittenBytes(config *Config) {
	description := prometheus.NewDesc("tidemark_disk_bytes_written_total", "Bytes written to logs and tables.", []string{"purpose"}, nil)
	addCounter := func(purpose string, sizeBytes uint64) {
		o <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(sizeBytes), purpose)
	}
	addCounter("log", config.StoreLog.GetWrittenBytes()+config.SystemLog.GetWrittenBytes())
	for purpose := range engine.PurposeCount {
		addCounter(purpose.String(), config.Engine.GetWrittenBytes(purpose))
	}
}
