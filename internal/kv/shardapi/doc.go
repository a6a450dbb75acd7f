// Package shardapi is what a transaction and a shard say to each other: the calls and messages of reads, locks
// and commits (protocol.go), an attempt to commit and its outcome (attempt.go), and its packed writes (writes.go).
// Package txn asks, and package shard answers, and states the invariants that the answers keep.
//
// The package has no state. Attempts and writes are also stored, in log entries and prepare
// records, so a change to an encoding is a change to the format on disk: see package wire.
package shardapi
