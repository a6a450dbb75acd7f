package sst

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// In these tests a prefix ends in a zero, and a suffix is one other byte.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Split = func(key []byte) int {
		if len(key) == 0 || key[len(key)-1] == 0 {
			return len(key)
		}
		return len(key) - 1
	}
	c.Separator = func(dst, a, _ []byte) []byte { return append(dst, a...) }
	c.Successor = func(dst, a []byte) []byte { return append(dst, a...) }
	return &c
}()

var (
	schema = colblk.DefaultKeySchema(comparer, bundleRows)
	shape  = KeyShape{Head: []byte("head"), Suffix: []byte{5}}
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func stored(key string, suffix ...byte) []byte {
	return slices.Concat(shape.Head, []byte(key), []byte{0}, suffix)
}

// drawOptions gives files of one block or many, under one level of index or two.
func drawOptions(t *rapid.T) sstable.WriterOptions {
	return sstable.WriterOptions{
		TableFormat: format, Comparer: comparer, KeySchema: &schema, MergerName: pebble.DefaultMerger.Name, DisableValueBlocks: true,
		Compression:    rapid.SampledFrom([]*sstable.CompressionProfile{sstable.NoCompression, sstable.FastestCompression}).Draw(t, "compression"),
		BlockSize:      rapid.SampledFrom([]int{1, 100, 700, 8 << 10}).Draw(t, "block"),
		IndexBlockSize: rapid.SampledFrom([]int{1, 200, 64 << 10}).Draw(t, "index block"),
	}
}

var keys = rapid.StringMatching("(long run of bytes that many keys share)?[abc]{0,6}")

// drawEntries gives no values, short ones, or some too long for offsets of 16 bits.
func drawEntries(t *rapid.T) map[string][]byte {
	lengths := rapid.SampledFrom([][]int{{0}, {0, 1, 7}, {0, 0, 0, 3, 3, 3, 3, 70_000}}).Draw(t, "lengths")
	entries := make(map[string][]byte)
	for i := range rapid.SampledFrom([]int{1, 2, 20, 60, 400}).Draw(t, "entries") {
		entries[keys.Draw(t, "key")] = bytes.Repeat([]byte{byte(i)}, rapid.SampledFrom(lengths).Draw(t, "length"))
	}
	return entries
}

func open(fs vfs.FS) (*File, error) {
	return Open(fs, "table", sstable.ReaderOptions{Comparer: comparer, KeySchemas: sstable.MakeKeySchemas(&schema)})
}

func TestPebbleReadsWhatAWriterWrote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, entries := vfs.NewMem(), drawEntries(t)
		sorted := slices.Sorted(maps.Keys(entries))
		w := NewWriter(must(fs.Create("table", "")), drawOptions(t), shape)
		var want sstable.CommonProperties
		for _, key := range sorted {
			check(w.Add([]byte(key), entries[key]))
			want.NumEntries++
			want.RawKeySize += uint64(pebble.InternalKey{UserKey: stored(key, 5)}.Size())
			want.RawValueSize += uint64(len(entries[key]))
		}
		check(w.Close())

		reader := must(open(fs))
		defer reader.Close()
		check(reader.ValidateBlockChecksums())
		got := must(reader.ReadPropertiesBlock(t.Context(), nil))
		if got.NumEntries != want.NumEntries || got.RawKeySize != want.RawKeySize || got.RawValueSize != want.RawValueSize {
			t.Fatalf("the properties are %s, not %s", &got, &want)
		}
		iter := must(reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
		defer iter.Close()
		for i, key := range sorted {
			entry := iter.SeekGE(stored(key), 0)
			if entry == nil || !bytes.Equal(entry.K.UserKey, stored(key, 5)) || entry.Kind() != pebble.InternalKeyKindSet ||
				!bytes.Equal(entry.InPlaceValue(), entries[key]) {
				t.Fatalf("a seek for %q found %v", key, entry)
			}
			entry = iter.NextPrefix(stored(key + "\x00"))
			if (entry == nil) != (i+1 == len(sorted)) || entry != nil && !bytes.Equal(entry.K.UserKey, stored(sorted[i+1], 5)) {
				t.Fatalf("after %q comes %v", key, entry)
			}
			entry = iter.SeekLT(stored(key), 0)
			if (entry == nil) != (i == 0) || entry != nil && !bytes.Equal(entry.K.UserKey, stored(sorted[i-1], 5)) {
				t.Fatalf("before %q comes %v", key, entry)
			}
		}
	})
}

