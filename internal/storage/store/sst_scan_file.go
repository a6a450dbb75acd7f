package store

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/virtual"

	"ledgerline/internal/storage/spool"
	"ledgerline/internal/storage/sst"
)

// A scannedFile is a segmentReader's position in one of Pebble's tables, or in the copy of the memtable.
type scannedFile struct {
	sst.Scanner
	empty  bool          // nothing of it lies in the segment
	seqNum pebble.SeqNum // of all its entries, or 0 if each has its own

	reader *sst.File // nil for the copy
	env    sstable.ReadEnv

	unflushed []byte // what is left of the copy
}

// openUnflushed moves to the first entry of a Segment's Unflushed.
func openUnflushed(records []byte) *scannedFile {
	f := &scannedFile{seqNum: maxSeqNum, unflushed: records}
	f.empty = !f.nextBlock()
	return f
}

// nextBlock is the Scanner's NextBlock. It cuts the copy of the memtable into blocks of the usual size.
func (f *scannedFile) nextBlock() bool {
	if f.reader != nil {
		return f.NextBlock()
	}
	f.Keys.Reset()
	f.Suffixes.Reset()
	f.Values.Reset()
	for end := max(0, len(f.unflushed)-blockBytes); len(f.unflushed) > end; {
		var stored, value []byte
		stored, value, f.unflushed = spool.CutRecord(f.unflushed)
		f.Keys.Add(keyOf(stored))
		f.Suffixes.Add(stored[split(stored):])
		f.Values.Add(value)
	}
	return f.Adopt()
}

// open moves to the table's first entry in [from, to). Even if it fails, f must be closed, which
// closes the file.
func (f *scannedFile) open(file *sst.File, table segmentTable, from, to []byte, buffers *sstable.BufferPool) error {
	f.reader = file
	f.env.Block.BufferPool, f.seqNum = buffers, table.SeqNum
	bounds := sst.Bounds{Lower: from, Upper: to, HeadBytes: versionHeaderLen}
	if table.Virtual {
		f.env.Virtual = &virtual.VirtualReaderParams{Lower: table.Smallest, Upper: table.Largest}
		bounds.IncludesUpper, bounds.Lower, bounds.Upper = f.env.Virtual.ConstrainBounds(from, to, false, comparer.Compare)
	}
	f.empty = !f.Open(f.reader, bounds, buffers)
	return f.Err()
}

// appendDeletions appends the ranges that the table deletes within [from, to).
func (f *scannedFile) appendDeletions(spans []sstable.Span, from, to []byte) ([]sstable.Span, error) {
	transforms := sstable.FragmentIterTransforms{SyntheticSeqNum: sstable.SyntheticSeqNum(f.seqNum)}
	iter, err := f.reader.NewRawRangeDelIter(context.Background(), transforms, f.env)
	if iter == nil {
		return spans, err
	}
	defer iter.Close()
	span, err := iter.SeekGE(from)
	for ; span != nil && comparer.Compare(span.Start, to) < 0; span, err = iter.Next() {
		spans = append(spans, span.Clone())
	}
	return spans, err
}

// written returns the sequence number of the current entry.
func (f *scannedFile) written() pebble.SeqNum { return cmp.Or(f.seqNum, f.Trailer().SeqNum()) }

// close drops the reader's error: nothing was written.
func (f *scannedFile) close() {
	f.Close()
	if f.reader != nil {
		_ = f.reader.Close()
	}
}

// compareFiles orders files by their entries, as Pebble does.
func compareFiles(a, b *scannedFile) int {
	if order := bytes.Compare(a.Key(), b.Key()); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Suffix(), b.Suffix()), cmp.Compare(b.written(), a.written()))
}
