package admin

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/support/asynclog"
)

const maxConcurrentScrapes = 4

func (s *Server) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// collector reads the layers' statistics at each scrape, so that the data path
// pays nothing for metrics.
type collector struct{ server *Server }

// NewCollector returns the metrics of source, without a listener.
func NewCollector(config Config, source observedNode) prometheus.Collector {
	return collector{&Server{config: config, node: source, monitor: source.Monitor()}}
}

// Describe implements prometheus.Collector. It declares an unchecked collector.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sink, stats := metricSink(metrics), c.server.monitor.ReadStats()
	sink.addCluster(c.server.buildStatus(stats), stats)
	sink.addFlag("isolated", c.server.node.CheckIsolation() != nil, "Whether the node reaches no leader, while most members or most coordinators are silent.")
	if !stats.IsMissing {
		sink.addOwnership(stats)
		sink.addSessions(stats)
		sink.addLimits(stats.ListLimits())
		sink.addReplication(stats)
		sink.addOwnerLog(stats)
		sink.addFeed(stats)
		sink.addTransport(stats)
	}
	if getStats := c.server.config.GetClientStats; getStats != nil {
		sink.addClients(getStats())
	}
}

type metricSink chan<- prometheus.Metric

func (m metricSink) addMetric(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("roamkv_"+name, help, nil, labels), valueType, value)
}

func (m metricSink) addCounter(name string, value uint64, help string) {
	m.addMetric(name+"_total", help, prometheus.CounterValue, float64(value), nil)
}

func (m metricSink) addGauge(name string, value int, help string) {
	m.addMetric(name, help, prometheus.GaugeValue, float64(value), nil)
}

func (m metricSink) addFlag(name string, isSet bool, help string) {
	value := 0
	if isSet {
		value = 1
	}
	m.addGauge(name, value, help)
}

func (m metricSink) addCluster(status Status, stats monitor.Stats) {
	m.addMetric("build_info", "Always 1; the label has the release.", prometheus.GaugeValue, 1, prometheus.Labels{"version": status.Self.Version})
	m.addFlag("ready", status.Self.IsReady, "Whether the node can serve.")
	m.addCounter("log_dropped_records", asynclog.GetDroppedCount(), "Log records that the process lost, because their destination was blocked or failed.")
	m.addFlag("lease_valid", stats.HasLease, "Whether the node has a lease.")
	m.addFlag("leader", status.Leader == status.Self.Name, "Whether the node leads the coordinators.")
	m.addFlag("cluster_healthy", status.State == StateHealthy || status.State == StateStandby, "Whether the cluster's state is healthy or standby.")
	m.addStandby(status.Standby)
	m.addClocks(status.Clocks)
	m.addGauge("members", len(status.Nodes), "Members of the cluster.")
	m.addGauge("members_ephemeral", status.CountEphemeralMembers(), "Members that only own records.")
	m.addFlag("ephemeral", status.Self.IsEphemeral, "Whether this node is ephemeral.")
	self := status.FindMember(status.Self.Name)
	m.addFlag("owner_log_open", self != nil && len(self.LogHolders) > 0, "Whether the map lists an open log of this node.")
	demoted := slices.DeleteFunc(slices.Clone(status.Nodes), func(member Member) bool { return len(member.Demotion) == 0 })
	m.addGauge("members_demoted", len(demoted), "Members that are exempt from roles because they are slow, flap or have a bad disk.")
	m.addFlag("demoted", slices.ContainsFunc(demoted, func(member Member) bool { return member.Name == status.Self.Name }), "Whether this node is demoted.")
	m.addGauge("map_epoch", int(status.Epoch), "Epoch of the node's cluster map.")
	m.addGauge("partitions", status.Partitions, "Partitions of the cluster.")
	m.addGauge("partitions_unavailable", status.Health.UnavailablePartitions, "Partitions without a write quorum.")
	m.addGauge("partitions_degraded", status.Health.DegradedPartitions, "Partitions that lack a copy.")
	m.addGauge("partitions_reconfiguring", status.Health.ReconfiguringPartitions, "Partitions that are changing their voters.")
	m.addGauge("tolerated_failures", status.Health.ToleratedFailures, "Nodes that can now fail at once without the loss of an acknowledged write.")
	m.addGauge("owner_logs", status.Health.Logs, "Owner logs of the cluster.")
	m.addGauge("owner_logs_sealed", status.Health.SealedLogs, "Logs of expelled owners that are being recovered.")
	m.addGauge("owner_logs_blocked", status.Health.BlockedLogs, "Sealed logs whose records wait for a holder's node.")
	if stats.IsMissing {
		return
	}
	m.addGauge("unreachable_peers", len(stats.Links.UnreachablePeers), "Members that do not answer this node.")
	m.addGauge("relayed_peers", len(stats.Links.RelayedPeers), "Members that this node reaches only through another.")
	m.addCounter("relayed_frames", stats.Links.ForwardedFrames, "Frames that this node passed on between two others.")
	m.addFlag("in_minority", stats.Links.IsInMinority, "Whether this node lacks a direct link to most members, and so stays out of the cluster.")
	m.addFlag("cluster_overloaded", stats.Links.IsClusterOverloaded, "Whether most members answer their peers late.")
	m.addCounter("joins", stats.Membership.Joins, "Incarnations of this process; more than one means that it was expelled.")
	m.addCounter("expulsions", stats.Membership.Expulsions, "Expulsions of any member that this node saw.")
	m.addCounter("leader_changes", stats.Membership.LeaderChanges, "Changes of leader that this node saw.")
}

