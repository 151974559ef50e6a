// @ts-check
// The JSON of GET /v1/overview. Only the type checker loads this file.

/**
 * @typedef {{name: string, zone: string, address: string, coordinator: boolean, draining: boolean, homes: number, replicas: number}} Member
 * @typedef {{node: string, partitions: number[], advice: string}} Waiting
 * @typedef {{degraded_partitions: number, unavailable_partitions: number, reconfiguring_partitions: number, waiting?: Waiting[], warnings?: string[]}} Health
 * @typedef {{name: string, version: string, owned_records: number, owned_bytes: number, handles: number, replica_records: number, disk_bytes: number}} Self
 * @typedef {{name: string, reason: string, time: string}} Departure
 * @typedef {{state: string, cluster_id: string, epoch: number, partitions: number, durability: string, leader: string, self: Self, nodes: Member[], health: Health, departures: Departure[]}} Status
 * @typedef {{time: string, incarnation: number, operations: number, commits: number, moves_in: number, moves_out: number, latency_bounds_s: number[], execute_latency: number[], acquire_latency: number[]}} Activity
 * @typedef {{key: string | {base64: string}, operations_per_s: number, contended: boolean}} HotKey
 * @typedef {{started_at: string, ended_at?: string, nodes: string[], peak_degraded_partitions: number, peak_unavailable_partitions: number}} Recovery
 * @typedef {{status: Status, activity: Activity, hot_keys: HotKey[], recoveries: Recovery[]}} Overview
 */
export {};
