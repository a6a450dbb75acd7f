// Package transcript is the stored form of the writes that a commit would hide from the change feed.
//
// A commit stores only each row's outcome, under the table's last definition. So it hides a write that the transaction
// has superseded, or after which it has altered, emptied or dropped the table. Such a commit also stores a transcript:
// all its writes to that table, in order. Package table writes it, and package feed sends it in place of the outcome.
//
// Invariants:
//
//  1. Each record is a tombstone that has a value. So no statement reads it, a split copies it, and the sweep
//     deletes it once the safe point has passed, all as for any other tombstone.
//  2. A Write is on the shard of its row, so a divided feed finds it in the same part as the row.
//  3. A transcript is a sequence of steps. A step is some writes to different rows of one table, a Replacement or a Load.
//     It ends with a statement where it can, since unique indexes need not hold in the middle of one.
//  4. A transaction that has changed the definition of such a table has a Header, which is on the shard of HeaderHash.
//
// All of this is stored since wire.V7.
package transcript

import (
	"encoding/binary"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

// HeaderHash picks the shard of every Header.
const HeaderHash uint64 = 0

// A Key names a Write in store.TranscriptIndex, or a Header in store.TranscriptHeaderIndex.
type Key struct {
	Hash       uint64 // that picks the shard
	Transcript uint64 // a random number, which tells apart the commits of one timestamp
	Number     uint32 // of the Write, in order
}

const keyBytes = 8 + 8 + 4

// AppendTo appends the key's stored form.
func (k Key) AppendTo(b []byte) []byte {
	be := binary.BigEndian
	return be.AppendUint32(be.AppendUint64(be.AppendUint64(b, k.Hash), k.Transcript), k.Number)
}

// ParseKey is the inverse of AppendTo.
func ParseKey(b []byte) (Key, error) {
	if len(b) != keyBytes {
		return Key{}, wire.ErrMalformed
	}
	be := binary.BigEndian
	return Key{be.Uint64(b), be.Uint64(b[8:]), be.Uint32(b[16:])}, nil
}

// A Definition is a position among those of the Header, counted from 1.
type Definition uint32

// A Write is what a statement did to one row.
type Write struct {
	Step uint32 // counted from 1
	// Definition describes the row. If it is 0, the catalog's history does, for the table with the primary Index.
	Definition         Definition
	Index              base.IndexID
	Existed, Exists    bool
	Key, Before, After []byte
}

// Wire implements wire.Message.
func (w *Write) Wire(c *wire.Codec) {
	wire.Uint(c, &w.Step)
	wire.Uint(c, &w.Definition)
	wire.Uint(c, &w.Index)
	c.Flags(&w.Existed, &w.Exists)
	c.Bytes(&w.Key)
	c.Bytes(&w.Before)
	c.Bytes(&w.After)
}

// A Header has what the catalog's history lacks of a transaction's DDL. It is stored as JSON.
type Header struct {
	Definitions  []catalog.Excerpt
	Replacements []Replacement `json:",omitempty"` // in order
	Loads        []Load        `json:",omitempty"` // since wire.V8
}

// A Load is a step that inserts all the rows of a definition's primary index. It stands for writes that are too many to list.
type Load struct {
	Step       uint32
	Definition Definition
	// Committed says that the index is read as of the commit. Otherwise it is read as of just before, when it has the rows that have spilled.
	Committed bool `json:",omitzero"`
}

// A Replacement is a step in which some tables lose all their rows at once.
type Replacement struct {
	Step uint32
	// Refill says that it is no TRUNCATE, but stands for the transaction's rewrites of one table. It follows all writes,
	// and the table's new rows are those of its primary index.
	Refill bool `json:",omitzero"`
	Tables []Replaced
}

// Replaced is one table of a Replacement.
type Replaced struct {
	Definition Definition
	// Former describes the rows from before the transaction. It is 0 if there were none, or an earlier step has removed them.
	Former Definition `json:",omitzero"`
	// Children has the tables that refer to this one after the transaction.
	Children []catalog.TableID `json:",omitempty"`
	// GainsVolatileDefault is that of catalog.Table, for a Refill.
	GainsVolatileDefault bool `json:",omitzero"`
}
