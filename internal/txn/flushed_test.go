package txn

import (
	"testing"

	"ledgerline/internal/shard"
	"ledgerline/internal/transport"
)

// A leader reads from files alone when it knows of no later write to a key.
// The writes here are blind, so that the row cache cannot hide a mistake.
func TestAWriteThatIsNotInFilesYetIsSeen(t *testing.T) {
	c := start(t)
	changed, deleted, added, inherited := key(0, "changed"), key(0, "deleted"), key(0, "added"), key(0, "inherited")
	awaitVersions := func(n int) {
		c.eventually("every replica has applied them", func() bool { return c.stored(1, rows) == n && c.stored(2, rows) == n && c.stored(3, rows) == n })
	}
	must(c.commit(1, put(changed, "old"), put(deleted, "old"), put(inherited, "old")))
	awaitVersions(3)
	for id := range transport.NodeID(nodes) {
		check(c.Node(id + 1).Store.Flush())
	}
	c.wantValue(2, changed, "old")

	must(c.commit(1, put(changed, "new"), Write{Key: deleted, Op: Delete}))
	must(c.commit(1, put(added, "new"), put(inherited, "new"), put(key(1, "elsewhere"), "new")))
	c.wantValue(2, changed, "new")
	c.wantValue(2, deleted, "")
	_, err := c.commit(2, insert(added, "again"))
	wantRefusal(t, err, shard.Exists)

	awaitVersions(7) // or the next leader would inherit a claim, and mark its keys
	c.Stop(1)
	c.wantValue(2, inherited, "new")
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
