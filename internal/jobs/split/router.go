package split

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

// Definitions says which indexes there were at some moment, apart from those that every shard had removed.
type Definitions struct {
	Schema *catalog.Schema
	// Others has the table of each index that is not in the catalog yet or any more, or nil if no statement has ever read the index.
	Others map[base.IndexID]*catalog.Table
}

func (d Definitions) find(id base.IndexID) (t *catalog.Table, found bool) {
	if d.Schema == nil {
		return nil, false
	}
	if t, _ := d.Schema.IndexByID(id); t != nil {
		return t, true
	}
	t, found = d.Others[id]
	return t, found
}

// hash returns the hash by which a gateway has routed a key, or false if no statement can read its index.
func (d *driver) hash(ctx context.Context, id base.IndexID, key []byte) (hash uint64, readable bool, err error) {
	switch id {
	case store.GateIndex:
		return gate.Hash(key), true, nil
	case store.ReferenceIndex, store.TranscriptIndex, store.TranscriptHeaderIndex, store.CursorIndex:
		return table.HashOfMark(key), true, nil
	}
	index, met := d.indexes[id]
	if !met {
		if index, err = d.meet(ctx, id); err != nil {
			return 0, false, err
		}
		d.indexes[id] = index
	}
	if index == nil {
		return 0, false, nil
	}
	if hash, err = index.Hash(key); err != nil {
		return 0, false, failure{pgerr.New(pgerr.DataCorrupted, "index %q has a malformed key", index.Name).WithDetail("%v", err)}
	}
	return hash, true, nil
}

// meet finds an index's definition, or nil if its keys need not be copied. It leaves no key behind only because
// it knows nothing of it.
func (d *driver) meet(ctx context.Context, id base.IndexID) (_ *codec.Index, err error) {
	t, found := d.definitions.find(id)
	if !found {
		if d.definitions, err = d.Definitions(ctx); err != nil {
			return nil, err
		}
		t, found = d.definitions.find(id)
	}
	if t != nil {
		return codec.NewTable(t).Index(id), nil
	} else if found || d.refills { // its old disk may have indexes that have been dropped since
		return nil, nil
	}
	removed, err := d.parent.HasRemoved(ctx, id)
	if err == nil && !removed {
		err = failure{pgerr.New(pgerr.NotInPrerequisiteState, "shard %d has keys of index %d, whose definition is gone", d.Parent, id)}
	}
	return nil, err
}
