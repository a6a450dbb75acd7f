package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func numbered(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

// withDeletions returns a store whose rows were written at 1, and some of them deleted at 2.
func withDeletions(t *testing.T, rows, width int, deleted func(row int) bool) *Store {
	s := must(OpenOn(vfs.NewMem(), "", 256<<20))
	t.Cleanup(func() { check(s.Close()) })
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, width)
	for n := range rows {
		must(random.Read(value))
		check(s.Set(VersionKey(nil, 1, 5, numbered(n), 1), value, pebble.NoSync))
		if deleted(n) {
			check(s.Set(TombstoneKey(nil, 1, 5, numbered(n), 2), nil, pebble.NoSync))
		}
	}
	check(s.Flush())
	return s
}

func finish(t *testing.T, w *Sweeper, sweep *Sweep) (deletions int) {
	for !sweep.Done && sweep.Credit > 0 {
		deletions += must(w.Advance(t.Context(), sweep, 2))
	}
	check(w.Compact(t.Context(), nil))
	return deletions
}

func TestASweepPaysOnlyForWhatStays(t *testing.T) {
	w := withDeletions(t, 4000, 1, func(row int) bool { return row < 2000 || row == 3999 }).NewSweeper(1)
	sweep := Sweep{Index: 5, Credit: 100}
	if deletions := finish(t, w, &sweep); deletions != 4000 || sweep.Done {
		t.Errorf("%d deletions, and then %+v", deletions, sweep)
	}
	sweep.Credit = 3000
	if deletions := finish(t, w, &sweep); deletions != 2 || !sweep.Done {
		t.Errorf("%d more deletions, and then %+v", deletions, sweep)
	}
}

func TestSpaceIsFreedWhenThatPaysOrIsAskedFor(t *testing.T) {
	for _, c := range []struct {
		deletedOfTen, percentLeft int
		thorough                  bool
	}{{9, 10, false}, {1, 100, false}, {1, 90, true}} {
		s := withDeletions(t, 2000, 4000, func(row int) bool { return row%10 < c.deletedOfTen })
		before := s.Metrics().Total().TablesSize
		finish(t, s.NewSweeper(1), &Sweep{Index: 5, Credit: math.MaxInt, Thorough: c.thorough})
		if left := int(100 * s.Metrics().Total().TablesSize / before); left < c.percentLeft-2 || left > c.percentLeft+2 {
			t.Errorf("%+v: %d%% is left", c, left)
		}
	}
}

// The queue is a small range in the middle of its index, and takes too little space to be compacted for that.
func TestScansHealTheClutterThatTheyMeet(t *testing.T) {
	const first, end = 1000, 4000
	for reverse, bounds := range map[bool][2]int{false: {first, end + 1}, true: {first - 1, end}} {
		s := withDeletions(t, 5000, 1, func(row int) bool { return first <= row && row < end })
		w, deletions := s.NewSweeper(1), 0
		for scans := 0; ; scans++ {
			r := must(s.NewReader(1))
			if !r.Scan(5, numbered(bounds[0]), numbered(bounds[1]), Newest, reverse).Next() {
				t.Fatal("the scan has lost the live row")
			}
			check(r.Close())
			cluttered := w.TakeCluttered()
			if len(cluttered) == 0 {
				break
			} else if scans > flushCost/skipCost/(end-first) {
				t.Fatalf("%d scans have not healed the span", scans)
			}
			deletions += finish(t, w, &cluttered[0])
		}
		if deletions != 2*(end-first) {
			t.Errorf("%d deletions", deletions)
		}
	}
}
