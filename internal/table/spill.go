package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// An INSERT or a COPY that would not fit its transaction spills, if all of its table's rows are the transaction's own.
// The table gets new indexes in the transaction's private schema. Its rows so far, and the rest of the statement's, are
// stored there in small commits (load.go). Nobody else knows those ids until the DDL's commit installs them.
//
// New ids are what keeps this simple:
//
//   - ROLLBACK TO brings back the former ids, with the buffered rows of earlier statements.
//   - The statement's own scans, and open cursors, go on in the former indexes.
//   - The transaction holds no lock there, for which its own small commits would wait.
//
// Later statements read and write the spilled rows as stored ones. A later insert adds its rows to the same
// indexes if that loses none of the three, and otherwise copies the table again.
//
// The indexes are kept only while the node's tenure lasts (change/spill.go), so each commit checks that.

// A Pressure says how much a statement needs to spill.
type Pressure uint8

const (
	// Continuing is that of any insert into a table that has spilled before.
	Continuing Pressure = iota + 1
	// Crowded says that the transaction has used half of its room.
	Crowded
	// Heavy is Crowded, when the table's buffered rows have a good part in that.
	Heavy
	// Brimming says that the transaction has used nearly all of its room.
	Brimming
	// Full says that it has no room for the next row, or for the index entries of those so far.
	Full
)

// A SpillRequest describes a statement that asks to spill.
type SpillRequest struct {
	Table *catalog.Table // as the statement knows it
	Pressure
	// Untouched says that the transaction has no locks in the table, and no buffered rows but the statement's.
	Untouched bool
	// Checked says that the statement has no more rows, and has found their parents under the immediate foreign keys.
	Checked bool
}

// A Spiller is the part of a spill that needs the session.
type Spiller interface {
	// BeginSpill returns the private schema under which a table's rows are to be stored, or nil if they cannot be.
	BeginSpill(context.Context, SpillRequest) (*catalog.Schema, error)
	// EndSpill follows the last row. It must see to the table's immediate foreign keys, unless the rows were checked.
	EndSpill(ctx context.Context, table catalog.TableID, checked bool) error
}

// spills is what a transaction knows of its spills.
type spills struct {
	precursors map[precursorOf]*catalog.Table // that it has read, after others' spills
	tenure     int64                          // of the node at the first, or 0 before
	running    *Statement                     // the one that is spilling
	locked     []base.IndexID                 // the indexes in which it has asked for locks since the first
	entryBytes int                            // an estimate for the buffered rows of the statements that may spill
	unweighed  int                            // the bytes of those rows that the estimate has yet to take in
}

// A spill is a statement's part in that.
type spill struct {
	spiller Spiller      // nil if it may not spill
	format  *codec.Table // of its table, once it has a row
	checked bool         // see SpillRequest
	asked   Pressure     // the highest that the spiller has declined
	due     Pressure     // to ask with before the next row
	loader  *loader      // nil unless it is spilling
	renewed bool         // the loader's indexes are new

	rows, bytes, entryBytes int // that it has buffered
}

// weighStep is how many bytes of rows one row's entries stand for.
const weighStep = 8 << 10

var errSpillLost = pgerr.New(pgerr.SerializationFailure, "could not serialize access: the node was out of touch for so long that the transaction's rows were discarded")

// MaySpill comes before a statement whose only write is to insert rows into one table.
func (s *Statement) MaySpill(spiller Spiller) { s.spill.spiller = spiller }

// IsSpilling reports whether the running statement's rows are being stored.
func (t *Txn) IsSpilling() bool { return t.spills.running != nil }

// NoteTenure comes before anything is recorded for a spill. It returns the tenure that the transaction must commit in.
func (t *Txn) NoteTenure() int64 {
	if t.spills.tenure == 0 {
		t.spills.tenure = t.db.leases.Tenure()
	}
	return t.spills.tenure
}

// Knows reports whether ROLLBACK TO the savepoint would keep an index of the transaction's own.
func (s Savepoint) Knows(index base.IndexID) bool {
	if s.ddl == nil {
		return false
	}
	_, known := s.ddl.schema.IndexByID(index)
	return known != nil
}

// Defers reports whether the transaction checks a foreign key only at its commit.
func (t *Txn) Defers(fk *catalog.ForeignKey) bool { return t.keyChecks.defers(fk) }

