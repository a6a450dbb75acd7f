package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"ledgerline/internal/clock"
)

// sweepAll returns what a sweep shows, and calls meanwhile around each opening.
// It takes turns with a fork.
func sweepAll(s *Store, at clock.Timestamp, meanwhile func()) (rows []string, err error) {
	sweep := s.NewSweep(1, 5, at)
	defer sweep.Close()
	fork := sweep.Fork()
	defer fork.Close()
	for ; err == nil && sweep.More(); sweep, fork = fork, sweep {
		meanwhile()
		if err = sweep.Open(); err == nil {
			meanwhile()
			err = sweep.Read(func(key, value []byte) error {
				rows = append(rows, fmt.Sprintf("%s=%s", key, value))
				return nil
			}, func() error { return nil })
		}
	}
	return rows, err
}

// A churn draws changes to a store, of every kind that shapes its files.
type churn struct {
	*rapid.T
	store *Store
	files int
}

const churnTimes = 9

func (c *churn) key() []byte { return []byte{rapid.ByteRange('a', 'p').Draw(c.T, "key")} }

func (c *churn) version(after clock.Timestamp) (key, value []byte) {
	index := rapid.SampledFrom([]IndexID{4, 5, 5, 5, 5, 6}).Draw(c.T, "index")
	time := clock.Timestamp(rapid.IntRange(int(after)+1, churnTimes+1).Draw(c.T, "time"))
	if rapid.IntRange(0, 3).Draw(c.T, "deleted") == 0 {
		return TombstoneKey(nil, 1, index, c.key(), time), nil
	}
	return VersionKey(nil, 1, index, c.key(), time), fmt.Append(nil, rapid.IntRange(0, 99).Draw(c.T, "value"))
}

func (c *churn) span() (lo, hi []byte) {
	lo = VersionKey(nil, 1, 5, c.key(), clock.Timestamp(rapid.IntRange(1, churnTimes).Draw(c.T, "from")))
	return lo, appendBare(nil, 1, 5, []byte{keyOf(lo)[0] + rapid.ByteRange(1, 3).Draw(c.T, "width")})
}

// around makes a change that no read at the given time can see.
func (c *churn) around(at clock.Timestamp) {
	s := c.store
	switch rapid.IntRange(0, 8).Draw(c.T, "change") {
	case 0, 1:
		check(s.Flush())
	case 2:
		lo, hi := c.span()
		check(s.Compact(c.Context(), lo, hi, false))
	case 3:
		r, batch := must(s.NewReader(1)), s.NewBatch()
		check(r.Collect(batch, 5, c.key(), at))
		check(r.Close())
		check(batch.Commit(pebble.NoSync))
	case 4:
		c.files++
		path := fmt.Sprint("ingested-", c.files)
		file := must(s.NewTableWriter(path))
		check(file.Set(c.version(at)))
		check(file.Close())
		check(s.Ingest(c.Context(), []string{path}))
	case 8:
		c.files++
		path := fmt.Sprint("built-", c.files)
		file := must(s.NewVersionWriter(path, 1, 5, clock.Timestamp(rapid.IntRange(int(at)+1, churnTimes+1).Draw(c.T, "time"))))
		for key := c.key(); key[0] <= 'p'; key[0] += rapid.ByteRange(1, 5).Draw(c.T, "gap") {
			check(file.Add(key, []byte(path)))
		}
		check(file.Close())
		check(s.Ingest(c.Context(), []string{path}))
	default:
		key, value := c.version(at)
		check(s.Set(key, value, pebble.NoSync))
	}
}

func (c *churn) any() {
	switch rapid.IntRange(0, 15).Draw(c.T, "removal") {
	case 7:
		lo, hi := c.span()
		check(c.store.DeleteRange(lo, hi, pebble.NoSync))
	case 8:
		lo, hi := c.span()
		check(c.store.Replace(c.Context(), pebble.KeyRange{Start: bareOf(lo), End: hi}, nil))
	case 9:
		c.around(churnTimes)
	case 10, 11:
		r := must(c.store.NewReader(1))
		if r.seek(5, c.key(), Newest) {
			check(c.store.Delete(r.iter.Key(), pebble.NoSync))
		}
		check(r.Close())
	default:
		c.around(0)
	}
}

func TestASweepSeesWhatACursorDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := churn{T: t, store: must(OpenOn(vfs.NewMem(), "", 1<<20))}
		defer c.store.Close()
		viewAt := rapid.IntRange(0, 150).Draw(t, "view") // it has files keep what is overwritten
		for i := range 100 {
			if c.any(); i == viewAt {
				defer must(c.store.ViewShard(1)).Close()
			}
		}
		at := clock.Timestamp(rapid.IntRange(1, churnTimes).Draw(t, "at"))
		var want []string
		r := must(c.store.NewReader(1))
		for cursor := r.Scan(5, nil, nil, at, false); cursor.Next(); {
			want = append(want, fmt.Sprintf("%s=%s", cursor.Key, cursor.Value))
		}
		check(r.Close())

		check(c.store.File(t.Context()))
		got := must(sweepAll(c.store, at, func() {
			for range 5 {
				c.around(at)
			}
		}))
		if !slices.Equal(got, want) {
			t.Fatalf("a sweep saw %v, and a cursor %v", got, want)
		}
	})
}

func TestASweepReportsDamage(t *testing.T) {
	harms := map[string]func(path string) error{
		"missing":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 1000) },
		"garbled": func(path string) error {
			data := must(os.ReadFile(path))
			data[len(data)/2]++
			return os.WriteFile(path, data, 0o600)
		},
	}
	for name, harm := range harms {
		dir, told := t.TempDir(), make(chan error, 100)
		s := must(Open(dir, 16<<20, func(err error) { told <- err }))
		for i := range 5000 {
			check(s.Set(VersionKey(nil, 1, 5, fmt.Appendf(nil, "%05d", i), 1), fmt.Append(nil, i*i), pebble.NoSync))
		}
		check(s.File(t.Context()))
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*.sst"))) {
			check(harm(path))
		}
		if rows, err := sweepAll(s, 1, func() {}); !IsCorrupt(err) || len(told) == 0 {
			t.Errorf("%s: %d rows, %d reports, and the error %v", name, len(rows), len(told), err)
		}
		check(s.Close())
	}
}
