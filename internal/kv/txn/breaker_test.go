package txn

import (
	"context"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/tier"
)

// Without nodes 1 to 3, shard 0 has no replica, and shard 2 has lost only its leader. Node 5 is the gateway.
func TestOnlyClientsAreRefusedByAShardThatIsDown(t *testing.T) {
	tier.Long(t)
	c := startFive(t)
	db, client, down, sound := c.db(5), ForClient(c.ctx), key(0, "a"), key(2, "a")
	read := func(ctx context.Context, k Key) error {
		tx := c.begin(5, RepeatableRead)
		defer tx.Rollback()
		_, err := tx.Get(ctx, nil, []Key{k})
		return err
	}
	commit := func(ctx context.Context, writes ...Write) error {
		tx := db.Begin(ReadCommitted)
		defer tx.Rollback()
		_, err := tx.Commit(ctx, Batch{Lease: forever, Writes: writes})
		return err
	}
	for node := range base.NodeID(3) {
		c.Isolate(node + 1)
	}
	if err := read(client, sound); err != nil {
		t.Fatal("an ordinary failover:", err)
	}

	// The client gives up long before the breaker opens.
	impatient, cancel := context.WithTimeout(client, blockingTimeout)
	defer cancel()
	if err := read(impatient, down); impatient.Err() == nil {
		t.Fatal("the first read did not wait:", err)
	}
	c.eventually("the breaker is open", func() bool { return db.isDown(0) })
	for name, request := range map[string]func(context.Context) error{
		"a read":                 func(ctx context.Context) error { return read(ctx, down) },
		"a commit":               func(ctx context.Context) error { return commit(ctx, put(down, "new")) },
		"a commit on two shards": func(ctx context.Context) error { return commit(ctx, put(down, "new"), put(sound, "new")) },
	} {
		ctx, cancel := context.WithTimeout(client, leaderTimeout/2)
		if err := request(ctx); !pgerr.Is(err, pgerr.CannotConnectNow) || ctx.Err() != nil {
			t.Errorf("%s was not refused at once: %v", name, err)
		}
		cancel()
	}
	c.wantValue(5, sound, "")

	job := c.blocked("a job's read", func() error { return read(c.ctx, down) })
	c.Heal(3)
	c.eventually("a replica's return closes the breaker", func() bool { return !db.isDown(0) })
	statement := c.blocked("a client's read", func() error { return read(client, down) })
	c.bringBack()
	check(job())
	check(statement())
	c.wantValue(5, down, "")
	c.eventually("the probe has ended", func() bool { return !db.leaders.of(0).breaker.probing.Load() })
}
