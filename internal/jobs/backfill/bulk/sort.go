package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/extsort"
	"ledgerline/internal/storage/store"
)

// fileBytes is how much key and value goes into one SST file. Compactions work
// on whole files, so large ones would make for long compactions later.
const fileBytes = 32 << 20

// A sharedSort is the sort of one session and its forks.
type sharedSort struct {
	original *extsort.Sorter
	ranges   []extsort.Range // set before any fork asks for one
}

// A sorting is one session's part in a sort.
type sorting struct {
	*sharedSort
	sorter   *extsort.Sorter // the original, or a fork of it
	unpacked []byte
	wanted   *distinct // see compare
}

func (s *servedSession) beginSort(number uint64) {
	sorter := extsort.New(extsort.Config{Memory: s.limits.Memory, Space: s.space, Yield: s.yield})
	s.Sort, s.sorting = number, &sorting{sharedSort: &sharedSort{original: sorter}, sorter: sorter}
	s.sorts.Store(number, s.sorting.sharedSort)
}

func (s *servedSession) joinSort() error {
	if s.Sort == 0 {
		return nil
	}
	found, ok := s.sorts.Load(s.Sort)
	if !ok {
		return errors.New("the sort has ended")
	}
	shared := found.(*sharedSort)
	s.sorting = &sorting{sharedSort: shared, sorter: shared.original.Fork(s.yield)}
	return nil
}

func (s *servedSession) closeSort() {
	if s.sorting != nil && s.sorting.sorter == s.sorting.original {
		s.sorts.Delete(s.Sort)
		s.sorting.original.Close()
	}
}

func (s *servedSession) add(block []byte) error {
	own := s.sorting
	records, err := unpack(block, &own.unpacked)
	if err != nil {
		return err
	}
	entries, err := own.sorter.AddBlock(records)
	if err != nil {
		return err
	}
	s.progress.Entries += int64(entries * addingHalves / 2)
	s.result.Runs = own.sorter.Runs()
	return s.yield()
}

func (s *servedSession) split(n int) (err error) {
	s.sorting.ranges, err = s.sorting.sorter.Split(n)
	s.result.Ranges = len(s.sorting.ranges)
	return err
}

// distinct skips the entries that came twice because a pull broke off and was
// made again. Every key ends in its row's primary key, so it skips no others.
type distinct struct {
	sorted       *extsort.Iterator
	keys, values [][]byte // the next few entries
	previous     []byte   // no entry has an empty key
}

func newDistinct(sorted *extsort.Iterator) *distinct {
	d := &distinct{sorted: sorted}
	d.skip(0)
	return d
}

func (d *distinct) valid() bool { return len(d.keys) > 0 }

// skip passes some of the entries that it shows, and finds more if that leaves none.
func (d *distinct) skip(n int) {
	for d.keys, d.values = d.keys[n:], d.values[n:]; !d.valid(); {
		keys, values := d.sorted.NextBatch()
		if len(keys) == 0 {
			return
		}
		kept, previous := 0, d.previous
		for i, key := range keys {
			if last := len(key) - 1; len(key) == len(previous) && key[last] == previous[last] && bytes.Equal(key, previous) {
				continue
			} else if kept < i {
				keys[kept], values[kept] = key, values[i]
			}
			kept, previous = kept+1, key
		}
		d.keys, d.values, d.previous = keys[:kept], values[:kept], append(d.previous[:0], previous...)
	}
}

func (s *servedSession) writeRange(number int, dir string) error {
	entries := newDistinct(s.sorting.sorter.Merge(s.sorting.ranges[number]))
	if fault.On("backfill.lose-entry") && entries.valid() {
		entries.skip(1)
	}
	s.result.Files, s.result.Written = nil, 0
	for entries.valid() {
		path := filepath.Join(dir, fmt.Sprintf("%d-%d.sst", number, len(s.result.Files)))
		s.result.Files = append(s.result.Files, path)
		if err := s.writeFile(path, entries); err != nil {
			return err
		}
	}
	return entries.sorted.Err()
}

// writeFile starts with the current entry.
func (s *servedSession) writeFile(path string, entries *distinct) error {
	at := s.Targets[0].Snapshot
	if fault.On("backfill.late-timestamp") {
		at += base.Timestamp(s.JobAge)
	}
	file, err := store.CreateTable(disk.JobFS, path)
	if err != nil {
		return err
	}
	writer := store.NewVersionWriter(countedFile{file, &s.progress.Written}, s.Shard, s.Targets[0].Index, at)
	for ; entries.valid() && writer.RawBytes() < fileBytes && err == nil; entries.skip(len(entries.keys)) {
		s.result.Written += int64(len(entries.keys))
		if err = writer.AddAll(entries.keys, entries.values); err == nil {
			err = s.countEntries(len(entries.keys), writingHalves)
		}
	}
	return errors.Join(err, writer.Close())
}

// A countedFile adds up the bytes that are written to it.
type countedFile struct {
	vfs.File
	written *int64
}

func (f countedFile) Write(data []byte) (int, error) {
	*f.written += int64(len(data))
	return f.File.Write(data)
}
