package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A writeSizesFS records the sizes of the writes to each SST file.
type writeSizesFS struct {
	vfs.FS
	mu    sync.Mutex
	sizes map[string][]int
}

func (fs *writeSizesFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return writeSizesFile{file, fs, name}, nil
}

type writeSizesFile struct {
	vfs.File
	fs   *writeSizesFS
	name string
}

// Fd gives it a descriptor, without which Pebble would sync the whole file at each write-back.
func (f writeSizesFile) Fd() uintptr { return 1 }

func (f writeSizesFile) Write(data []byte) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.sizes[f.name] = append(f.fs.sizes[f.name], len(data))
	return f.File.Write(data)
}

func TestTablesAreWrittenInAlignedPiecesAndSyncedWhole(t *testing.T) {
	const rows = 1500
	memory := vfs.NewCrashableMem()
	fs := &writeSizesFS{FS: memory, sizes: map[string][]int{}}
	s := must(OpenOn(fs, "store", 64<<20))
	defer func() { check(s.Close()) }()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	file := must(s.NewTableWriter("ingested.sst"))
	for i := range rows {
		must(random.Read(value))
		key := fmt.Appendf(nil, "%05d", i)
		check(s.Set(VersionKey(nil, 0, 1, key, 1), value, pebble.NoSync))
		check(file.Set(VersionKey(nil, 1, 1, key, 1), value))
	}
	check(file.Close())
	check(s.Ingest(t.Context(), []string{"ingested.sst"}))
	check(s.Flush())

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(fs.sizes) < 2 {
		t.Fatalf("the files written are %v", fs.sizes)
	}
	for name, sizes := range fs.sizes {
		for _, size := range sizes[:len(sizes)-1] {
			if size != tableWriteBytes {
				t.Fatalf("%s was written in pieces of %v", name, sizes)
			}
		}
	}
	crashed := must(OpenOn(memory.CrashClone(vfs.CrashCloneCfg{}), "store", 64<<20))
	defer func() { check(crashed.Close()) }()
	iter, found := must(crashed.NewIter(nil)), 0
	for more := iter.First(); more; more = iter.Next() {
		found++
	}
	check(iter.Close())
	if found != 2*rows {
		t.Errorf("%d of %d rows have survived a crash", found, 2*rows)
	}
}
