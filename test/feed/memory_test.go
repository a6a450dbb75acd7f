package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// A subscription needs such a second stream to end its first copy, and asks for it again and again.
func TestKnownBugASecondStreamOfASmallNodeWaitsAndFailsSorts(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "256MB"}}).Node(1)
	conn := n.Connect()
	first, second := subscribe(t, conn, "first", "FOR ALL TABLES"), subscribe(t, conn, "second", "FOR ALL TABLES")
	first.start(n)
	const sort = "SELECT count(*) FROM (SELECT md5(i::text) FROM generate_series(1, 20000) i ORDER BY 1 OFFSET 0) sorted"
	conn.Do(sort)

	var served atomic.Bool
	defer async.Spawn(func(ctx context.Context) {
		options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'second'"}}
		for !served.Load() && async.Sleep(ctx, 10*time.Millisecond) {
			if stream, err := pgconn.Connect(ctx, n.DSN+"&replication=database"); err == nil {
				served.Store(pglogrepl.StartReplication(ctx, stream, second.name, 0, options) == nil)
				_ = stream.Conn().Close()
			}
		}
	})()
	var bug error
	testcluster.Eventually(t, "the second stream to begin, or a sort to fail", func() error {
		bug = conn.Try(sort)
		if bug == nil && !served.Load() {
			return errors.New("neither has happened")
		}
		return nil
	})
	if bug != nil && testcluster.Code(bug) != pgerr.OutOfMemory {
		t.Fatal(bug)
	}
	knownbug.Expect(t, bug)
}