// DefersUnique reports whether it does so for any of a table's unique constraints.
func (t *Txn) DefersUnique(table *catalog.Table) bool {
	return slices.ContainsFunc(t.db.compile(table).Secondary, t.keyChecks.defersUnique)
}

// insertOrSpill is Insert without its triggers, for a statement that may spill.
func (s *Statement) insertOrSpill(format *codec.Table, values []datum.Datum) error {
	p := &s.spill
	if p.format == nil && s.schema.Spilled(format.ID) {
		p.due = Continuing
	}
	p.format = format
	if err := s.beginSpill(p.due); err != nil {
		return err
	}
	if p.loader != nil {
		return p.loader.insert(s.env(), values)
	}
	key, row, err := s.insert(format, values)
	p.bytes += len(key) + len(row)
	if pgerr.Is(err, pgerr.ProgramLimitExceeded) && row != nil || pgerr.Is(err, pgerr.OutOfMemory) {
		if failure := s.beginSpill(s.pressure(true)); failure != nil {
			return failure
		} else if p.loader != nil {
			return p.loader.insert(s.env(), values)
		}
	}
	if err != nil {
		return err
	}
	p.rows++
	s.txn.spills.unweighed += len(key) + len(row)
	if s.txn.spills.unweighed < weighStep && !fault.On("table.spill-early") {
		return nil
	}
	s.weigh(format, key, row)
	p.due = s.pressure(false) // above Crowded that may take locks, and so waits for a further row: one wide row alone fits
	return s.beginSpill(min(p.due, Crowded))
}

// pressure returns the statement's, or 0 if there is none. isRefused says that the buffer has not taken its last row.
func (s *Statement) pressure(isRefused bool) Pressure {
	t := s.txn
	used := t.share(t.buffer.Len(), t.buffer.Payload(), t.spills.entryBytes, t.buffer.Charged())
	if used <= 1./2 && !isRefused {
		return 0
	}
	isHeavy, isBrimming := s.isHeavy(), used > 15./16
	switch {
	case !isHeavy && (!isBrimming || s.schema.Spilled(s.spill.format.ID)): // a few rows at a time must not copy the table again and again
		return Crowded
	case isRefused || used > 1:
		return Full
	case isBrimming:
		return Brimming
	}
	return Heavy
}

// weigh estimates the entries of the rows since the last call from those of one row.
func (s *Statement) weigh(format *codec.Table, key, row []byte) {
	bytes, env := 0, s.env()
	defer env.ReleaseTo(env.Held())
	for _, index := range format.Secondary {
		deriver := index.BorrowDeriver()
		var entries []codec.Entry // none after an error, which is for the commit to report
		if index.Inverted() {
			entries, _ = deriver.Entries(env, key, row)
		} else if e, ok, _ := deriver.Derive(env, key, row); ok {
			entries = append(entries, e)
		}
		for _, e := range entries {
			bytes += len(e.Key) + len(e.Value) + entryOverhead
		}
		deriver.Return()
	}
	p, all := &s.spill, &s.txn.spills
	bytes = bytes * all.unweighed / (len(key) + len(row))
	all.unweighed, all.entryBytes, p.entryBytes = 0, all.entryBytes+bytes, p.entryBytes+bytes
}

// share returns how much of a transaction's room some rows take, of which 1 is all.
func (t *Txn) share(rows, bytes, entryBytes int, charged int64) float64 {
	if fault.On("table.spill-early") {
		return min(float64(rows)/8, 1)
	}
	const rowOverhead = 24 // see txn.Charge
	return max(float64(rows*rowOverhead+bytes+entryBytes)/writeset.MaxBytes, float64(max(charged, int64(entryBytes)))/float64(t.buffer.MemoryLimit()))
}

// isHeavy takes the rows that earlier statements have buffered in the same index to be like the statement's own.
func (s *Statement) isHeavy() bool {
	p, times := &s.spill, 1.
	if rows := s.txn.buffer.Find(p.format); rows != nil && p.rows > 0 {
		times = max(float64(rows.Rows())/float64(p.rows), 1)
	}
	return times*s.txn.share(p.rows, p.bytes, p.entryBytes, writeset.ChargeFor(p.rows, p.bytes)) > 1./16
}

