// Package compatibility tests that this release reads the files of earlier ones.
//
// Each fixture was written by the last release with its format: format 2 by
// commit 57e5915. When raising storage.FormatVersion, add the fixture of the
// previous format with testdata/generate.sh, and keep the older ones.
package compatibility
