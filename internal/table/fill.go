package table

import (
	"context"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

// A batch of a fill holds its rows' locks for one commit, so it is kept small.
const fillBatchRows = 256

// Fill gives the next stored rows in a range of hashes the volatile defaults of their table's Alteration, and returns
// how far it has come. Every commit must be doing so already for the rows that it writes. Fill only writes the other rows
// again as they are, in small transactions, so it can be repeated and run twice at once. It waits for
// a locked row, for lockTimeout at most unless that is 0.
func (db *DB) Fill(ctx context.Context, table *catalog.Table, hashes hashspace.Range, from Cursor, lockTimeout time.Duration) (Cursor, error) {
	reading := db.Begin(txn.ReadCommitted, true)
	defer reading.Rollback()
	s, err := reading.Statement(ctx)
	if err != nil {
		return from, err
	}
	page, err := s.readInOrder(ctx, txn.Scan{Index: table.Primary().ID, Start: from.Next, MaxEntries: fillBatchRows}, hashes)
	var keys []txn.Key
	for i := 0; i < len(page.Entries) && err == nil; i++ {
		if e := page.Entries[i]; table.Alteration.Target.LacksDefaults(codec.RemainderOf(e.Value, 0, 0).Columns) {
			keys = append(keys, txn.Key{})
			keys[len(keys)-1], err = db.locate(db.compile(table).Primary, e.Key)
		}
	}
	if err == nil {
		err = db.fillBatch(ctx, table, keys, lockTimeout)
	}
	if err != nil {
		return from, err
	}
	return Cursor{Next: page.Resume, Done: page.Resume == nil, Counts: Counts{Passed: from.Passed + int64(len(page.Entries))}}, nil
}

// objectToDefault lets a row commit without a default that cannot be computed, and fails the table's Alteration
// with that error instead. It reports false if it is too late for that.
func (d *derivation) objectToDefault(table *codec.Table, cause error) bool {
	a := table.Alteration
	if a == nil || a.FillGate == 0 || d.closed[a.FillGate] || d.eval.mustFill || !strings.HasPrefix(string(pgerr.From(cause).Code), "22") {
		return false
	}
	if objected := (round{index: a.FillGate}); !slices.Contains(d.objectedTo, objected) {
		d.batch.Writes = append(d.batch.Writes, d.db.gate(a.FillGate).FailBuild(gate.Failure{Error: pgerr.From(cause)})...)
		d.objectedTo = append(d.objectedTo, objected)
	}
	return true
}

// fillBatch never waits for a lock while it holds one, so it cannot deadlock with a client.
func (db *DB) fillBatch(ctx context.Context, table *catalog.Table, keys []txn.Key, lockTimeout time.Duration) error {
	locked, err := db.rewriteRows(ctx, table, keys, txn.SkipLocked, lockTimeout)
	for i := 0; i < len(locked) && err == nil; i++ {
		_, err = db.rewriteRows(ctx, table, locked[i:i+1], txn.Block, lockTimeout)
	}
	return err
}

// rewriteRows commits rows again as they are, and returns the keys of those that it has skipped.
func (db *DB) rewriteRows(ctx context.Context, table *catalog.Table, keys []txn.Key, wait txn.Wait, lockTimeout time.Duration) (left []txn.Key, err error) {
	t := db.Begin(txn.ReadCommitted, true) // nothing relies on its locks, so it need not fail with their leader
	defer t.Rollback()
	t.SetLockTimeout(lockTimeout)
	t.eval.mustFill = true
	s, err := t.Statement(ctx)
	if err != nil {
		return nil, err
	}
	format := db.compile(table)
	rows, err := locker{s, format, Locking{Wait: wait}, false}.acquire(ctx, keys, db.allValues())
	for i := 0; i < len(rows) && err == nil; i++ {
		row := rows[i]
		if row.Time == skipped {
			left = append(left, keys[i])
		} else if old := codec.RemainderOf(row.Value, 0, row.Time); !absent(row) && table.Alteration.Target.LacksDefaults(old.Columns) {
			_, err = s.replace(t.buffer.Open(format), Ref{row}, old.AppendTo(nil, 0))
		}
	}
	if err == nil {
		_, err = t.Commit(ctx)
	}
	return left, err
}
