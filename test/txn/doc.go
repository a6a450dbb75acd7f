// Package txn tests transactions through SQL, against real processes: what
// each isolation level allows, who waits for whom, and what survives a crash.
package txn
