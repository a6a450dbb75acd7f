package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// A unique index whose entries are under other values than statements compute cannot tell whether a value is taken.
// So a statement that needs its judgement waits for the migration to replace it, and a commit that needs it fails.

// rebuildTimeout bounds that wait, since a rebuild may be long, or fail.
const rebuildTimeout = 30 * time.Second

// cannotJudge reports whether a schema has such an index in force, and no successor that judges in its place.
func cannotJudge(schema *catalog.Schema, index *catalog.Index) bool {
	return isInForce(index) && !schema.Superseded(index) && schema.Invalid(index).MisplacesRows()
}

func isInForce(index *catalog.Index) bool {
	return index != nil && index.Unique && index.Published && index.State.Inserts() && !index.ForTarget
}

// refuse returns the error of a statement whose value is taken in an index. A superseded one must hold no duplicate
// while some node may read it, but its judgement is not final: the statement waits until it is dropped, and runs again.
func (s *Statement) refuse(ctx context.Context, index *codec.Index, value []byte) error {
	if s.schema.Superseded(index.Index) {
		return s.awaitRebuild(ctx, index.Index)
	}
	return errDuplicate(s.schema, index, value)
}

// errDuplicate has the name that the client knows, also if the index has yet to get it, or has passed it on.
func errDuplicate(schema *catalog.Schema, index *codec.Index, value []byte) error {
	named, definition := *index, *index.Index
	named.Index, definition.Name = &definition, knownAs(schema, index.Index).Name
	if index.SinceRevision != 0 && definition.Name != index.Name {
		return named.Duplicate(value).WithHint("That is the key by the functions as the upgrade corrects them.")
	}
	return named.Duplicate(value)
}

// knownAs returns the index that one is to replace. For one that is being dropped, it returns a readable one that refuses the same rows, if there is any.
func knownAs(schema *catalog.Schema, index *catalog.Index) *catalog.Index {
	table, _ := schema.IndexByID(index.ID)
	if table == nil {
		return index
	}
	if index.Replaces != 0 || index.State.Reads() || !index.Published || index.ForTarget {
		return cmp.Or(table.Index(index.Replaces), index)
	}
	sameKey := func(a, b catalog.Key) bool { return a.Expr.Equal(b.Expr) }
	for _, other := range table.Indexes[1:] {
		if isReadableKey(other) && other.UniqueOptions == index.UniqueOptions && other.Predicate.Equal(index.Predicate) && slices.EqualFunc(other.Keys, index.Keys, sameKey) {
			return other
		}
	}
	return index
}

// requireJudges comes at the end of a statement that has written.
func (s *Statement) requireJudges(ctx context.Context) error {
	b := &s.txn.buffer
	for _, rows := range b.Tables() {
		table := s.schema.TableByID(rows.ID)
		for i := 1; table != nil && i < len(table.Indexes); i++ {
			if !cannotJudge(s.schema, table.Indexes[i]) {
				continue
			}
			compiled, index := s.txn.db.compile(table), table.Indexes[i]
			for position := s.start; position < b.Len(); position++ {
				if w := b.At(position); w.Table == rows && !w.Superseded() && mayTakeValue(compiled, index, w) {
					return s.awaitRebuild(ctx, index)
				}
			}
		}
	}
	return nil
}

// mayTakeValue reports whether a write adds a row, or changes a column that an index reads. Whether it
// changes the row's entry proves nothing, since the right entry may change although the stored one does not.
func mayTakeValue(table *codec.Table, index *catalog.Index, w *writeset.Write) bool {
	if w.Row == nil || w.Base == nil {
		return w.Row != nil
	}
	row, old := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	return table.Decode(w.Row, row) != nil || table.Decode(w.Base, old) != nil || slices.ContainsFunc(index.Columns(), func(slot int) bool {
		return !bytes.Equal(datum.AppendValues(nil, row[slot:slot+1]), datum.AppendValues(nil, old[slot:slot+1]))
	})
}

// awaitRebuild returns ErrIndexDropped once the node's schema no longer has an index in force.
func (s *Statement) awaitRebuild(ctx context.Context, index *catalog.Index) error {
	if table, _ := s.schema.IndexByID(index.ID); s.schema.Drafts(table.ID) { // the transaction keeps its own definition
		return s.schema.Invalid(index).Err(index)
	}
	return cmp.Or(s.txn.db.awaitReplacement(ctx, s.schema, index), ErrIndexDropped)
}

// awaitReplacement waits until the node's schema no longer has an index in force that is invalid in an earlier schema.
func (db *DB) awaitReplacement(ctx context.Context, earlier *catalog.Schema, index *catalog.Index) error {
	fault.Reach("table.awaiting-rebuild")
	leases := db.leases
	waiting, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	for {
		schema := leases.Latest()
		_, latest := schema.IndexByID(index.ID)
		version, replaced := schema.Version, !isInForce(latest) || !schema.Superseded(latest) && !cannotJudge(schema, latest)
		if !replaced {
			version++
		}
		switch err := leases.AwaitVersion(waiting, version); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case waiting.Err() != nil:
			return earlier.Invalid(index).Err(index)
		case err != nil || replaced:
			return err
		}
	}
}

// checkJudged fails a commit whose statements ran before an index had become unable to judge their rows.
func (d *derivation) checkJudged(index bufferedIndex) error {
	if !cannotJudge(d.schema, index.Index.Index) {
		return nil
	}
	for w := range d.buffer.Outcome(index.rows) {
		if mayTakeValue(d.db.compile(d.schema.TableByID(index.rows.ID)), index.Index.Index, w) {
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: an upgrade has corrected a function of index %q", index.Name)
		}
	}
	return nil
}
