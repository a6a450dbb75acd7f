package txn

import (
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

// Package replica only reports a backlog. It is the shard that must stop adding to it.
func TestALargeCommitIsRefusedWhileTheLogIsBehind(t *testing.T) {
	tier.Long(t)
	const backlog = 256 << 10
	c := startWith(t, replicatest.Options{BacklogBytes: backlog})
	must(c.commit(1, put(key(0, "first"), "")))
	var releases []func()
	for id := base.NodeID(1); id <= nodes; id++ {
		// A disk hangs once the large commit is in its log. If it hung any sooner, the
		// leader might be unable to renew its lease, and would never propose the commit.
		group := c.Group(id, 0)
		c.Node(id).Spared.Store(new(func() bool { return !group.Backlogged() }))
		c.Node(id).Syncs.Lock()
		releases = append(releases, sync.OnceFunc(c.Node(id).Syncs.Unlock))
		defer releases[id-1]()
	}
	large := strings.Repeat("x", 2*backlog)
	accepted := c.blocked("a commit that no disk takes", func() error {
		_, err := c.commit(1, put(key(0, "accepted"), large))
		return err
	})
	c.eventually("a backlog", c.Group(1, 0).Backlogged)
	if _, err := c.commit(1, put(key(0, "refused"), large)); !pgerr.Is(err, pgerr.InsufficientResources) {
		t.Errorf("a large commit on top of the backlog: %v", err)
	}
	for _, release := range releases {
		release()
	}
	check(accepted())
	c.wantValue(1, key(0, "refused"), "")
}
