// Package compatibility tests that this release reads the files of earlier ones.
//
// Never regenerate a fixture of a format that has been released. For a new
// format, add one with testdata/generate.sh, and keep the old ones.
package compatibility
