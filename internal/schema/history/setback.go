package history

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// A Setback says how far a sequence had come when setval moved it back, or an ALTER let it go back. A counter has no history of
// its own, so without this a restore to an earlier moment would give out values that its rows have.
type Setback struct {
	At       base.Timestamp
	Sequence catalog.SequenceID
	Last     int64
	Called   bool
}

// Store comes before the setval. The record is true whether or not that follows.
func (s Setback) Store(ctx context.Context, etcd clientv3.KV) error {
	value, _ := json.Marshal(Record{At: s.At, Setback: &s}) // it has only plain fields
	_, err := etcd.Put(ctx, fmt.Sprint(keysFrom(s.At), "setval/", s.Sequence), string(value))
	return err
}

// An Undoing is the statement that undoes a Setback.
type Undoing struct {
	At        base.Timestamp
	Statement string
}

// Undoings returns those of the setbacks from a time on, oldest first. They are for the sequences of that time, by the names that those had then.
func Undoings(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, since base.Timestamp) (all []Undoing, _ error) {
	past, err := At(ctx, etcd, present, since)
	if err != nil {
		return nil, err
	}
	then, byID := past.WithoutHeirs(), map[catalog.SequenceID]catalog.NamedSequence{}
	for _, found := range then.Sequences() {
		if holder, _ := then.Sequence(found.FullName()); holder.Sequence == found.Sequence {
			byID[found.ID] = found
		}
	}
	err = scanAll(ctx, etcd, since, func(r Record) {
		if r.Setback == nil {
			return
		}
		if found, existed := byID[r.Setback.Sequence]; existed {
			all = append(all, Undoing{r.At, catalog.Path{}.Entering(then.DatabaseOf(found.Record.Namespace).Name) +
				fmt.Sprintf("SELECT setval(%s, %d, %t)", expr.QuoteLiteral(then.Qualified(found.FullName())), r.Setback.Last, r.Setback.Called)})
		}
	})
	return all, err
}
