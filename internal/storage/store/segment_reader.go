package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/sst"
)

// yieldBlocks is how many blocks a segment's reader passes between calls of yield.
const yieldBlocks = 8

// A segmentReader merges the files of a segment. It gathers visible versions where they lie in their
// blocks, and shows them to the visitor before any file leaves its block.
type segmentReader struct {
	*Segment
	visit     Visitor
	yield     func() error
	buffers   sstable.BufferPool
	files     []*scannedFile
	deletions []sstable.Span // of ranges, in order of their starts
	stored    []byte         // scratch
	blocks    int            // that it has passed

	// The versions that are gathered:
	keys, values [][]byte
	visible      Period

	// Of the last version that might have been a visible one:
	key, suffix []byte
	until       base.Timestamp // the key's older versions are visible up to this time at most
}

func (r *segmentReader) open(files vfs.FS) error {
	options := fileOptions().MakeReaderOptions()
	for _, table := range r.Tables {
		if comparer.Compare(table.Smallest.UserKey, r.To) >= 0 {
			continue // the copy of the memtable has cut the segment short
		}
		file, err := sst.Open(files, files.PathJoin(r.Dir, table.File), options)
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
		r.files = append(r.files, openUnflushed(r.Unflushed))
	}
	slices.SortFunc(r.deletions, func(a, b sstable.Span) int { return comparer.Compare(a.Start, b.Start) })
	return nil
}

func (r *segmentReader) add(file *sst.File, table segmentTable) (err error) {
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

func (r *segmentReader) merge() error {
	heads := slices.DeleteFunc(slices.Clone(r.files), func(f *scannedFile) bool { return f.empty })
	slices.SortFunc(heads, compareFiles)
	r.until = r.Period.Last
	for len(heads) > 0 {
		f := heads[0]
		if err := r.take(f, heads[1:]); err != nil {
			return err
		}
		if f.Row == f.End {
			if err := r.endBlock(); err != nil {
				return err
			}
			if !f.nextBlock() {
				if err := f.Err(); err != nil {
					return err
				}
				heads = heads[1:]
				continue
			}
		}
		for i := 1; i < len(heads) && compareFiles(heads[i], f) < 0; i++ {
			heads[i-1], heads[i] = heads[i], f
		}
	}
	return nil
}

func (r *segmentReader) endBlock() error {
	r.blocks++
	if err := r.show(); err != nil || r.blocks%yieldBlocks != 0 {
		return err
	}
	return r.yield()
}

// show hands the gathered versions to the visitor.
func (r *segmentReader) show() (err error) {
	if len(r.keys) > 0 {
		err = r.visit(r.keys, r.values, r.visible)
		r.keys, r.values = r.keys[:0], r.values[:0]
	}
	return err
}

// take passes at least one entry of the file that is first in order. A key's versions come newest first.
func (r *segmentReader) take(f *scannedFile, others []*scannedFile) error {
	if !bytes.Equal(f.Key(), r.key) {
		if end := r.runEnd(f, others); end > f.Row {
			r.key, r.until = append(r.key[:0], f.Keys.At(end-1)...), r.Period.First-1
			return r.gather(f, end, r.Period)
		}
		r.key, r.suffix, r.until = append(r.key[:0], f.Key()...), r.suffix[:0], r.Period.Last
	}
	if visible, ok := r.visibility(f); ok {
		return r.gather(f, f.Row+1, visible)
	}
	f.Row++
	return nil
}

// runEnd returns how far a file's entries are each the newest version of a key, and live for the whole
// period, as most are. The file must be at the first version of a key.
func (r *segmentReader) runEnd(f *scannedFile, others []*scannedFile) int {
	end := f.PlainEnd()
	if end == f.Row || len(r.deletions) > 0 && comparer.Compare(r.deletions[0].Start, r.storedKey(f, end-1)) <= 0 {
		return f.Row
	}
	if len(others) > 0 && bytes.Compare(others[0].Key(), f.Keys.At(end-1)) <= 0 {
		limit, second := others[0].Key(), f.Row+1
		end = second + sort.Search(end-second, func(i int) bool { return bytes.Compare(f.Keys.At(second+i), limit) >= 0 })
	}
	suffixes, newest := f.Suffixes.Data[f.Suffixes.Offsets[f.Row]:][:(end-f.Row)*suffixLen], r.Period.First
	for at := 0; at <= len(suffixes)-suffixLen; at += suffixLen {
		if suffix := suffixes[at : at+suffixLen : at+suffixLen]; timeOf(suffix) > newest || !isLive(suffix) {
			return f.Row + at/suffixLen
		}
	}
	return end
}

// visibility returns when a file's entry is the newest version of its key, if it is live and ever is.
func (r *segmentReader) visibility(f *scannedFile) (visible Period, ok bool) {
	suffix := f.Suffix()
	// Of Pebble's entries for one version, the first is the last written.
	if r.until < r.Period.First || timeOf(suffix) > r.until || bytes.Equal(suffix, r.suffix) {
		return Period{}, false
	}
	r.suffix = append(r.suffix[:0], suffix...)
	if r.isCollected(f) {
		return Period{}, false
	}
	visible = Period{max(timeOf(suffix), r.Period.First), r.until}
	r.until = visible.First - 1
	return visible, isLive(suffix)
}

// gather passes a file's entries up to end, which are all visible in the same period.
func (r *segmentReader) gather(f *scannedFile, end int, visible Period) error {
	if visible != r.visible {
		if err := r.show(); err != nil {
			return err
		}
		r.visible = visible
	}
	r.keys, r.values = f.Keys.AppendTo(r.keys, f.Row, end), f.Values.AppendTo(r.values, f.Row, end)
	f.Row = end
	return nil
}

// storedKey returns the whole key of one of a file's entries, which is valid until the next call.
func (r *segmentReader) storedKey(f *scannedFile, row int) []byte {
	r.stored = append(append(r.stored[:0], r.From[:versionHeaderLen]...), f.Keys.At(row)...)
	r.stored = append(append(r.stored, endOfKey), f.Suffixes.At(row)...)
	return r.stored
}

// isCollected reports whether a file's entry is a deletion of Pebble's, or lies
// under the deletion of a range. It must be asked about keys in order.
func (r *segmentReader) isCollected(f *scannedFile) bool {
	if !f.IsSet() {
		return true
	}
	if len(r.deletions) == 0 {
		return false
	}
	key := r.storedKey(f, f.Row)
	for len(r.deletions) > 0 && comparer.Compare(r.deletions[0].End, key) <= 0 {
		r.deletions = r.deletions[1:]
	}
	for i := 0; i < len(r.deletions) && comparer.Compare(r.deletions[i].Start, key) <= 0; i++ {
		if span := &r.deletions[i]; span.Covers(f.written()) && comparer.Compare(key, span.End) < 0 {
			return true
		}
	}
	return false
}