func (m metricSink) addOwnership(stats monitor.Stats) {
	owner := stats.Ownership
	m.addGauge("owned_records", owner.OwnedRecords, "Records in the node's memory.")
	m.addGauge("owned_bytes", int(owner.OwnedBytes), "Size of the records in the node's memory.")
	m.addGauge("handles", owner.Handles, "Records that a handle holds.")
	m.addGauge("unverified_handles", owner.UnverifiedHandles, "Handles that wait to resume after an expulsion.")
	m.addCounter("resumed_handles", owner.ResumedHandles, "Handles that resumed after an expulsion.")
	m.addGauge("directory_entries", owner.DirectoryEntries, "Keys that the node tracks as their home.")
	m.addGauge("rebuilding_directories", owner.RebuildingPartitions, "Partitions whose directory awaits reports.")
	m.addGauge("pending_requests", owner.PendingRequests+stats.WaitingRequests, "Requests in progress.")
	m.addCounter("operations", owner.Operations, "Operations on records that the node owned.")
	m.addCounter("forwarded_operations", owner.ForwardedOperations, "Operations run for other nodes.")
	m.addCounter("commits", owner.Commits, "Committed writes of records.")
	m.addCounter("read_confirmations", owner.Confirmations, "Quorum rounds that stood in for the lease.")
	m.addCounter("lookups", owner.Lookups, "Requests sent to a home.")
	m.addCounter("lookup_retries", owner.LookupRetries, "Lookups that were repeated.")
	m.addCounter("moves_in", owner.MovesIn, "Records received from their previous owner.")
	m.addCounter("moves_out", owner.MovesOut, "Records handed to their next owner.")
	m.addCounter("loads", owner.Loads, "Records loaded from their replicas.")
	m.addCounter("releases", owner.Releases, "Records released from memory.")
	m.addCounter("refusals", owner.Refusals, "Requests refused at a limit.")
	m.addCounter("timeouts", owner.Timeouts, "Requests that timed out.")
	m.addCounter("unknown_outcomes", owner.UnknownOutcomes, "Writes that ended with an unknown outcome.")
	const latencyHelp = "Latency of the node's requests, failures included. Reads from local memory are not timed."
	m.addHistogram("request_duration_seconds", &owner.ExecuteLatency, latencyHelp, prometheus.Labels{"action": "execute"})
	m.addHistogram("request_duration_seconds", &owner.AcquireLatency, latencyHelp, prometheus.Labels{"action": "acquire"})
	for name, length := range owner.QueueLengths {
		m.addMetric("queue_length", "Work that waits in an internal queue.", prometheus.GaugeValue, float64(length), prometheus.Labels{"queue": name})
	}
}

