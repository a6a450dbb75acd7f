// Package undo tests the way back from a mistake: the retention of history, and reading or copying a table as of a time.
package undo
