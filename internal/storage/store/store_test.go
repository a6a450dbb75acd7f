package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"ledgerline/internal/base"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestComparer(t *testing.T) {
	prefixes := [][]byte{RecordKey(1, 'm', nil), appendBare(nil, 1, 2, []byte{0}), appendBare(nil, 1, 2, []byte{0, 0}), appendBare(nil, 1, 2, []byte{255})}
	suffixes := [][]byte{appendSuffix(nil, 1, liveMarker), appendSuffix(nil, 2, deletedMarker), appendSuffix(nil, Newest, liveMarker)}
	if err := pebble.CheckComparer(comparer, prefixes, suffixes); err != nil {
		t.Fatal(err)
	}
}

// history is a model of an index: each key's value by time, "" if deleted.
type history map[string]map[base.Timestamp]string

func (h history) scan(start, end string, at base.Timestamp) (rows []string) {
	for _, key := range slices.Sorted(maps.Keys(h)) {
		for time := at; time > 0 && key >= start && key < end; time-- {
			if value, ok := h[key][time]; ok {
				if value != "" {
					rows = append(rows, fmt.Sprint(key, "=", value, "@", time))
				}
				break
			}
		}
	}
	return rows
}

func describe(v Version) string { return fmt.Sprint(string(v.Key), "=", string(v.Value), "@", v.Time) }

// A build can pin a hot row's history for hours. Collecting it all at once must
// not take memory in proportion.
func TestCollectingALongHistoryTakesASmallBatch(t *testing.T) {
	const versions = 100_000
	s := must(OpenOn(vfs.NewMem(), "", 16<<20))
	defer s.Close()
	for time := base.Timestamp(1); time <= versions; time++ {
		check(s.Set(VersionKey(nil, 1, 5, []byte("a\x00"), time), []byte("hot"), pebble.NoSync))
	}
	check(s.Set(VersionKey(nil, 1, 5, []byte("a\x01"), 1), []byte("next"), pebble.NoSync))
	if deletions := collect(s, []byte("a\x00"), versions-1); deletions > versions/10 {
		t.Errorf("the batch has %d deletions", deletions)
	}
	check(s.Flush())

	var left []base.Timestamp
	iter := must(s.NewIter(nil))
	defer iter.Close()
	for more := iter.First(); more; more = iter.Next() {
		left = append(left, timeOf(iter.Key()))
	}
	if want := []base.Timestamp{versions, versions - 1, 1}; !slices.Equal(left, want) {
		t.Errorf("the versions left are %v, want %v", left, want)
	}
}

func TestReadsAgreeWithAMapBeforeAndAfterCollection(t *testing.T) {
	const last = 40
	keys := rapid.SampledFrom([]string{"a\x00", "a\x01", "b\x00", "b\xff", "c\x00"})
	bounds := rapid.SampledFrom([]string{"a", "a\x00", "a\x00\x00", "b", "b\xff", "b\xff\x00", "d"})
	rapid.Check(t, func(t *rapid.T) {
		s := must(OpenOn(vfs.NewMem(), "", 1<<20))
		defer s.Close()
		want := history{}
		for time := base.Timestamp(1); time <= last; time++ {
			key, value := keys.Draw(t, "key"), rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "value")
			if want[key] == nil {
				want[key] = map[base.Timestamp]string{}
			}
			want[key][time] = value
			encode := VersionKey
			if value == "" {
				encode = TombstoneKey
			}
			check(s.Set(encode(nil, 1, 5, []byte(key), time), []byte(value), pebble.NoSync))
			check(s.Set(VersionKey(nil, 1, 6, []byte(key), time), []byte("another index"), pebble.NoSync))
			if time == last/2 {
				check(s.Flush())
			}
		}
		safePoint := base.Timestamp(rapid.IntRange(0, last).Draw(t, "safe point"))
		for key := range want {
			collect(s, []byte(key), safePoint)
		}

		r := must(s.NewReader(1))
		defer r.Close()
		for at := safePoint; at <= last; at++ {
			start, end, reverse := bounds.Draw(t, "start"), bounds.Draw(t, "end"), rapid.Bool().Draw(t, "reverse")
			var got []string
			for c := r.Scan(5, []byte(start), []byte(end), at, reverse); c.Next(); {
				got = append(got, describe(c.Version))
			}
			if reverse {
				slices.Reverse(got)
			}
			if rows := want.scan(start, end, at); !slices.Equal(got, rows) {
				t.Fatalf("scan [%q, %q) at %d: got %q, want %q", start, end, at, got, rows)
			}
			key := keys.Draw(t, "get")
			got = nil
			if v := must(r.Get(5, []byte(key), at)); v.Live {
				got = []string{describe(v)}
			}
			if rows := want.scan(key, key+"\x00", at); !slices.Equal(got, rows) {
				t.Fatalf("get %q at %d: got %q, want %q", key, at, got, rows)
			}
		}
		for c := r.Scan(5, nil, nil, safePoint, false); c.Step(); {
			if c.Time != 0 && !c.Live {
				t.Fatalf("a tombstone outlived the GC safe point: %s", describe(c.Version))
			}
		}
	})
}

// The trap: with no WAL, an ingest that overlaps the memtable is lost in a crash.
func TestTrapIngestOverMemtableSurvivesCrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := must(OpenOn(fs, "", 1<<20))
	defer s.Close()
	check(s.Set(VersionKey(nil, 1, 5, []byte("k"), 9), []byte("later"), pebble.NoSync))
	w := must(s.NewTableWriter("index.sst"))
	for _, key := range []string{"a", "k", "z"} {
		check(w.Set(VersionKey(nil, 1, 5, []byte(key), 3), []byte("ingested")))
	}
	check(w.Close())
	check(s.Ingest(context.Background(), []string{"index.sst"}))

	after := must(OpenOn(fs.CrashClone(vfs.CrashCloneCfg{}), "", 1<<20))
	defer after.Close()
	r := must(after.NewReader(1))
	defer r.Close()
	if v := must(r.Get(5, []byte("k"), 3)); string(v.Value) != "ingested" {
		t.Fatalf("after the crash: %+v", v)
	}
}
