package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func pairsOf(v *View) (pairs []string) {
	check(v.Use(func(iter *pebble.Iterator) error {
		for more := iter.First(); more; more = iter.Next() {
			pairs = append(pairs, fmt.Sprintf("%x=%s", iter.Key(), iter.Value()))
		}
		return iter.Error()
	}))
	return pairs
}

func TestAViewNeverChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := churn{T: t, store: must(OpenOn(vfs.NewMem(), "", 1<<20))}
		defer c.store.Close()
		for range 30 {
			c.any()
		}
		view := must(c.store.ViewShard(1))
		defer view.Close()
		want := pairsOf(view)
		for range 30 {
			c.any()
			view.tick()
			if !slices.Equal(pairsOf(view), want) {
				t.Fatalf("a view of %v became %v", want, pairsOf(view))
			}
		}
	})
}

func TestAViewLetsGoOfReplacedFiles(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 1<<20))
	defer s.Close()
	write := func(key string) {
		check(s.Set(VersionKey(nil, 2, 5, []byte(key), 1), nil, pebble.NoSync))
		check(s.Set(VersionKey(nil, 2, 5, []byte("z"+key), 1), nil, pebble.NoSync))
		check(s.Flush())
	}
	write("a")
	view := must(s.ViewShard(1))
	defer view.Close()
	write("b")
	lo, hi := ShardSpan(2)
	check(s.Compact(t.Context(), lo, hi, false))
	for deadline := time.Now().Add(time.Minute); s.Metrics().Table.ZombieCount > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a view of one shard still holds the files of another")
		}
	}
}
