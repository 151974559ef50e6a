// Package knownissues has only tests, which show open bugs on real processes. Each is
// marked with package knownissue, and so ends as skipped while its bug shows.
package knownissues
