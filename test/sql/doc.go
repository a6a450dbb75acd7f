// Package sql tests SQL against real node processes.
package sql
