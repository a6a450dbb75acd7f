package table

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/transcript"
	"ledgerline/internal/table/writeset"
)

// A transcriber adds a transaction's transcript (package transcript) to an attempt. It goes through the writes in order.
type transcriber struct {
	*derivation
	history     ddlHistory // of which it drops the truncations and copies that it has passed
	tables      map[catalog.TableID]*transcribedTable
	loads       []spilledTable // that are yet to be added
	truncations int            // how many it has passed
	advanced    map[int]uint32 // by position, the steps of the writes that come before their turn (transcriber_order.go)
	header      transcript.Header
	key         transcript.Key // of the last write
	steps       uint32
	bytes       int // of the batch, toward writeset.MaxBytes
	scratch     []byte
}

// A transcribedTable is how far a transcriber has come with one table.
type transcribedTable struct {
	// former is the definition of the rows from before the transaction. It is nil if there are none, or no longer.
	former *catalog.Table
	// oldest is the definition that the oldest of the table's present rows was stored under, or nil if it has had none.
	oldest *catalog.Table

	// These are of the last write.
	rows       *writeset.Table
	definition transcript.Definition
	eraEnd     int
	step       uint32
	stepStart  int               // the position of the step's first write
	givers     map[keyName][]int // the writes of the era that give up each unique value; nil until advanceGivers needs it
}

// addTranscript comes after all that may fill the buffered rows.
func (d *derivation) addTranscript() error {
	if len(d.transcribed) == 0 {
		return nil
	}
	t := transcriber{derivation: d, tables: map[catalog.TableID]*transcribedTable{}, key: transcript.Key{Transcript: rand.Uint64()}}
	t.bytes, t.advanced = txn.Charge(d.batch.Writes)-d.unreadable, map[int]uint32{}
	if d.ddl != nil {
		t.history = d.ddl.history
	}
	for _, id := range d.transcribed {
		shared := d.schema.Published().TableByID(id)
		t.tables[id] = &transcribedTable{former: shared, oldest: shared}
	}
	t.planLoads()
	for position := range d.buffer.Len() {
		t.addTruncations(position)
		id := d.buffer.At(position).Table.ID
		if table := t.tables[id]; table != nil && !t.isCopy(position) && !d.ddl.leavesToLoad(id, position) {
			if err := t.addWrite(table, position); err != nil {
				return err
			}
		}
	}
	t.addTruncations(d.buffer.Len())
	t.addRefills()
	if len(t.header.Definitions) == 0 {
		return nil
	}
	header, err := json.Marshal(t.header)
	if err != nil {
		return err
	}
	return t.addRecord(store.TranscriptHeaderIndex, transcript.Key{Hash: transcript.HeaderHash, Transcript: t.key.Transcript}, header)
}

func (t *transcriber) isCopy(position int) bool {
	copies := &t.history.copies
	for len(*copies) > 0 && (*copies)[0].to <= position {
		*copies = (*copies)[1:]
	}
	return len(*copies) > 0 && (*copies)[0].from <= position
}

func (t *transcriber) addWrite(table *transcribedTable, position int) (err error) {
	w := t.buffer.At(position)
	beginsEra := w.Table != table.rows || position >= table.eraEnd
	if beginsEra {
		t.beginEra(table, position)
	}
	beginsStatement := beginsEra || w.Table.StatementAt(position) > table.stepStart
	if beginsStatement || w.Previous() >= table.stepStart && t.advanced[position] == 0 {
		if !beginsStatement {
			t.advanceGivers(table, position)
		}
		t.steps++
		table.step, table.stepStart = t.steps, position
	}
	before := t.buffer.Before(w)
	t.key.Number++
	if t.key.Hash, err = w.Table.Primary.Hash(w.Key); err != nil {
		return err
	}
	t.scratch = wire.Append(t.scratch[:0], &transcript.Write{
		Step: cmp.Or(t.advanced[position], table.step), Definition: table.definition, Index: w.Table.Primary.ID,
		Existed: before != nil, Exists: w.Row != nil, Key: w.Key, Before: before, After: w.Row,
	})
	return t.addRecord(store.TranscriptIndex, t.key, t.arena.Copy(t.scratch))
}