func (m metricSink) addSessions(stats monitor.Stats) {
	for index, count := range stats.Ownership.EndedHandles {
		if reason := clientapi.LossReason(index); reason != clientapi.NotLost {
			m.addMetric("ended_handles_total", "Handles of this process that have ended.", prometheus.CounterValue, float64(count), prometheus.Labels{"reason": reason.String()})
		}
	}
	events := stats.Ownership.Events
	m.addGauge("events_pending", events.Pending, "Unacknowledged events of the records in the node's memory.")
	m.addGauge("events_overdue", events.Overdue, "Events that have been pending for over 15 seconds.")
	m.addCounter("events_created", events.Created, "Events stored for a lost holder or an expired record.")
	m.addCounter("events_repeated", events.Repeated, "Events sent again, because their subscriber did not acknowledge them.")
	m.addCounter("events_acknowledged", events.Acknowledged, "Events removed by an acknowledgement.")
	m.addCounter("events_dropped", events.Dropped, "Unacknowledged events removed after an hour, or by 16 newer ones of their record.")
}

func (m metricSink) addLimits(limits []monitor.Limit) {
	for _, limit := range limits {
		labels := prometheus.Labels{"limit": limit.Name}
		m.addMetric("limit_usage", "Use of a bounded queue or resource.", prometheus.GaugeValue, float64(limit.Used), labels)
		m.addMetric("limit_capacity", "The bound of roamkv_limit_usage.", prometheus.GaugeValue, float64(limit.Limit), labels)
	}
}

func (m metricSink) addHistogram(name string, histogram *clientapi.LatencyHistogram, help string, labels prometheus.Labels) {
	var count uint64
	buckets := map[float64]uint64{}
	for index, bucketCount := range histogram.Counts {
		if count += bucketCount; index < clientapi.LatencyBoundCount {
			buckets[clientapi.GetLatencyBound(index).Seconds()] = count
		}
	}
	m <- prometheus.MustNewConstHistogram(prometheus.NewDesc("roamkv_"+name, help, nil, labels), count, histogram.SumSeconds, buckets)
}

func (m metricSink) addReplication(stats monitor.Stats) {
	voter, disk := stats.Voter, stats.Storage
	m.addCounter("replication_retransmissions", stats.Client.Retransmissions, "Requests sent to replicas again.")
	m.addCounter("replication_delayed_loads", stats.Client.DelayedLoads, "Loads that waited because their replica set was slow.")
	m.addCounter("replica_writes", voter.AcceptedWrites, "Writes accepted as a replica.")
	m.addCounter("replica_dropped_writes", voter.DroppedWrites, "Writes ignored because the disk was backlogged.")
	m.addCounter("replica_merged_reads", voter.MergedReads, "Retransmitted requests whose disk read was still pending.")
	m.addCounter("replica_dropped_reads", voter.DroppedReads, "Requests ignored because too many disk reads were pending.")
	m.addCounter("replica_fetched_bytes", voter.FetchedBytes, "Bytes copied from other replicas.")
	m.addCounter("replica_purged_tombstones", voter.PurgedTombstones, "Tombstones purged.")
	m.addGauge("replica_copying_partitions", voter.CopyingPartitions, "Partitions that the node has yet to copy.")
	m.addGauge("storage_keys", disk.Keys, "Copies on the node's disk, tombstones included.")
	m.addGauge("storage_live_bytes", int(disk.LiveBytes), "Size of the current copies.")
	m.addGauge("storage_disk_bytes", int(disk.DiskBytes), "Size of the replica log.")
	m.addGauge("storage_unsynced_bytes", int(disk.UnsyncedBytes), "Bytes that await a sync.")
	m.addCounter("storage_syncs", disk.Syncs, "Syncs of the replica log.")
	m.addHistogram("storage_sync_duration_seconds", &disk.SyncLatency, "Time to write and sync one batch of the replica log or of the owner logs.", nil)
	m.addCounter("storage_written_bytes", disk.WrittenBytes, "Bytes written to the replica log.")
	m.addCounter("storage_compacted_bytes", disk.CompactedBytes, "Bytes rewritten by compaction.")
}

