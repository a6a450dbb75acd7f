package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// No job can alter a table that a block has written, since it would not see the block's rows. But a block that
// keeps the writers out needs none of a job's states. It scans the table itself, and loads the new indexes in small
// transactions of their own, under ids that nobody else reads.
//
// A load leaves out the rows that the block has written. Its commit adds their entries, as it would for new rows.

// These bound one transaction of a load, in all its indexes together.
const loadBatchEntries, loadBatchBytes = 8192, 2 << 20

// loadCommits is how many of a load's transactions may be under way.
const loadCommits = 4

// loadLockTimeout is for a lock that a batch meets. Only its own block or another batch can hold one.
const loadLockTimeout = time.Minute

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
	l := t.newLoader(ctx, s.schema, target, loads)
	defer l.discard()
	for _, id := range loads {
		t.loading.note(id, s.start)
	}
	if a.Rewrites(old) || len(loads)+len(a.Asserts) > 0 {
		if err := l.visitStored(ctx, s, old, a); err != nil {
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

// A loader fills some indexes for a block's statement. That gathers the next batch while earlier ones commit.
type loader struct {
	txn     *Txn
	schema  *catalog.Schema
	target  *codec.Table
	indexes []*codec.Index
	weight  int  // of a row, in entries
	batch   *Txn // nil if no row is waiting

	commits contain.Group
	ctx     context.Context // of the commits; it ends with the first that fails
	cancel  context.CancelFunc
}

// newLoader returns a loader of some indexes of a target. It must end in discard.
func (t *Txn) newLoader(ctx context.Context, schema *catalog.Schema, target *codec.Table, loads []base.IndexID) *loader {
	l := &loader{txn: t, schema: schema, target: target}
	ctx, l.cancel = context.WithCancel(ctx)
	l.commits, l.ctx = contain.WithContext(ctx)
	l.commits.SetLimit(loadCommits)
	for _, id := range loads {
		l.indexes = append(l.indexes, target.Index(id))
		l.weight++
		if target.Index(id).Inverted() {
			l.weight += invertedWeight
		}
	}
	return l
}

// eachStored visits each row of a table that the transaction has not written, in its newest version.
func (t *Txn) eachStored(ctx context.Context, table *catalog.Table, visit func(*Statement, txn.Entry) error) error {
	s, err := t.presentStatement(ctx)
	if err != nil {
		return err
	}
	defer s.reader.Rollback()
	rows, err := s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Whole: true})
	if err != nil {
		return err
	}
	defer rows.Close()
	for {
		stored, err := rows.Next(ctx)
		if stored == nil {
			return err
		}
		if e := stored.Ref.entry; e.Time != writeset.Uncommitted {
			if err := visit(s, e); err != nil {
				return err
			}
		}
	}
}

// visitStored converts, checks and loads each row that the block has not written.
func (l *loader) visitStored(ctx context.Context, block *Statement, old *catalog.Table, a *catalog.Alteration) error {
	source, rewrites := compileAltered(old, a), a.Rewrites(old)
	scratch, row := make([]datum.Datum, len(a.Target.Columns)), make([]datum.Datum, len(a.Target.Columns))
	err := l.txn.eachStored(ctx, old, func(s *Statement, e txn.Entry) error {
		defer s.env().ReleaseTo(s.env().Held())
		switch err := s.convert(ctx, source, e.Value, scratch, row); {
		case err != nil:
			return err
		case len(l.indexes) > 0 && rewrites:
			return l.insert(s.env(), row)
		case len(l.indexes) > 0:
			return l.add(e.Key, e.Value)
		case rewrites:
			return block.Insert(a.Target, row)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.finish()
}

// buffer returns that of the next batch.
func (l *loader) buffer() *writeset.Buffer {
	if l.batch == nil {
		l.batch = l.txn.db.Begin(txn.ReadCommitted, true)
		l.batch.ddl, l.batch.loading.batchOf = &privateDDL{schema: l.schema}, l.indexes
		if l.schema.Spilled(l.target.ID) {
			l.batch.spills.tenure = l.txn.spills.tenure
		}
		l.batch.SetLockTimeout(loadLockTimeout)
		l.batch.open()
	}
	return &l.batch.buffer
}

// add loads an encoded row.
func (l *loader) add(key, row []byte) error {
	return l.push(l.buffer().Copy(key), l.buffer().Copy(row))
}

// insert loads a row of the target.
func (l *loader) insert(env *expr.Env, values []datum.Datum) error {
	key, row, err := l.buffer().Encode(env, l.target, values, txn.Entry{}, len(values))
	if err != nil {
		return err
	}
	return l.push(key, row)
}

func (l *loader) push(key, row []byte) error {
	b := l.buffer()
	err := b.Insert(b.Open(l.target), key, row)
	if pgerr.Is(err, pgerr.OutOfMemory) && b.Len() > 0 { // a small batch always gets its memory
		l.flush()
		b = l.buffer()
		err = b.Insert(b.Open(l.target), key, row)
	}
	if err != nil {
		return err
	}
	n := l.weight
	if n*b.Len() < loadBatchEntries && n*b.Payload() < loadBatchBytes && b.Charged() < b.MemoryLimit()/(4*loadCommits) && (b.Len() < 16 || !fault.On("table.spill-early")) {
		return nil
	}
	l.flush()
	if l.ctx.Err() != nil {
		return cmp.Or(l.commits.Wait(), context.Cause(l.ctx))
	}
	return nil
}

// flush begins the commit of the waiting rows, once there is room for another.
func (l *loader) flush() {
	batch := l.batch
	if batch == nil {
		return
	}
	l.batch = nil
	l.commits.Go(func() error {
		defer batch.Rollback()
		fault.Reach("table.loading")
		_, err := batch.Commit(l.ctx)
		if pgerr.Is(err, pgerr.CompletionUnknown) { // the statement fails, and nobody will read its indexes
			err = pgerr.New(pgerr.SerializationFailure, "could not build the indexes of relation %q: %v", l.target.Name, err)
		}
		if err != nil {
			return BatchError{err}
		}
		return nil
	})
}

// A BatchError is that of a load's commit. It is about some earlier row than the one that its statement has come to.
type BatchError struct{ error }

func (e BatchError) Unwrap() error { return e.error }

// finish waits until all rows are stored.
func (l *loader) finish() error {
	l.flush()
	return l.commits.Wait()
}

func (l *loader) discard() {
	l.cancel()
	_ = l.commits.Wait() // the statement has failed, or has had this from finish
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
		if t, _ := d.hold.Schema.IndexByID(index.ID); t == nil && d.spills.tenure == 0 {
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
	edit, t := s.txn.ddl.schema.EditPrivately(nil), s.txn.ddl.schema.TableByID(id).Clone()
	for _, index := range loads {
		t.ChangeIndex(index, func(ix *catalog.Index) { ix.ReadableAt = now.Latest })
	}
	edit.Put(t)
	if err := s.txn.SetSchema(edit.Schema()); err != nil {
		return err
	}
	return s.txn.db.clock.WaitPast(ctx, now.Latest)
}
