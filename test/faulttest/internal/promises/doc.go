// Package promises records what clients send and receive through the Go library and
// the Redis protocol, and checks that history against docs/guarantees.md.
//
// Its workloads and checks are derived from the documentation. They share no code with
// the models of the simulator or the rest of the fault suite, so that a mistake in one
// of those cannot hide a defect here.
//
// Every write appends a unique value to the queue of its key. The last read of a key
// thus gives the order of all its writes, and no check needs a search. TestPromises
// in package faulttest supplies the processes and the faults.
package promises