func (m metricSink) addOwnerLog(stats monitor.Stats) {
	log := stats.OwnerLog
	m.addFlag("owner_log_active", log.IsLogging, "Whether the node's writes commit in its owner log.")
	m.addGauge("owner_log_bytes", log.Bytes, "Size of the batches that the log's holders retain.")
	m.addGauge("owner_log_dirty_records", log.DirtyRecords, "Records whose latest write the voters lack.")
	m.addCounter("owner_log_entries", log.Entries, "Writes appended to the log.")
	m.addCounter("owner_log_batches", log.Batches, "Batches sent to the log's holders.")
	m.addCounter("owner_log_flushes", log.Flushes, "Logged versions written to the voters.")
	m.addCounter("owner_log_repeats", log.Repeats, "Entries appended again, because their records stayed dirty.")
	m.addCounter("owner_log_stalls", log.Stalls, "Times that a late holder made writes go to the voters.")
	m.addCounter("owner_log_overflows", log.Overflows, "Writes that went to the voters because the log was full.")
}

func (m metricSink) addTransport(stats monitor.Stats) {
	peers := stats.Transport
	m.addGauge("certificate_expiry_timestamp_seconds", int(peers.CertificateExpiresAt.Unix()), "Expiry of the node certificate.")
	m.addGauge("peer_connections", peers.Connections, "Open connections to other nodes.")
	m.addGauge("peer_queued_bytes", peers.QueuedBytes, "Bytes that wait to be sent to other nodes.")
	m.addHistogram("peer_round_trip_seconds", &stats.Links.RoundTrips, "Time in which peers answer a ping that queues behind the data.", nil)
	m.addCounter("peer_abandoned_frames", stats.AbandonedFrames, "Frames dropped because too many waited for a newer map, or for too long.")
	m.addCounter("peer_silent_connections", peers.SilentConnections, "Connections that were closed because they ignored echo requests.")
	m.addCounter("peer_sent_frames", peers.FramesSent, "Frames sent.")
	m.addCounter("peer_received_frames", peers.FramesReceived, "Frames received.")
	m.addCounter("peer_dropped_frames", peers.FramesDropped, "Frames dropped at a full queue or after a failed dial.")
	m.addCounter("peer_malformed_frames", peers.MalformedFrames, "Malformed frames, each of which closed a connection.")
	m.addCounter("peer_sent_bytes", peers.BytesSent, "Bytes sent to other nodes.")
	m.addCounter("peer_received_bytes", peers.BytesReceived, "Bytes received from other nodes.")
	m.addCounter("peer_handshakes", peers.Handshakes, "Completed handshakes.")
	m.addCounter("peer_handshake_failures", peers.HandshakeFailures, "Failed handshakes.")
}

func (m metricSink) addClients(stats resp.Stats) {
	m.addLimits(stats.Limits)
	m.addGauge("client_connections", stats.OpenConnections, "Open Redis connections.")
	m.addCounter("client_accepted_connections", stats.AcceptedConnections, "Redis connections accepted.")
	m.addCounter("client_refused_connections", stats.RefusedConnections, "Redis connections refused at the limit.")
	m.addCounter("client_commands", stats.Commands, "Redis commands received.")
	m.addCounter("client_protocol_errors", stats.ProtocolErrors, "Malformed or oversized Redis requests.")
	m.addCounter("client_authentication_failures", stats.AuthenticationFailures, "Wrong passwords on the Redis port.")
	m.addCounter("client_slow_disconnections", stats.SlowClients, "Redis clients disconnected for not reading their replies or not finishing a command.")
	m.addGauge("client_memory_bytes", int(stats.MemoryBytes), "Input, commands in progress and unread replies of Redis clients.")
}
