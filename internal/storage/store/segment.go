package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/wire"
)

// yieldVersions is how many versions a segment's reader passes between calls of yield. It may go
// on to the end of a block.
const yieldVersions = 512

// A Segment is a range of an index's keys as the store held it at one moment: the names of the
// files, which never change, and a copy of what was in the memtable. It pins nothing in Pebble, so
// reading it may take any time once its files are open, and needs no Store.
type Segment struct {
	Dir       string
	Period    Period
	From, To  []byte
	Tables    []segmentTable
	Unflushed []byte // an SST, or empty
}

// Wire implements wire.Message.
func (s *Segment) Wire(c *wire.Codec) {
	c.String(&s.Dir)
	wire.Int(c, &s.Period.First)
	wire.Int(c, &s.Period.Last)
	c.Bytes(&s.From)
	c.Bytes(&s.To)
	wire.Messages(c, &s.Tables)
	c.Bytes(&s.Unflushed)
}

// A segmentTable is one of Pebble's tables.
type segmentTable struct {
	File              string
	SeqNum            pebble.SeqNum // of all its entries, or 0 if each has its own
	Virtual           bool          // an excise has left it only the part of the file between these:
	Smallest, Largest pebble.InternalKey
}

func (t *segmentTable) Wire(c *wire.Codec) {
	c.String(&t.File)
	wire.Uint(c, &t.SeqNum)
	c.Bool(&t.Virtual)
	for _, key := range []*pebble.InternalKey{&t.Smallest, &t.Largest} {
		c.Bytes(&key.UserKey)
		wire.Uint(c, &key.Trailer)
	}
}

func fileOf(t pebble.SSTableInfo) string { return t.BackingSSTNum.String() + ".sst" }

func (s *Segment) setTables(tables []pebble.SSTableInfo) {
	for _, t := range tables {
		table := segmentTable{File: fileOf(t), Virtual: t.Virtual, Smallest: t.Smallest, Largest: t.Largest}
		if t.SmallestSeqNum == t.LargestSeqNum { // an ingested file does not hold its own
			table.SeqNum = t.SmallestSeqNum
		}
		s.Tables = append(s.Tables, table)
	}
}

// A MissingFileError names a file of a segment that is gone. Nothing of the segment has been read.
type MissingFileError string

func (e MissingFileError) Error() string { return fmt.Sprintf("the file %s is missing", string(e)) }

// A Visitor is shown a live version, and the period in which it is the key's newest. The bytes are
// valid during the call.
type Visitor func(key, value []byte, visible Period) error

// Read shows visit the versions that are live at some time in the segment's period, in the order of
// their keys. It calls yield now and then, even where no key is live.
func (s *Segment) Read(files vfs.FS, visit Visitor, yield func() error) error {
	r := segmentReader{Segment: s}
	r.buffers.Init(4 * segmentFiles)
	defer r.close()
	if err := r.open(files); err != nil {
		return err
	}
	if invariant.Enabled {
		visit = checkingOrder(visit)
	}
	return r.merge(visit, yield)
}

// A segmentReader merges the files of a segment.
type segmentReader struct {
	*Segment
	buffers   sstable.BufferPool
	files     []*scannedFile
	deletions []sstable.Span // of ranges, in order of their starts
	key       []byte         // scratch

	// Of the last version that might have been a visible one:
	bare, suffix []byte
	until        base.Timestamp // the key's older versions are visible up to this time at most
}

func (r *segmentReader) open(files vfs.FS) error {
	for _, table := range r.Tables {
		if comparer.Compare(table.Smallest.UserKey, r.To) >= 0 {
			continue // the copy of the memtable has cut the segment short
		}
		file, err := openWindowed(files, files.PathJoin(r.Dir, table.File))
		if errors.Is(err, fs.ErrNotExist) {
			return MissingFileError(table.File)
		} else if err != nil {
			return err
		}
		if err := r.add(file, table); err != nil {
			return err
		}
	}
	if len(r.Unflushed) > 0 {
		if err := r.add(memoryFile(r.Unflushed), segmentTable{SeqNum: maxSeqNum}); err != nil {
			return err
		}
	}
	slices.SortFunc(r.deletions, func(a, b sstable.Span) int { return comparer.Compare(a.Start, b.Start) })
	return nil
}