// beginSpill gives the statement a loader, unless its spiller declines.
func (s *Statement) beginSpill(pressure Pressure) error {
	t, p, old := s.txn, &s.spill, s.spill.format
	if pressure <= p.asked || p.loader != nil {
		return nil
	}
	ctx := s.env().Context
	p.asked = pressure
	rows := t.buffer.Find(old)
	isLocked := func(index *catalog.Index) bool { return slices.Contains(t.spills.locked, index.ID) }
	isAlone := t.buffer.Len()-s.start == p.rows // or else a routine's writes lie among its rows, which then stay under the former ids
	untouched := isAlone && (rows == nil || rows.Writes() == p.rows) && !slices.ContainsFunc(old.Indexes, isLocked)
	schema, err := p.spiller.BeginSpill(ctx, SpillRequest{old.Table, pressure, untouched, p.checked})
	if schema == nil {
		return err
	}
	target := t.db.compile(schema.TableByID(old.ID))
	p.loader, p.renewed = t.newLoader(ctx, schema, target, indexIDs(target.Table)), target.Primary.ID != old.Primary.ID
	t.spills.running = s
	if p.renewed && s.schema.Spilled(old.ID) {
		// The copy leaves out each stored row that has a buffered write, so the loader would not meet it as a duplicate.
		if err := s.checkUnique(ctx, s.start); err != nil {
			return err
		}
		if err := p.loader.copyStored(ctx, old.Table); err != nil {
			return err
		}
	}
	var kept []txn.Entry
	for w := range t.buffer.Outcome(rows) {
		if w.Row != nil {
			kept = append(kept, w.Entry())
		}
	}
	if isAlone { // first, so that the loader has their memory
		t.buffer.Discard(s.start)
		t.forgetWrites(s.start)
		t.nesting.checked, t.spills.entryBytes = 0, t.spills.entryBytes-p.entryBytes
	}
	for i, e := range kept {
		if err := p.loader.add(e.Key, e.Value); err != nil {
			return err
		}
		kept[i] = txn.Entry{}
	}
	if err := t.SetSchema(schema); err != nil {
		return err
	}
	t.noteSpill(target.Table)
	return nil
}

// BeforeSpill is BeforeRewrite for a table that has only the transaction's own rows. Under a valid key all their children
// are its own too, and its commit checks each, so a key may yet come back. Only an older orphan needs the search now.
func (t *Txn) BeforeSpill(ctx context.Context, id catalog.TableID) error {
	if !t.HasWritten(id) {
		return nil
	}
	return t.withOwnEnv(ctx, func(s *Statement) error {
		unproven := slices.DeleteFunc(s.schema.ReferencesTo(id), func(r catalog.Reference) bool {
			return r.Pending || r.State == catalog.Valid || !t.keyChecks.defers(r.ForeignKey)
		})
		return s.ConfirmFailure(ctx, s.eachKey(ctx, unproven, func(fk *foreignKey) error { return s.checkTransaction(ctx, fk, true, false) }))
	})
}

func indexIDs(t *catalog.Table) (ids []base.IndexID) {
	for _, index := range t.Indexes {
		ids = append(ids, index.ID)
	}
	return ids
}

// copyStored loads the rows that an earlier statement has spilled, and that the transaction has not written since.
func (l *loader) copyStored(ctx context.Context, old *catalog.Table) error {
	return l.txn.eachStored(ctx, old, func(_ *Statement, e txn.Entry) error { return l.add(e.Key, e.Value) })
}

// spillChecked follows the last row of a statement that was too small to pay for a validation of its whole table.
// It checks the foreign keys of its own rows, as any statement does, and then asks to add those to the spilled ones.
func (s *Statement) spillChecked(ctx context.Context) error {
	p := &s.spill
	if p.rows == 0 || p.loader != nil || len(p.format.ForeignKeys) == 0 || !s.schema.Spilled(p.format.ID) || s.pressure(false) == 0 {
		return nil
	}
	if err := s.checkImmediateKeys(ctx); err != nil {
		return err
	}
	p.checked, p.asked = true, 0
	return s.beginSpill(Continuing)
}

