package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// No job can alter a table that a block has written, since it would not see the block's rows. But a block that
// keeps the writers out needs none of a job's states. It scans the table itself, and loads the new indexes in small
// transactions of their own, under ids that nobody else reads.
//
// A load leaves out the rows that the block has written. Its commit adds their entries, as it would for new rows.

// These bound one transaction of a load, in all its indexes together.
const loadBatchEntries, loadBatchBytes = 8192, 2 << 20

// invertedWeight stands for the entries of a row in an inverted index.
const invertedWeight = 32

// BeforeRewrite checks the deferred foreign keys that refer to a table. Once that has been rewritten, nothing shows which keys the transaction has removed.
func (t *Txn) BeforeRewrite(ctx context.Context, id catalog.TableID) error {
	if !t.HasWritten(id) {
		return nil
	}
	return t.withOwnEnv(ctx, func(s *Statement) error {
		return s.checkBeforeCommit(ctx, slices.DeleteFunc(s.schema.ReferencesTo(id), func(r catalog.Reference) bool { return r.Pending || !t.keyChecks.defers(r.ForeignKey) }))
	})
}

// AlterStored is Alter for a table with stored rows, which nobody else can write until the transaction ends. It fills the
// given indexes of the Target. If those are none and the table is rewritten, the new rows become the transaction's own.
func (s *Statement) AlterStored(ctx context.Context, old *catalog.Table, a *catalog.Alteration, loads []base.IndexID) error {
	t, target := s.txn, s.txn.db.compile(a.Target)
	if a.Rewrites(old) {
		if err := t.confirmBeforeRewrite(ctx, old); err != nil {
			return err
		}
	}
	l := loader{block: s, target: target}
	defer l.discard()
	for _, id := range loads {
		t.loading.note(id, s.start)
		l.indexes = append(l.indexes, target.Index(id))
		l.weight++
		if target.Index(id).Inverted() {
			l.weight += invertedWeight
		}
	}
	if a.Rewrites(old) || len(loads)+len(a.Asserts) > 0 {
		if err := l.visitStored(ctx, old, a); err != nil {
			return ofExistingRows(err)
		}
		t.noteCopies(s.start)
	}
	if err := s.Alter(ctx, old, a); err != nil {
		return ofExistingRows(err)
	}
	if a.Rewrites(old) {
		return ofExistingRows(s.checkUnique(ctx, s.start))
	}
	for _, index := range l.indexes {
		if rows := t.buffer.Find(target); rows != nil && index.Unique {
			if err := s.takeEarlierValues(ctx, rows, 0, target, index); err != nil {
				return ofExistingRows(err)
			}
		}
	}
	return nil
}

// loading is a transaction's part in loads, as the block or as a batch.
type loading struct {
	writesAt map[base.IndexID]int // for each index that a block has loaded, how many writes it had made
	batchOf  []*codec.Index       // the indexes that a batch fills, and nil for any other transaction
	// confirmed has the primary indexes that confirmBeforeRewrite has passed.
	confirmed []base.IndexID
}

func (l *loading) note(index base.IndexID, writes int) {
	if l.writesAt == nil {
		l.writesAt = map[base.IndexID]int{}
	}
	l.writesAt[index] = writes
}

// indexedBase returns the stored row whose entry in an index a write replaces, or nil.
func (l *loading) indexedBase(b *writeset.Buffer, w *writeset.Write, index *codec.Index) []byte {
	if len(l.writesAt) > 0 && b.Lookup(w.Table, w.Key, l.writesAt[index.ID]) != writeset.None {
		return nil
	}
	return w.Base
}

// A loader fills some indexes for a block's statement.
type loader struct {
	block   *Statement
	target  *codec.Table
	indexes []*codec.Index
	weight  int  // of a row, in entries
	batch   *Txn // nil if no row is waiting
}

