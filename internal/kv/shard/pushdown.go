package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// Pushdowns evaluates the filters, aggregates and updates that gateways push down to shards. A
// pushdown is opaque here: package table, which knows about rows, both encodes and evaluates it.
type Pushdowns interface {
	// Reducer returns a Reducer for one page of a scan. It stops when ctx ends. If
	// it works for long on one entry, it calls yield about once a millisecond.
	Reducer(ctx context.Context, pushdown []byte, yield func() error) (Reducer, error)
	// Update computes a row's new value from its old one, which was written at the given
	// timestamp. That is 0 if there is no row, and store.Newest if it is not known yet. It must
	// return at once: the row's readers wait for it, and nothing can cancel it.
	Update(pushdown, key, old []byte, written base.Timestamp) (UpdateResult, error)
}

// A Reducer turns the entries of a page into what the gateway needs of them:
// it filters, projects or aggregates. Entries are valid only during the call
// that they are passed to, in either direction.
type Reducer interface {
	Add(entry shardapi.Entry, emit func(shardapi.Entry)) error
	Finish(emit func(shardapi.Entry)) error
	Close()
}

// An UpdateResult is what a pushed-down update made of a row.
type UpdateResult struct {
	Op     shardapi.Op // Check leaves the row as it is
	Value  []byte
	Result []byte // for the gateway
}

// everything is the Reducer of a scan with no pushdown.
type everything struct{}

func (everything) Add(entry shardapi.Entry, emit func(shardapi.Entry)) error { emit(entry); return nil }
func (everything) Finish(func(shardapi.Entry)) error                         { return nil }
func (everything) Close()                                                    {}
