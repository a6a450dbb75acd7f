package table

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/storage/store"
)

// This file stores how far a bulk job has come (batch.go). The job's owner makes the cursors before any batch, and ends
// and deletes them after the last. A batch never makes one, so none can commit once the job has ended.

// A Task is the part of a bulk job that has the rows with some hashes. Those were one shard's when the job began.
type Task struct {
	Job     int64
	Hashes  hashspace.Range
	Primary base.IndexID
	Began   base.Timestamp
	// CursorsAt is a time by which the cursors were made. A later one is from a deposed owner, and the job has ended.
	CursorsAt base.Timestamp `json:",omitzero"`
	// Expiry, if the job deletes expired rows, is the table's condition for that. A batch commits only while it is.
	Expiry string `json:",omitzero"`
}

// A Cursor says how far a Task has come.
type Cursor struct {
	Next []byte `json:",omitzero"` // the least key that is left; nil before the first batch
	Done bool   `json:",omitzero"`
	Counts

	version base.Timestamp // 0 if none is stored
}

// Version returns when the cursor was stored, or 0 if none is.
func (c Cursor) Version() base.Timestamp { return c.version }

// Counts are of the rows that a job has come past, of those that it has changed, and of those that it could not.
type Counts struct {
	Passed, Changed, Refused int64 `json:",omitzero"`
	// Indirect counts the batches that changed none of their rows, but whose routines wrote others. It is set only since wire.V8.
	Indirect int64 `json:",omitzero"`
}

// Add adds other counts.
func (c *Counts) Add(other Counts) {
	c.Passed, c.Changed, c.Refused = c.Passed+other.Passed, c.Changed+other.Changed, c.Refused+other.Refused
	c.Indirect += other.Indirect
}

// cursorKey lies on the shard that has the task's first hash, so that a batch without index entries commits in one phase.
func (db *DB) cursorKey(t *Task) txn.Key {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.Hashes.First), uint64(t.Job))
	return db.txns.KeyAt(t.Hashes.First, store.CursorIndex, name)
}

// cursorWrite replaces a cursor, or with nil deletes it.
func (db *DB) cursorWrite(t *Task, from Cursor, to *Cursor) txn.Write {
	w := txn.Write{Key: db.cursorKey(t), Op: txn.Delete, Expect: from.version}
	if from.version == 0 {
		w.Expect = txn.Absent
	}
	if to != nil {
		w.Op = txn.Put
		w.Value, _ = json.Marshal(to) // it has only numbers and bytes
	}
	return w
}

// ReadCursor returns a task's cursor. It is Done if the job has ended.
func (db *DB) ReadCursor(ctx context.Context, t *Task) (c Cursor, _ error) {
	reader := db.Begin(txn.ReadCommitted, true)
	defer reader.Rollback()
	s, err := reader.Statement(ctx)
	if err != nil {
		return c, err
	}
	found, err := s.getStored(ctx, nil, []txn.Key{db.cursorKey(t)})
	if err != nil || absent(found[0]) {
		return Cursor{Done: true}, err
	}
	err = json.Unmarshal(found[0].Value, &c)
	c.version = found[0].Time
	c.Done = c.Done || c.Next == nil && c.version > t.CursorsAt
	return c, err
}

// MoveCursor replaces a cursor without a batch, or with nil deletes it. It reports false if that is no longer as it was read.
func (db *DB) MoveCursor(ctx context.Context, t *Task, from Cursor, to *Cursor) (moved bool, _ error) {
	hold, err := db.leases.Hold(ctx)
	if err != nil {
		return false, err
	}
	defer hold.Release()
	writer := db.txns.Begin(txn.ReadCommitted)
	defer writer.Rollback()
	_, err = writer.Commit(ctx, txn.Batch{Lease: txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, Writes: []txn.Write{db.cursorWrite(t, from, to)}})
	if refusal, ok := errors.AsType[*txn.Refusal](err); ok && refusal.Reason != txn.StaleLease {
		return false, nil
	}
	return err == nil, err
}

// MakeCursor stores a task's first cursor, unless it has one.
func (db *DB) MakeCursor(ctx context.Context, t *Task) error {
	_, err := db.MoveCursor(ctx, t, Cursor{}, new(Cursor))
	return err
}

// EndCursor keeps every further batch of a task from committing, and returns what the others have done.
func (db *DB) EndCursor(ctx context.Context, t *Task) (Counts, error) {
	for {
		c, err := db.ReadCursor(ctx, t)
		if c.Done || err != nil {
			return c.Counts, err
		}
		if moved, err := db.MoveCursor(ctx, t, c, &Cursor{Done: true, Counts: c.Counts}); moved || err != nil {
			return c.Counts, err
		}
	}
}

// DeleteCursor follows EndCursor.
func (db *DB) DeleteCursor(ctx context.Context, t *Task) error {
	c, err := db.ReadCursor(ctx, t)
	if c.version != 0 && err == nil {
		_, err = db.MoveCursor(ctx, t, c, nil)
	}
	return err
}