// beginEra finds the definition that the write at a position was made under.
func (t *transcriber) beginEra(table *transcribedTable, position int) {
	rows := t.buffer.At(position).Table
	table.rows, table.definition, table.eraEnd, table.givers = rows, 0, t.buffer.Len(), nil
	if i := slices.IndexFunc(t.history.eras, func(e era) bool { return e.rows == rows && e.end > position }); i >= 0 {
		table.definition, table.eraEnd = t.define(t.history.eras[i].definition), t.history.eras[i].end
	} else if t.ddl.redefines(rows.ID) {
		table.definition = t.define(t.schema.Excerpt(t.schema.TableByID(rows.ID)))
	}
	if table.oldest == nil {
		table.oldest = rows.Table.Table
	}
}

func (t *transcriber) define(excerpt catalog.Excerpt) transcript.Definition {
	t.header.Definitions = append(t.header.Definitions, excerpt)
	return transcript.Definition(len(t.header.Definitions))
}

// addTruncations adds those that came before the write at a position, and the loads among them.
func (t *transcriber) addTruncations(position int) {
	t.addLoads(position)
	for h := &t.history; len(h.truncations) > 0 && h.truncations[0].position <= position; h.truncations = h.truncations[1:] {
		var emptied []transcript.Replaced
		for _, excerpt := range h.truncations[0].tables {
			if table := t.tables[excerpt.Table().ID]; table != nil {
				emptied = append(emptied, t.replace(table, excerpt))
			}
		}
		t.addReplacement(transcript.Replacement{Tables: emptied})
		t.truncations++
		t.addLoads(position)
	}
}

// addRefills adds one for each table whose rows a rewrite has moved since they were stored or written.
// A table that has a Load needs none, since that reads the last index.
func (t *transcriber) addRefills() {
	for _, id := range t.transcribed {
		table, last := t.tables[id], t.schema.TableByID(id)
		switch oldest := table.oldest; {
		case slices.Contains(t.history.onlyInserted, id):
			t.addLoad(t.schema.Excerpt(last), true)
		case t.history.spillOf(id) != nil:
		case oldest != nil && last != nil && last.Primary().ID != oldest.Primary().ID && t.ddl.redefines(id):
			refilled := t.replace(table, t.schema.Excerpt(last))
			refilled.GainsVolatileDefault = last.GainsVolatileDefault(oldest)
			t.addReplacement(transcript.Replacement{Refill: true, Tables: []transcript.Replaced{refilled}})
		}
	}
}

// replace describes how a table loses all its rows, under its definition of that moment.
func (t *transcriber) replace(table *transcribedTable, current catalog.Excerpt) transcript.Replaced {
	replaced := transcript.Replaced{Definition: t.define(current), Children: t.schema.Children(current.Table().ID)}
	if table.former != nil {
		former := t.schema.Published().Excerpt(table.former)
		renamed := former.Table()
		renamed.Namespace, renamed.Name = current.Table().Namespace, current.Table().Name
		replaced.Former = t.define(slices.Concat(current[:len(current)-1], former))
	}
	table.former, table.oldest = nil, nil
	return replaced
}

func (t *transcriber) addReplacement(r transcript.Replacement) {
	if len(r.Tables) > 0 {
		t.steps++
		r.Step = t.steps
		t.header.Replacements = append(t.header.Replacements, r)
	}
}

func (t *transcriber) addRecord(index base.IndexID, key transcript.Key, value []byte) error {
	t.scratch = key.AppendTo(t.scratch[:0])
	located := t.db.txns.KeyAt(key.Hash, index, t.arena.Copy(t.scratch))
	t.batch.Writes = append(t.batch.Writes, txn.Write{Key: located, Op: txn.Delete, Value: value})
	t.bytes += txn.Charge(t.batch.Writes[len(t.batch.Writes)-1:])
	if t.bytes > writeset.MaxBytes {
		return errTranscriptTooLarge
	}
	return nil
}

var errTranscriptTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "%s", writeset.ErrTooLarge.Message).
	WithDetail("It has written a row of a published table twice, or changed the table. So the change feed needs a copy of each write.").
	WithHint("%s", writeset.ErrTooLarge.Hint)
