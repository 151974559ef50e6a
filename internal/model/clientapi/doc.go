// Package clientapi has the actions, options, limits, results and error classes of
// a client's requests. The front ends and the protocol packages both import it, so
// that neither imports the other.
package clientapi
