package txn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

func TestPackOrdersEachShardsWrites(t *testing.T) {
	for _, count := range []int{1, 50, 2 * manyWrites} {
		var writes []Write
		var want, got []string
		for _, i := range rand.Perm(count) {
			// Some keys differ in their first bytes, and some only later.
			k := Key{Shard: base.ShardID(i % 3 * 2), Index: base.IndexID(i % 2), Bytes: fmt.Appendf(nil, "%d-------%d.", i%5, i)}
			writes, want = append(writes, Write{Key: k}), append(want, fmt.Sprintf("%d %d %s", k.Shard, k.Index, k.Bytes))
		}
		for _, request := range pack(writes) {
			for w := range request.Writes.All() {
				got = append(got, fmt.Sprintf("%d %d %s", request.Shard, w.Index, w.Bytes))
			}
		}
		slices.Sort(want)
		if !slices.Equal(got, want) {
			t.Errorf("%d writes were packed wrongly", count)
		}
	}
}

// A shard tries many keys with one search, from the first to the last.
func TestAConflictIsFoundAnywhereAmongManyKeys(t *testing.T) {
	const many = 40
	c := start(t)
	for reason, write := range map[shardapi.Reason]func(value, row string) Write{
		Exists:    func(value, row string) Write { return insert(key(0, value), row) },
		Duplicate: uniqueEntry,
	} {
		for _, taken := range []int{0, many / 2, many - 1} {
			value := func(i int) string { return fmt.Sprintf("%v%02d%02d", reason, taken, i) }
			must(c.commit(1, write(value(taken), "old")))
			var writes []Write
			for i := range many {
				writes = append(writes, write(value(i), "new"))
			}
			_, err := c.commit(1, writes...)
			wantRefusal(t, err, reason)
			must(c.commit(1, slices.Delete(writes, taken, taken+1)...))
		}
	}
}

// So it does for many locks, in whatever order they come.
func TestManyLocksFindWhatIsStoredOrInFlight(t *testing.T) {
	const many = 40
	c := start(t)
	for _, taken := range []int{0, many / 2, many - 1, many} {
		row := func(i int) Key { return key(0, fmt.Sprintf("%02d%02d", taken, i)) }
		must(c.commit(1, insert(row(taken), "old"), put(key(1, "elsewhere"), "x")))
		locks := make([]Lock, many)
		for i := range locks {
			locks[i].Key = row((i + 7) % many)
		}
		for range 2 { // as a rule the commit is stored only by the second time
			holder, rival := c.begin(2, ReadCommitted), c.begin(3, ReadCommitted)
			for i, found := range must(holder.Lock(c.ctx, locks, Block)) {
				if (string(found.Value) == "old") != ((i+7)%many == taken) {
					t.Errorf("%q holds %q", locks[i].Bytes, found.Value)
				}
			}
			if !must(rival.Lock(c.ctx, locks[many-1:], SkipLocked))[0].Skipped {
				t.Error("the last key was not locked")
			}
			holder.Rollback()
			rival.Rollback()
		}
	}
}
