package table

import (
	"context"
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/txn"
	"ledgerline/internal/wire"
)

// RewriteInTurn is for an UPDATE that Rewrite has declined, because it changes index
// entries or has waited too long. As a rule it locks the row and buffers the new one,
// just as the general path would. But it tells the shard what it means to do. So on a
// hot row it may be given a forecast, and then commits at once, in a convoy: see
// package shard. If done is false, the caller takes the general path.
func (s *Statement) RewriteInTurn(ctx context.Context, r *Rewrite) (result Rewritten, done bool, err error) {
	// The members of a convoy would wait for each other's unique values.
	unique := func(index *catalog.Index) bool { return index.Unique && r.assignsTo(index) }
	t := s.txn
	if !s.isAlone() || t.isolation != txn.ReadCommitted || len(r.Set) == 0 || slices.ContainsFunc(r.Table.Indexes, unique) {
		return result, false, nil
	}
	table, key, err := t.db.target(r)
	if err != nil {
		return result, false, err
	}
	program := r.program()
	old, err := s.intend(ctx, key, program)
	if err != nil || absent(old) {
		return result, err == nil, err
	}
	verdict, row := program.run(old.Value)
	if verdict != rewritten {
		return result, verdict == unmatched && old.Time != txn.Foreseen, nil
	}
	if result.Matched = true; r.Returning {
		result.Values = make([]datum.Datum, len(r.Table.Columns))
		if err := table.Decode(row, result.Values); err != nil {
			return result, false, err
		}
	}
	old.Key = key.Bytes
	if _, err := s.replace(t.buffer.open(table), Ref{old}, row); err != nil || old.Time != txn.Foreseen {
		return result, err == nil, err
	}

	c := commit{Txn: t, foreseen: true}
	t.rewritten, err = c.attempt(ctx)
	t.buffer.truncate(Savepoint{})
	if err == nil || pgerr.Is(err, pgerr.CompletionUnknown) {
		return result, true, err
	}
	return Rewritten{}, false, nil // the failure may be about a row that never was
}

// intend is lock for the row of a rewrite.
func (s *Statement) intend(ctx context.Context, key txn.Key, program *rewriteProgram) (txn.Entry, error) {
	fault.Reach("table.lock")
	entry, err := s.txn.kv.Intend(ctx, key, wire.Marshal(program))
	if err != nil {
		return entry, err
	}
	return entry, s.txn.db.requireLease(ctx)
}