// visitStored converts, checks and loads each row that the block has not written, in its newest version.
func (l *loader) visitStored(ctx context.Context, old *catalog.Table, a *catalog.Alteration) error {
	s, err := l.block.txn.presentStatement(ctx)
	if err != nil {
		return err
	}
	defer s.reader.Rollback()
	rows, err := s.Scan(&Scan{Table: old, Index: old.Primary(), Ranges: []Range{{}}, Whole: true})
	if err != nil {
		return err
	}
	defer rows.Close()
	source, rewrites := compileAltered(old, a), a.Rewrites(old)
	scratch, row := make([]datum.Datum, len(a.Target.Columns)), make([]datum.Datum, len(a.Target.Columns))
	for {
		stored, err := rows.Next(ctx)
		if err != nil {
			return err
		}
		if stored == nil {
			return l.flush(ctx)
		}
		e, mark := stored.Ref.entry, s.env().Held()
		if e.Time == writeset.Uncommitted {
			continue
		}
		err = s.convert(ctx, source, e.Value, scratch, row)
		switch {
		case err != nil:
		case len(l.indexes) > 0:
			err = l.add(ctx, e, row, rewrites)
		case rewrites:
			err = l.block.Insert(a.Target, row)
		}
		if err != nil {
			return err
		}
		s.env().ReleaseTo(mark)
	}
}

// add loads a stored row, or the converted one if the table is rewritten.
func (l *loader) add(ctx context.Context, stored txn.Entry, converted []datum.Datum, rewrites bool) (err error) {
	if l.batch == nil {
		l.batch = l.block.txn.db.Begin(txn.ReadCommitted, true)
		l.batch.ddl, l.batch.loading.batchOf, l.batch.eval.env = &privateDDL{schema: l.block.schema}, l.indexes, l.block.env()
		l.batch.open()
	}
	b := &l.batch.buffer
	key, row := stored.Key, stored.Value
	if rewrites {
		key, row, err = b.Encode(l.batch.eval.env, l.target, converted, txn.Entry{}, len(converted))
	} else {
		key, row = b.Copy(key), b.Copy(row)
	}
	if err == nil {
		err = b.Insert(b.Open(l.target), key, row)
	}
	if n := l.weight; err != nil || n*b.Len() < loadBatchEntries && n*b.Payload() < loadBatchBytes {
		return err
	}
	return l.flush(ctx)
}

func (l *loader) flush(ctx context.Context) error {
	if l.batch == nil {
		return nil
	}
	defer l.discard()
	fault.Reach("table.loading")
	_, err := l.batch.Commit(ctx)
	if pgerr.Is(err, pgerr.CompletionUnknown) { // the statement fails, and nobody will read its indexes
		return pgerr.New(pgerr.SerializationFailure, "could not build the indexes of relation %q: %v", l.target.Name, err)
	}
	return err
}

func (l *loader) discard() {
	if l.batch != nil {
		l.batch.Rollback()
		l.batch = nil
	}
}

// addLoads is derive for one batch of a load.
func (d *derivation) addLoads() error {
	rows := d.buffer.Tables()[0]
	for _, index := range d.loading.batchOf {
		// Once the catalog has lost the id, its keys are removed, and any later ones would stay for ever.
		if t, _ := d.hold.Schema.IndexByID(index.ID); t == nil {
			return catalog.ErrConflict(rows.Name)
		}
		if index.Ranged() {
			d.ranged = append(d.ranged, index)
		}
		if !index.Primary {
			if err := d.addIndex(bufferedIndex{index, rows}, txn.MaxBatchBytes); err != nil {
				return err
			}
			continue
		}
		for w := range d.buffer.Outcome(rows) {
			if err := d.addRow(rows.Table, w); err != nil {
				return err
			}
		}
	}
	return nil
}

// EndLoad follows AlterStored. It keeps a snapshot from before the load off the secondary indexes, and returns when any later one can use them.
func (s *Statement) EndLoad(ctx context.Context, id catalog.TableID, loads []base.IndexID) error {
	now, err := s.txn.db.clock.Now()
	if err != nil || len(loads) == 0 {
		return err
	}
	edit, t := s.schema.EditPrivately(nil), s.schema.TableByID(id).Clone()
	for _, index := range loads {
		t.ChangeIndex(index, func(ix *catalog.Index) { ix.ReadableAt = now.Latest })
	}
	edit.Put(t)
	if err := s.txn.SetSchema(edit.Schema()); err != nil {
		return err
	}
	return s.txn.db.clock.WaitPast(ctx, now.Latest)
}