func TestAWriterRefusesDisorder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := NewWriter(must(vfs.NewMem().Create("table", "")), drawOptions(t), shape)
		first, second := keys.Draw(t, "first"), keys.Draw(t, "second")
		check(w.Add([]byte(first), nil))
		if err := w.Add([]byte(second), nil); (err == nil) != (first < second) {
			t.Fatalf("%q after %q: %v", second, first, err)
		}
		check(w.Close())
	})
}

func TestAScannerShowsWhatPebbleWrote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bound := func(name string) []byte {
			return stored(keys.Draw(t, name), rapid.SliceOfN(rapid.ByteRange(1, 3), 0, 1).Draw(t, "suffix")...)
		}
		bounds := Bounds{Lower: bound("lower"), Upper: bound("upper"), IncludesUpper: rapid.Bool().Draw(t, "inclusive"), HeadBytes: len(shape.Head)}
		if bytes.Compare(bounds.Lower, bounds.Upper) > 0 && rapid.IntRange(0, 9).Draw(t, "inverted") > 0 {
			bounds.Lower, bounds.Upper = bounds.Upper, bounds.Lower
		}
		fs, entries := vfs.NewMem(), drawEntries(t)
		w := sstable.NewRawWriter(objstorageprovider.NewFileWritable(must(fs.Create("table", ""))), drawOptions(t))
		var want []string
		addOthers := func(head string) { // they share blocks with the keys, but not all of the head
			for i := range rapid.SampledFrom([]byte{0, 1, 20}).Draw(t, "others") {
				check(w.Add(pebble.MakeInternalKey(append([]byte(head), 'a'+i, 0), 1, pebble.InternalKeyKindSet), nil, false))
			}
		}
		addOthers("h\x01")
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			for version := range rapid.SampledFrom([]byte{1, 1, 1, 2, 6}).Draw(t, "versions") {
				key, value := pebble.MakeInternalKey(stored(name, 1+version/2), pebble.SeqNum(9-version), pebble.InternalKeyKindSet), entries[name]
				if rapid.IntRange(0, 9).Draw(t, "deleted") == 5 {
					key.SetKind(pebble.InternalKeyKindDelete)
					value = nil
				}
				check(w.Add(key, value, false))
				if upper := bytes.Compare(key.UserKey, bounds.Upper); bytes.Compare(key.UserKey, bounds.Lower) >= 0 && (upper < 0 || upper == 0 && bounds.IncludesUpper) {
					want = append(want, fmt.Sprintf("%s %d %s", key.UserKey, key.Trailer, value))
				}
			}
		}
		addOthers("i")
		check(w.Close())

		reader := must(open(fs))
		defer reader.Close()
		var buffers block.BufferPool
		buffers.Init(4)
		defer buffers.Release()
		var s Scanner
		defer s.Close()
		var got []string
		for more := s.Open(reader, bounds, &buffers); more; more = s.NextBlock() {
			for ; s.Row < s.End; s.Row++ {
				got = append(got, fmt.Sprintf("%s %d %s", stored(string(s.Key()), s.Suffix()...), s.Trailer(), s.Value()))
				if end := s.PlainEnd(); end > s.Row != s.IsSet() || end > s.Row+1 && bytes.Equal(s.Key(), s.Keys.At(s.Row+1)) {
					t.Fatalf("the entries from %d, with the key %q, are not plain up to %d", s.Row, s.Key(), end)
				}
			}
		}
		check(s.Err())
		if !slices.Equal(got, want) {
			t.Fatalf("the scanner showed %.60q, not %.60q", got, want)
		}
	})
}

func TestAScrubFindsWhatPebbleWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		w := NewWriter(must(fs.Create("table", "")), drawOptions(t), shape)
		for i := range 50 {
			check(w.Add([]byte{byte(i)}, []byte("value")))
		}
		check(w.Close())
		file, damaged := must(fs.OpenReadWrite("table", "")), make([]byte, 1)
		at := rapid.Int64Range(0, must(file.Stat()).Size()-1).Draw(t, "position")
		must(file.ReadAt(damaged, at))
		damaged[0] ^= rapid.Byte().Draw(t, "flipped bits")
		must(file.WriteAt(damaged, at))
		check(file.Close())

		table, err := open(fs)
		if err != nil {
			return
		}
		defer table.Close()
		if got, want := table.Scrub(t.Context().Err), table.ValidateBlockChecksums(); (got == nil) != (want == nil) {
			t.Fatalf("the scrub says %v, and Pebble %v", got, want)
		}
	})
}
