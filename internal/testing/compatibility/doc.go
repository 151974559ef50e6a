// Package compatibility tests that this release reads the files of earlier ones.
//
// Each fixture was written by the last release with its format: format 2 by
// commit 57e5915, format 3 by d015576, format 4 by 54dce99, format 5 by 596ef66, and format 6 by 581ae35. When raising
// wire.Version, add the fixture of the previous format with testdata/generate.sh, and keep the older ones.
package compatibility
