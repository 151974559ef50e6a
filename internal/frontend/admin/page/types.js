// @ts-check
// The JSON of GET /v1/overview. Only the type checker loads this file.

/**
 * @typedef {string | {base64: string}} Text
 * @typedef {{p50_s: number, p99_s: number}} Latency
 * @typedef {{operations_per_s: number, commits_per_s: number, moves_per_s: number, failures_per_s: number, latency?: Latency}} Load
 * @typedef {{owned_records: number, owned_bytes: number, handles: number, disk_bytes: number}} Usage
 * @typedef {{expires_at: string, authority: string, trusted_authorities: string[]}} Certificate
 * @typedef {{epoch_lag: number, copying_partitions: number, unsynced_bytes: number}} Lag
 * @typedef {Load & Usage & Lag & {ready: boolean, version: string, url?: string, clock_offset_s?: number, certificate: Certificate, sync_latency?: Latency, round_trip?: Latency, pause_s?: number}} Report
 * @typedef {{name: string, zone: string, address: string, coordinator: boolean, draining: boolean, ephemeral?: boolean, demotion?: string, homes: number, replicas: number, report?: Report}} Member
 * @typedef {{blocked_logs: number, degraded_partitions: number, unavailable_partitions: number, reconfiguring_partitions: number, tolerated_failures: number}} Health
 * @typedef {{critical: boolean, cause: string, repair?: string, nodes?: string[]}} Problem
 * @typedef {{name: string, reason: string, time?: string}} Departure
 * @typedef {Departure & {zone: string, contact: string}} Absence
 * @typedef {{state: string, cluster_id: string, epoch: number, partitions: number, failing_partitions: number, durability: string, leader: string, self: {name: string}, nodes: Member[], health: Health, problems: Problem[], absent: Absence[], departures: Departure[]}} Status
 * @typedef {Load & Usage & {reporting_nodes: number, records: number, acquire_latency?: Latency}} Totals
 * @typedef {{key: Text, node: string, operations_per_s: number, contended: boolean}} HotKey
 * @typedef {{key: Text, count: number, error?: Text}} FrequentKey
 * @typedef {{started_at: string, ended_at?: string, duration_s: number, outage_s: number, nodes: string[], peak_degraded_partitions: number, peak_unavailable_partitions: number}} Recovery
 * @typedef {{status: Status, time: string, totals: Totals, hot_keys: HotKey[], flapping_keys?: FrequentKey[], failing_keys?: FrequentKey[], recoveries: Recovery[]}} Overview
 */
export {};
