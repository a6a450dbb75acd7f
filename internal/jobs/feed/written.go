package feed

import (
	"maps"
	"slices"

	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// This file follows what the open transaction's transcripts have done to a subscriber's rows. Where deletions stand for a
// truncation, they must name each row as the subscriber has it. The subscriber has not seen the transaction's rewrites.

// writtenRows is the rows of one table that the transcripts have had so far. Each version is the Before of a Change.
type writtenRows struct {
	// first has each key, with the version that its first write has replaced. That is nil unless the table has a
	// Replacement.
	first map[string]*shard.Change
	// live has, by key, the last versions of the rows that a Replacement may have to delete.
	live map[string]shard.Change
	// missed has the earlier versions that a subscriber keeps too, since the next write did not find them.
	missed []shard.Change
}

// list notes a write of a transcript, whether or not the publication has its operation.
func (d *delivery) list(c *shard.Change) {
	id := d.tables[c.Index].ID
	rows, key := d.written[id], string(c.Key)
	if rows.first == nil {
		rows = writtenRows{first: map[string]*shard.Change{}, live: map[string]shard.Change{}}
	}
	if _, seen := rows.first[key]; !seen {
		rows.first[key] = nil
		if d.replaced[id] {
			rows.first[key] = &shard.Change{Index: c.Index, Existed: c.Existed, Before: slices.Clone(c.Before)}
		}
	}
	if last, isLive := rows.live[key]; isLive && !d.finds(c, &last) {
		rows.missed = append(rows.missed, last)
	}
	if c.Exists {
		rows.live[key] = shard.Change{Index: c.Index, Existed: true, Before: slices.Clone(c.After)}
	} else {
		delete(rows.live, key)
	}
	d.written[id] = rows
}

// isListed reports whether a transcript has the writes that led to an outcome.
func (d *delivery) isListed(outcome *shard.Change) (listed bool) {
	if len(d.written) > 0 {
		_, listed = d.written[d.tables[outcome.Index].ID].first[string(outcome.Key)]
	}
	return listed
}

// isReplaced reports whether a write has replaced the subscriber's copy of a row from before the transaction.
func (d *delivery) isReplaced(stored *shard.Change) bool {
	first := d.written[d.tables[stored.Index].ID].first[string(stored.Key)]
	return first != nil && d.finds(first, stored)
}

// finds reports whether a subscriber applies a write to an earlier version under the same key. Across a rewrite the key
// does not settle that. The subscriber looks for the primary key's columns, which may now be others, or for the whole row.
func (d *delivery) finds(write, earlier *shard.Change) bool {
	is, was := d.tables[write.Index], d.tables[earlier.Index]
	if is.Primary.ID == was.Primary.ID {
		return true
	}
	sought, held := make([]datum.Datum, len(is.Columns)), make([]datum.Datum, len(was.Columns))
	if !write.Existed || is.Decode(write.Before, sought) != nil || was.Decode(earlier.Before, held) != nil {
		return false // the delivery of a malformed row reports it
	}
	key := is.relation().Table.Primary()
	for slot := range min(len(sought), len(held)) {
		a, b := &is.Columns[slot], &was.Columns[slot]
		if a.Hidden || b.Hidden || key.Constraint && !slices.Contains(key.Columns(), slot) {
			continue
		}
		if sought[slot].IsNull() != held[slot].IsNull() ||
			!held[slot].IsNull() && datum.Format(a.Type, sought[slot]) != datum.Format(b.Type, held[slot]) {
			return false
		}
	}
	return true
}

// retract deletes the rows that a transcript has written to a table, where deletions stand for a truncation.
func (d *delivery) retract(table catalog.TableID) error {
	rows := d.written[table]
	for _, version := range rows.missed {
		if err := d.send(retracting, &version); err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(rows.live)) {
		if err := d.send(retracting, new(rows.live[key])); err != nil {
			return err
		}
	}
	return nil
}

// forget follows a Replacement, which has left the subscriber none of those rows.
func (d *delivery) forget(table catalog.TableID) {
	if rows, found := d.written[table]; found {
		clear(rows.live)
		rows.missed = nil
		d.written[table] = rows
	}
}
