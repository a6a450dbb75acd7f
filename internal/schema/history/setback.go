package history

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// A Setback says how far a sequence had come when setval moved it back. A counter has no history of
// its own, so without this a restore to an earlier moment would give out values that its rows have.
type Setback struct {
	At        base.Timestamp
	Statement string // which sets the sequence to that value
}

// Store comes before the setval. The record is true whether or not that follows.
func (s Setback) Store(ctx context.Context, etcd clientv3.KV, sequence catalog.SequenceID) error {
	value, _ := json.Marshal(Record{At: s.At, Setback: &s}) // it has only plain fields
	_, err := etcd.Put(ctx, fmt.Sprint(keysFrom(s.At), "setval/", sequence), string(value))
	return err
}

// Setbacks returns those from a time on, oldest first.
func Setbacks(ctx context.Context, etcd clientv3.KV, since base.Timestamp) (all []Setback, err error) {
	err = scanAll(ctx, etcd, since, func(r Record) {
		if r.Setback != nil {
			all = append(all, *r.Setback)
		}
	})
	return all, err
}
