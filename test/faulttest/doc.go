// Package faulttest injects faults into clusters of real processes under load,
// and checks what the clients sent and received against a sequential model.
//
// The package consists of tests. Most nodes run 'roamkv serve' and are driven
// through the Redis protocol; every third embeds the Go library. All traffic
// between nodes passes through proxies, which partition the network and inject
// a fault at a chosen message. docs/guarantees.md maps the promises to the tests.
//
// Its path sorts last, so 'go test ./...' starts it after the other packages. On
// two cores, sharing the processors with them would exceed the default timeout.
package faulttest
