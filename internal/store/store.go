// Package store keeps the state of all of a node's shard replicas in one
// Pebble database: many versions of each index key, and plain records.
//
// The database has no write-ahead log, because the Raft log is one. After a
// crash it holds a prefix of the batches that were committed to it, and every
// file whose ingest had returned.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/clock"
	"ledgerline/internal/disk"
	"ledgerline/internal/tablefile"
)

// A Store is a node's state database.
type Store struct {
	*pebble.DB
	dir     string
	fs      vfs.FS          // whose writes fail on a full disk, unlike Pebble's
	patient *disk.PatientFS // Pebble's
	options *pebble.Options
	borders *borders
	paced   *pacedFS
	filing  filing

	depth        depthReading
	committed    Mark
	files        *fileSet
	replacements *replacements

	ingesting chan struct{} // holds the one turn; see ingest
}

// Open opens or creates the store in dir. Its block cache and memtables
// together take about memoryBytes. A read that meets a corrupt file calls
// damaged, and when that returns fails with an error that IsCorrupt.
func Open(dir string, memoryBytes int64, damaged func(error)) (*Store, error) {
	return open(disk.FS, dir, memoryBytes, damaged)
}

// OpenOn is Open on a chosen file system, with nobody to tell of damage.
func OpenOn(fs vfs.FS, dir string, memoryBytes int64) (*Store, error) {
	return open(fs, dir, memoryBytes, func(error) {})
}

// IsCorrupt reports whether a read failed because of a damaged or missing file.
func IsCorrupt(err error) bool {
	return err != nil && (pebble.ExtractDataCorruptionInfo(err) != nil || errors.Is(err, pebble.ErrCorruption) || pebble.IsCorruptionError(err))
}

func open(fs vfs.FS, dir string, memoryBytes int64, damaged func(error)) (*Store, error) {
	if err := checkManifest(fs, dir); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	patient := disk.Patient(fs)
	paced := &pacedFS{FS: strictFS{patient}}
	options := tunedOptions(memoryBytes)
	options.FS, options.Comparer, options.Logger, options.DisableWAL = paced, comparer, logger{}, true
	options.EventListener = &pebble.EventListener{
		BackgroundError: logBackgroundError,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { damaged(info.Details) },
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { paced.fallBehind() },
	}
	borders := new(borders)
	options.Experimental.SpanPolicyFunc = borders.after
	files := followFiles(options.EventListener)
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	borders.follow(db)
	return &Store{
		DB: db, dir: dir, fs: fs, patient: patient, options: options, borders: borders, paced: paced, files: files,
		replacements: &replacements{counts: make(map[ShardID]uint64)}, ingesting: make(chan struct{}, 1),
	}, nil
}

// Close closes the store. All its Readers must have been closed.
func (s *Store) Close() error {
	s.files.release()
	return s.DB.Close()
}

// NewTableWriter starts a file for ingestion. Closing the writer syncs it.
// It has no filter: it is bound for the last level, whose filters are not read.
func (s *Store) NewTableWriter(path string) (*sstable.Writer, error) {
	return s.newTableWriter(path, pebble.NoFilterPolicy)
}

// NewFilteredTableWriter is NewTableWriter for a file that may land above others.
func (s *Store) NewFilteredTableWriter(path string) (*sstable.Writer, error) {
	return s.newTableWriter(path, s.options.Levels[0].FilterPolicy)
}

// NewVersionWriter starts a file for ingestion whose entries are all live
// versions of one index, of one time. It takes the index's own keys, and costs a
// fraction of what NewTableWriter does.
func (s *Store) NewVersionWriter(path string, shard ShardID, index IndexID, at clock.Timestamp) (*tablefile.Writer, error) {
	file, err := s.createTable(path)
	if err != nil {
		return nil, err
	}
	empty := VersionKey(nil, shard, index, nil, at)
	shape := tablefile.KeyShape{Head: empty[:versionHeaderLen], Suffix: empty[split(empty):]}
	return tablefile.NewWriter(file, s.options.MakeWriterOptions(0, s.TableFormat()), shape), nil
}

func (s *Store) createTable(path string) (vfs.File, error) {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes}), nil
}

func (s *Store) newTableWriter(path string, filter pebble.FilterPolicy) (*sstable.Writer, error) {
	file, err := s.createTable(path)
	if err != nil {
		return nil, err
	}
	options := s.options.MakeWriterOptions(0, s.TableFormat())
	options.FilterPolicy = filter
	options.DisableValueBlocks = true
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// RawBytes estimates the uncompressed size of a shard's part of an index: of
// each version's key and value, and VersionOverhead. It counts only files.
func (s *Store) RawBytes(shard ShardID, index IndexID) (int64, error) {
	levels, err := s.SSTables(pebble.WithKeyRangeFilter(IndexSpan(shard, index)), pebble.WithProperties(), pebble.WithApproximateSpanBytes())
	var total float64
	for _, file := range slices.Concat(levels...) {
		total += float64(file.Properties.RawKeySize+file.Properties.RawValueSize) * float64(file.ApproximateSpanBytes) / float64(file.Size)
	}
	return int64(total), err
}

// FileBytes estimates how much of the files lies in [lo, hi). Pebble's own
// EstimateDiskUsage races with its choice of compactions, as of version 2.1.7.
func (s *Store) FileBytes(lo, hi []byte) (total uint64, err error) {
	levels, err := s.SSTables(pebble.WithKeyRangeFilter(lo, hi), pebble.WithApproximateSpanBytes())
	for _, file := range slices.Concat(levels...) {
		total += file.ApproximateSpanBytes
	}
	return total, err
}

// IsEmpty reports whether no key lies in [lo, hi).
func (s *Store) IsEmpty(lo, hi []byte) (bool, error) {
	iter, err := s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return false, err
	}
	empty := !iter.First()
	return empty, iter.Close()
}

// logger passes Pebble's messages to slog.
type logger struct{}

func (logger) Infof(format string, args ...any) {
	slog.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (logger) Fatalf(format string, args ...any) {
	panic("pebble: " + fmt.Sprintf(format, args...))
}

// logBackgroundError keeps quiet about a compaction that gave way to an excise.
// Every build and drop causes some, and Pebble runs them again.
func logBackgroundError(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		slog.Error("pebble: background error", "error", err)
	}
}
