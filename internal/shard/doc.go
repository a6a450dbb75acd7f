// Package shard is the replicated state machine of one shard: versions of
// keys, prepared transactions, row locks, and the fences and pins that index
// changes need. It knows keys and values only as bytes.
//
// The leader decides and the log records. A leader checks an attempt against
// the stored versions and against the attempts still in flight, gives it a
// timestamp and proposes it, all in one order; every replica then applies it
// without deciding anything again. A term's entries commit as a prefix, so an
// attempt that was checked on top of another never outlives it. The vote is given
// once its entry is committed. The attempt stays in flight until it has applied.
//
// Invariants:
//
//  1. Nothing commits at or below a timestamp that the shard has served. The
//     leader stays above what it has served itself, and serves only up to a
//     logged ceiling, above which its successor starts.
//  2. A read at T waits for every attempt in flight that could commit at or
//     below T and touches its keys.
//  3. An attempt commits only if what it expects of its keys holds until its
//     outcome. Row locks only spare transactions from failing this check:
//     they live in the leader's memory, and are lost unless it hands over.
//  4. An attempt commits only inside the schema lease that it was derived
//     under (the deadline), and only if that version is not fenced off.
//  5. An attempt that the shard was asked about and had not seen is refused
//     for good. Its record is forgotten only when no shard can need it.
//     A vote is taken back only for its gateway, and if nobody else has heard it.
//  6. A read below the horizon, or of a removed index, is an error.
//  7. A forecast of a row may never come true. An attempt that rests on one is
//     asked here last, and commits only if the row's value is as foreseen.
package shard