func (r *segmentReader) add(file objstorage.Readable, table segmentTable) (err error) {
	f := new(scannedFile)
	r.files = append(r.files, f)
	if err := f.open(file, table, r.From, r.To, &r.buffers); err != nil {
		return err
	}
	r.deletions, err = f.appendDeletions(r.deletions, r.From, r.To)
	return err
}

func (r *segmentReader) close() {
	for _, f := range r.files {
		f.close()
	}
	r.buffers.Release()
}

func (r *segmentReader) merge(visit Visitor, yield func() error) error {
	heads := slices.DeleteFunc(slices.Clone(r.files), func(f *scannedFile) bool { return f.empty })
	slices.SortFunc(heads, compareFiles)
	for passed := 0; len(heads) > 0; {
		f := heads[0]
		if err := r.visitIfVisible(f, visit); err != nil {
			return err
		}
		more := f.Next()
		// Most keys have one version, and most follow one from the same file.
		for passed++; more && f.IsAlone() && (len(heads) == 1 || bytes.Compare(f.Prefix(), heads[1].Prefix()) < 0); passed++ {
			if only := f.Suffix(); timeOf(only) <= r.Period.Last && isLive(only) && !r.isCollected(f) {
				if err := visit(keyOfBare(f.Prefix()), f.Value(), Period{timeOf(only), r.Period.Last}); err != nil {
					return err
				}
			}
			more = f.Next()
		}
		if more {
			for i := 1; i < len(heads) && compareFiles(heads[i], f) < 0; i++ {
				heads[i-1], heads[i] = heads[i], f
			}
		} else if err := f.Err(); err != nil {
			return err
		} else {
			heads = heads[1:]
		}
		if passed >= yieldVersions {
			if err := yield(); err != nil {
				return err
			}
			passed = 0
		}
	}
	return nil
}

// visitIfVisible handles an entry of a key that may have others. They come newest first.
func (r *segmentReader) visitIfVisible(f *scannedFile, visit Visitor) error {
	if !bytes.Equal(f.Prefix(), r.bare) {
		r.bare, r.suffix, r.until = append(r.bare[:0], f.Prefix()...), r.suffix[:0], r.Period.Last
	}
	// Of Pebble's entries for one version, the first is the last written.
	if r.until < r.Period.First || timeOf(f.Suffix()) > r.until || bytes.Equal(f.Suffix(), r.suffix) {
		return nil
	}
	r.suffix = append(r.suffix[:0], f.Suffix()...)
	if r.isCollected(f) {
		return nil
	}
	visible := Period{timeOf(r.suffix), r.until}
	r.until = visible.First - 1
	if !isLive(r.suffix) {
		return nil
	}
	return visit(keyOfBare(r.bare), f.Value(), visible)
}

// checkingOrder wraps visit with a check that keys come in order, and that no two versions of a
// key are visible at one time.
func checkingOrder(visit Visitor) Visitor {
	var previous []byte
	var newer Period
	return func(key, value []byte, visible Period) error {
		if order := bytes.Compare(key, previous); previous != nil && (order < 0 || order == 0 && visible.Last >= newer.First) {
			invariant.Violated("an SST scan has returned the key %x after %x", key, previous)
		}
		previous, newer = append(previous[:0], key...), visible
		return visit(key, value, visible)
	}
}

// isCollected reports whether a file's entry is a deletion of Pebble's, or lies
// under the deletion of a range. It must be asked about keys in order.
func (r *segmentReader) isCollected(f *scannedFile) bool {
	if kind := f.Trailer().Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
		return true
	}
	if len(r.deletions) == 0 {
		return false
	}
	r.key = append(append(r.key[:0], f.Prefix()...), f.Suffix()...)
	for len(r.deletions) > 0 && comparer.Compare(r.deletions[0].End, r.key) <= 0 {
		r.deletions = r.deletions[1:]
	}
	for i := 0; i < len(r.deletions) && comparer.Compare(r.deletions[i].Start, r.key) <= 0; i++ {
		if span := &r.deletions[i]; span.Covers(f.written()) && comparer.Compare(r.key, span.End) < 0 {
			return true
		}
	}
	return false
}
