package format

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/raftlog"
	"ledgerline/internal/storage/sst"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var rewrite = flag.Bool("rewrite", false, "update the golden files")

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func readLines(name string) []string {
	data, _ := os.ReadFile(filepath.Join("testdata", name)) // a missing file differs like any other
	return strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
}

// golden compares lines with a file in testdata.
func golden(t *testing.T, name string, got []string) {
	t.Helper()
	if *rewrite {
		check(os.WriteFile(filepath.Join("testdata", name), []byte(strings.Join(got, "\n")+"\n"), 0o644))
	}
	want := readLines(name)
	if slices.Equal(got, want) {
		return
	}
	var diff strings.Builder
	for _, line := range want {
		if !slices.Contains(got, line) {
			fmt.Fprintln(&diff, "-", line)
		}
	}
	for _, line := range got {
		if !slices.Contains(want, line) {
			fmt.Fprintln(&diff, "+", line)
		}
	}
	t.Errorf("testdata/%s differs. If only names changed, or you followed the steps in package wire, run with -rewrite.\n%s", name, &diff)
}

func hexDump(data []byte) []string { return strings.Split(strings.TrimSpace(hex.Dump(data)), "\n") }

func TestStoreKeys(t *testing.T) {
	golden(t, "store-keys", []string{
		fmt.Sprintf("record %x", store.RecordKey(1, 'k', []byte("name"))),
		fmt.Sprintf("node's record %x", store.RecordKey(store.NoShard, 'K', nil)),
		fmt.Sprintf("version %x", store.VersionKey(nil, 1, 2, []byte("key"), 3)),
		fmt.Sprintf("tombstone %x", store.TombstoneKey(nil, 1, 2, []byte("key"), 3)),
	})
}

func TestValuesInRowsAndKeys(t *testing.T) {
	texts := map[datum.Kind]string{
		datum.Bool: "true", datum.Int8: "-5000000000", datum.Float4: "1.5", datum.Float8: "-2.25", datum.Numeric: "-12345.6780",
		datum.Bytea: `\x00ff01`, datum.UUID: "00112233-4455-6677-8899-aabbccddeeff", datum.Date: "2024-02-29", datum.Time: "12:34:56.789",
		datum.Timestamp: "2024-02-29 12:34:56", datum.TimestampTZ: "2024-02-29 12:34:56+02", datum.Interval: "1 mon 2 days 00:00:03",
	}
	var lines []string
	add := func(name string, d datum.Datum) {
		lines = append(lines, fmt.Sprintf("%s: row %x, key %x", name, datum.AppendValues(nil, []datum.Datum{d}), datum.AppendKey(nil, d, datum.Order{})))
	}
	add("null", datum.Null)
	for kind := datum.Bool; kind < datum.Void; kind++ {
		text, ok := texts[kind]
		if !ok {
			text = "300"
		}
		value := must(datum.ParseText(kind.Type(), text, must(datum.LoadZone("UTC"))))
		add(fmt.Sprint(kind.Type(), " ", text), value)
		add(fmt.Sprint(kind.ArrayType()), datum.NewArray([]datum.Datum{value, datum.Null}))
	}
	golden(t, "values", lines)
}

var (
	id    = expr.NewColumn(0, datum.Int8.Type())
	name  = expr.NewColumn(1, datum.Text.Type())
	note  = expr.NewColumn(2, datum.Text.Type())
	lower = expr.NewCall(expr.Builtins("lower")[0], name)
)

// The hash is part of the format, because it picks an entry's shard.
func TestIndexEntries(t *testing.T) {
	table := codec.NewTable(&catalog.Table{
		Columns: []catalog.Column{{Type: id.Type}, {Type: name.Type}, {Type: note.Type}},
		Indexes: []*catalog.Index{
			{ID: 1, Name: "primary", Keys: []catalog.Key{{Expr: id}}, Primary: true, Unique: true, Routing: []int{0}},
			{ID: 2, Name: "composite", Keys: []catalog.Key{{Expr: name}, {Expr: note}}, Routing: []int{0, 1}},
			{ID: 3, Name: "unique covering", Keys: []catalog.Key{{Expr: lower}}, Unique: true, Include: []int{2}, Routing: []int{0}},
			{ID: 4, Name: "local descending", Keys: []catalog.Key{{Expr: note, Order: datum.Order{Desc: true}}}, Local: true},
		},
	})
	var lines []string
	for _, row := range [][]datum.Datum{
		{datum.NewInt(7), datum.NewText("Ada"), datum.NewText("é\x01")},
		{datum.NewInt(-300), datum.Null, datum.Null},
	} {
		key, _, err := table.Primary.AppendKey(nil, nil, row)
		check(err)
		stored := must(table.AppendRow(nil, row))
		lines = append(lines, fmt.Sprintf("primary: key %x, value %x, hash %x", key, stored, must(table.Primary.Hash(key))))
		for _, index := range table.Secondary {
			entry, _, err := index.NewDeriver().Derive(new(expr.Env), key, stored)
			check(err)
			lines = append(lines, fmt.Sprintf("%s: key %x, value %x, hash %x", index.Name, entry.Key, entry.Value, entry.Hash))
		}
	}
	golden(t, "index-entries", lines)
}

