// Package benchmark has the Go benchmarks of the public API, on clusters in one process.
// Package bench measures clusters of separate processes.
package benchmark
