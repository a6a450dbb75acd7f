package table

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// A statement keeps its schema however long it runs or waits, and holds no lease meanwhile. That is enough for what it
// reads at its snapshot. But a check of a key reads an index's newest entries, and an index that has been replaced
// gets no more of those. So a key that is absent counts only if the index is still readable after the read: a node
// that is one version ahead then adds entries too. Otherwise the check looks again in the index that has taken over.
// To run the statement again would be simpler, but not every statement can be, and an index change must fail none.

// schemaWithout returns the present schema if an index that was readable no longer is, and otherwise nil. The caller's
// schema already has the successor of one that was not readable there.
func (t *Txn) schemaWithout(ctx context.Context, indexes ...*catalog.Index) (*catalog.Schema, error) {
	indexes = slices.DeleteFunc(indexes, func(index *catalog.Index) bool { return !index.State.Reads() })
	if len(indexes) == 0 {
		return nil, nil
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	hold.Release()
	if !slices.ContainsFunc(indexes, func(index *catalog.Index) bool { return !isReadableIn(hold.Schema, index) }) {
		return nil, nil
	}
	schema, err := t.Schema(hold.Schema) // the transaction's own DDL may have made the index
	if err != nil || !slices.ContainsFunc(indexes, func(index *catalog.Index) bool { return !isReadableIn(schema, index) }) {
		return nil, err
	}
	return schema, nil
}

func isReadableIn(schema *catalog.Schema, index *catalog.Index) bool {
	_, now := schema.IndexByID(index.ID)
	return now != nil && now.State.Reads()
}

// requireFreeInSuccessors follows requireFree, which has found all the keys free.
func (s *Statement) requireFreeInSuccessors(ctx context.Context, free []uniqueKey) error {
	var indexes []*catalog.Index
	for _, c := range free {
		if !c.index.Primary && !slices.Contains(indexes, c.index.Index) {
			indexes = append(indexes, c.index.Index)
		}
	}
	schema, err := s.txn.schemaWithout(ctx, indexes...)
	if schema == nil {
		return err
	}
	var again []uniqueKey
	seen := map[*writeset.Write]bool{}
	for _, c := range free {
		definition, _ := schema.IndexByID(c.table.Primary.ID) // if the table has been rewritten, the rows follow that later
		if c.index.Primary || definition == nil || isReadableIn(schema, c.index.Index) || seen[c.write] {
			continue
		}
		seen[c.write] = true
		newer := *s.txn.db.compile(definition)
		newer.Secondary = slices.DeleteFunc(slices.Clone(newer.Secondary), func(index *codec.Index) bool {
			return !isReadableKey(index.Index) || isReadableKey(c.table.Table.Index(index.ID)) || index.Deferrable && !c.index.Deferrable
		})
		if again, err = s.appendUniqueKeys(ctx, again, &newer, c.write); err != nil {
			return err
		}
	}
	return s.requireFree(ctx, slices.DeleteFunc(again, func(c uniqueKey) bool { return c.index.Primary }))
}

// checkInSuccessor follows a lookup. If the index has been replaced, it checks all the values anew. After a rewrite it
// fails only if the lookup misses a parent, since the transaction can follow the rows that it has locked.
func (c *parentCheck) checkInSuccessor(ctx context.Context, misses bool) (checked bool, _ error) {
	t, fk := c.txn, *c.fk
	if fk.Pending { // its index may be yet to become readable, and the key's own job judges the rows
		return false, nil
	}
	schema, err := t.schemaWithout(ctx, fk.index.Index)
	if schema == nil {
		return false, err
	}
	parent, _ := schema.IndexByID(fk.parent.Primary.ID)
	if parent == nil && misses {
		return false, errCannotFollow(fk.parent.Table)
	} else if parent == nil {
		return false, nil
	}
	index := parent.KeyOn(fk.ParentColumns)
	if index == nil { // so the foreign key has gone too
		return true, nil
	}
	if index.ID == fk.index.ID {
		return false, nil
	}
	fk.parent = t.db.compile(parent)
	fk.index, fk.suspect = fk.parent.Index(index.ID), schema.Suspect(index)
	fk.row = make([]datum.Datum, max(len(parent.Columns), len(fk.row)))
	next := parentCheck{txn: t, fk: &fk, share: c.share, former: cmp.Or(c.former, c.fk)}
	for _, value := range c.values {
		if err := next.add(ctx, value); err != nil {
			return false, err
		}
	}
	return true, next.flush(ctx)
}