func TestExpressionTrees(t *testing.T) {
	seven := expr.NewConst(datum.NewInt(7), id.Type)
	less := expr.NewCompare(expr.Less, id, seven)
	var lines []string
	for _, e := range []*expr.Expr{
		id, seven, lower, less, expr.NewAnd(less, expr.NewNot(expr.NewIsNull(note))),
		{Op: expr.Cast, Type: name.Type, Explicit: true, Args: []*expr.Expr{id}},
		{Op: expr.In, Type: less.Type, Args: []*expr.Expr{id, seven, seven}},
		{Op: expr.Case, Type: name.Type, Args: []*expr.Expr{less, name, note}},
		{Op: expr.RowCompare, Type: less.Type, Compare: expr.Greater, Args: []*expr.Expr{id, name, seven, note}},
	} {
		lines = append(lines, fmt.Sprintf("%x %s", wire.Marshal(e), e.SQL(func(slot int) string { return fmt.Sprint("c", slot) })))
	}
	golden(t, "expressions", lines)
}

func TestRaftLogFrames(t *testing.T) {
	dir := t.TempDir()
	log := must(raftlog.Open(raftlog.Config{FS: vfs.Default, Dir: dir, SegmentBytes: 4 << 10, CacheBytes: 1 << 10,
		Synced: func([]raftlog.GroupID) {}, Failed: func(err error) { t.Error(err) }}))
	state := raftlog.State{Term: 3, Vote: 2, Commit: 9}
	// Each write is synced, so that it has a frame of its own.
	for _, write := range []func(){
		func() { check(log.SetDiskEpoch(5)) },
		func() { log.Group(1).Reset(state, 9, 2) },
		func() {
			log.Group(1).Append(state, []*raftpb.Entry{{Index: new(uint64(10)), Term: new(uint64(3)), Data: []byte("command")}})
		},
		func() { log.Group(1).Append(raftlog.State{Term: 4, Vote: 1, Commit: 10}, nil) },
		func() { log.Group(1).Drop() },
	} {
		write()
		check(log.Sync())
	}
	end := int(log.End())
	check(log.Close())
	segment := must(os.ReadDir(dir))[0].Name()
	golden(t, "raft-log", append([]string{segment}, hexDump(must(os.ReadFile(filepath.Join(dir, segment)))[:end])...))
}

// Package sst writes and reads Pebble's blocks itself. If an upgrade of Pebble changes either
// file here, review that package against the new release.
func TestSSTLayout(t *testing.T) {
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int { return strings.LastIndexByte(string(key), 0) + 1 }
	comparer.Separator = func(dst, a, _ []byte) []byte { return append(dst, a...) }
	comparer.Successor = func(dst, a []byte) []byte { return append(dst, a...) }
	schema := colblk.DefaultKeySchema(&comparer, 16)
	options := sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev6, Comparer: &comparer, KeySchema: &schema, MergerName: pebble.DefaultMerger.Name,
		DisableValueBlocks: true, Compression: sstable.NoCompression, BlockSize: 200, IndexBlockSize: 4 << 10,
	}
	dir := t.TempDir()
	create := func(name string) vfs.File { return must(vfs.Default.Create(filepath.Join(dir, name), "")) }
	ours := sst.NewWriter(create("sst-ours"), options, sst.KeyShape{Head: []byte("head"), Suffix: []byte{5}})
	pebbles := sstable.NewWriter(objstorageprovider.NewFileWritable(create("sst-pebble")), options)
	for i := range 20 {
		key, value := fmt.Sprintf("key%02d", i), fmt.Append(nil, "value", i)
		check(ours.Add([]byte(key), value))
		check(pebbles.Set([]byte("head"+key+"\x00\x05"), value))
	}
	check(ours.Close())
	check(pebbles.Close())
	for _, name := range []string{"sst-ours", "sst-pebble"} {
		golden(t, name, hexDump(must(os.ReadFile(filepath.Join(dir, name)))))
	}
}
