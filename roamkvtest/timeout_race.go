//go:build race

package roamkvtest

// The race detector slows nodes down about tenfold, and more where page faults are slow.
const timeoutFactor = 4