// endSpill waits until all the statement's rows are stored, if it spills.
func (s *Statement) endSpill(ctx context.Context) error {
	if err := s.spillChecked(ctx); err != nil || s.spill.loader == nil {
		return err
	}
	l := s.spill.loader
	err := l.finish()
	s.txn.spills.stop()
	if err == nil && s.spill.renewed {
		err = s.EndLoad(ctx, l.target.ID, indexIDs(l.target.Table))
	}
	if err != nil {
		return err
	}
	return s.spill.spiller.EndSpill(ctx, l.target.ID, s.spill.checked)
}

// stop ends the spill that is running, if any.
func (p *spills) stop() {
	if s := p.running; s != nil {
		s.spill.loader.discard()
		s.spill.loader, p.running = nil, nil
	}
}

func (p *spills) noteLocks(locks []txn.Lock) {
	for i := 0; i < len(locks) && p.tenure != 0; i++ {
		if !slices.Contains(p.locked, locks[i].Index) {
			p.locked = append(p.locked, locks[i].Index)
		}
	}
}

// checkTenure is called under the hold of an attempt.
func (c *commit) checkTenure() error {
	if c.spills.tenure != 0 && c.spills.tenure != c.db.leases.Tenure() {
		return errSpillLost
	}
	return nil
}

// checkNotSpilling refuses a routine's use of the table that its caller is spilling. It would miss the rows on their way.
func (s *Statement) checkNotSpilling(id catalog.TableID) error {
	if running := s.txn.spills.running; running != nil && running != s && running.spill.loader.target.ID == id {
		return pgerr.New(pgerr.ProgramLimitExceeded, "a function or trigger cannot use relation %q while a statement fills it with so many rows", running.spill.loader.target.Name).
			WithHint("%s", writeset.ErrTooLarge.Hint)
	}
	return nil
}

// errSpilledSinceSnapshot is for a transaction whose snapshot lacks its own rows.
func errSpilledSinceSnapshot(table *catalog.Table) error {
	return pgerr.New(pgerr.ProgramLimitExceeded, "a transaction that keeps its snapshot cannot read relation %q after filling it with so many rows", table.Name).
		WithHint("Commit first, or use READ COMMITTED.")
}

// spillCovers reports whether some buffered rows fit their table in a private schema, whatever others have changed since
// they were written. A spill stores them again under the present indexes, and from then on Rebase guards the table.
func (t *Txn) spillCovers(private *catalog.Schema, rows *writeset.Table) bool {
	return t.ddl != nil && t.ddl.schema.Spilled(rows.ID) || private.Spilled(rows.ID) && private.Published().TableByID(rows.ID).ActsLike(rows.Table.Table)
}

// withPrecursors comes before the commit point. It keeps the tables that have only spilled readable at the snapshots so far.
func (t *Txn) withPrecursors(changes []catalog.Change) []catalog.Change {
	now, err := t.db.clock.Now() // without it, the commit fails
	for i := 0; i < len(changes) && err == nil && t.db.reached(wire.V8); i++ {
		changes[i] = changes[i].WithPrecursor(t.ddl.schema.Published(), now.Earliest-1)
	}
	return changes
}

type precursorOf struct {
	table *catalog.Table
	index base.IndexID
}

// atSnapshot redirects a scan whose snapshot is older than another's spill to the index that the table had then.
func (s *Statement) atSnapshot(scan *Scan) *Scan {
	precursor := scan.Table.PrecursorAt(s.snapshot)
	if precursor == nil || !scan.Index.Primary || scan.Lock != nil || s.reader != nil || s.txn.HasUsed(scan.Table.ID) || s.schema.Drafts(scan.Table.ID) {
		return scan
	}
	former := *scan
	former.Table = s.txn.spills.reading(scan.Table, precursor)
	former.Index = former.Table.Primary()
	return &former
}

// reading returns the definition with which to read a table's precursor.
func (p *spills) reading(table *catalog.Table, precursor *catalog.Precursor) *catalog.Table {
	key := precursorOf{table, precursor.ID}
	if p.precursors == nil {
		p.precursors = map[precursorOf]*catalog.Table{}
	}
	if p.precursors[key] == nil { // which is then compiled once
		p.precursors[key] = table.Reading(precursor)
	}
	return p.precursors[key]
}
