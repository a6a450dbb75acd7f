package txn

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/base"
)

// scanAt returns the values of a scan's first page.
func (c *cluster) scanAt(node base.NodeID, at base.Timestamp, scan Scan) (values []string) {
	t := c.db(node).Begin(RepeatableRead)
	defer t.Rollback()
	t.SetSnapshot(at)
	for _, e := range must(t.Scan(c.ctx, []Scan{scan}))[0].Entries {
		values = append(values, string(e.Value))
	}
	return values
}

func TestACachedWriteKeepsItsTime(t *testing.T) {
	c := start(t)
	alone, joint := key(0, "alone"), key(0, "joint")
	for k, writes := range map[*Key][]Write{
		&alone: {insert(alone, "new")},
		&joint: {insert(joint, "new"), insert(key(1, "elsewhere"), "new")},
	} {
		at := must(c.commit(1, writes...))
		if before, then := must(c.readAt(2, at-1, *k)), must(c.readAt(2, at, *k)); before != "" || then != "new" {
			t.Errorf("%q was %q just before its commit, and %q at it", k.Bytes, before, then)
		}
	}
}

func TestWhatWasCachedBeforeABuildIsForgotten(t *testing.T) {
	c := start(t)
	c.wantValue(1, entry("kept"), "")
	c.scanAt(1, c.now(), Scan{Index: entries})

	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	for node := range base.NodeID(nodes) {
		check(c.ingest(node+1, snapshot, "kept"))
	}
	check(c.db(1).Unpin(c.ctx, 0, entries))
	c.wantValue(1, entry("kept"), "backfilled")
	if got := c.scanAt(1, c.now(), Scan{Index: entries}); len(got) != 1 {
		t.Errorf("a scan finds %q", got)
	}
}

func TestShortScansFollowWritesAndKeepTheirSnapshots(t *testing.T) {
	c := start(t)
	var live []string
	history := map[base.Timestamp][]string{}
	for _, n := range []int{5, 3, 7, 1, 9, 4, 6, 1, 9, 3, 7, 0, 8, 5, 4, 6, 0, 8, 2} {
		name := fmt.Sprint("b", n)
		write := put(key(0, name), name)
		if i, found := slices.BinarySearch(live, name); found {
			live, write = slices.Delete(live, i, i+1), Write{Key: write.Key, Op: Delete}
		} else {
			live = slices.Insert(live, i, name)
		}
		history[must(c.commit(1, put(key(0, "a"), "before"), write, put(key(0, "c"), "after")))] = slices.Clone(live)
		for at, want := range history {
			for _, reverse := range []bool{false, true} {
				got := c.scanAt(1, at, Scan{Index: rows, Start: []byte("b"), End: []byte("c"), Reverse: reverse, MaxEntries: 2})
				if !slices.Equal(got, want[:min(2, len(want))]) {
					t.Fatalf("after writing %s, a scan of %q gives %q", name, want, got)
				}
				slices.Reverse(want)
			}
		}
	}
}

// One kind lists its keys. The other is of all but the edges of a prefix, and shares the head of that.
func TestScansFromTheCacheKeepToTheirSpansAndSnapshots(t *testing.T) {
	c := start(t)
	listed := [][]byte{key(0, "b1").Bytes, key(0, "b2").Bytes, key(0, "b3").Bytes}
	live, history := map[string]bool{}, map[base.Timestamp][]string{}
	for _, suffix := range []byte("2\x00\xff1321\x0031\xff23") {
		name := string([]byte{'b', suffix})
		write := put(key(0, name), name)
		live[name] = !live[name]
		if !live[name] {
			write = Write{Key: write.Key, Op: Delete}
		}
		history[must(c.commit(1, write))] = slices.DeleteFunc([]string{"b1", "b2", "b3"}, func(name string) bool { return !live[name] })
		for at, want := range history {
			for _, reverse := range []bool{false, true} {
				for i := range 6 {
					scan := Scan{Index: rows, Start: []byte("b\x01"), End: []byte("b\xff"), Reverse: reverse, MaxEntries: 1 + i/2, Keys: listed[:i%2*len(listed)]}
					if got := c.scanAt(1, at, scan); !slices.Equal(got, want[:min(scan.MaxEntries, len(want))]) {
						t.Fatalf("after writing %q, %+v of %q gives %q", name, scan, want, got)
					}
				}
				slices.Reverse(want)
			}
		}
	}
}
