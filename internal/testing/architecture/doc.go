// Package architecture has only tests, which check the import rules between the
// module's packages.
package architecture
