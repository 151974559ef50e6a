// Package integration tests the public API on clusters of real nodes in one process.
package integration
