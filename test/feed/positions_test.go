package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"

	"ledgerline/internal/base/async"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/tools/testcluster"
)

// A position is where the stream has put a change.
type position struct {
	xid uint32
	lsn pglogrepl.LSN
}

func TestIdsAndPositionsRiseAndRepeatAfterAReconnect(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	c := subscribe(t, conn, "p", "FOR TABLE t")
	var seen []position
	var begin *pglogrepl.BeginMessage
	c.watch = func(at pglogrepl.LSN, message pglogrepl.Message) {
		switch m := message.(type) {
		case *pglogrepl.BeginMessage:
			begin = m
		case *pglogrepl.InsertMessage, *pglogrepl.UpdateMessage, *pglogrepl.DeleteMessage:
			if at > begin.FinalLSN || len(seen) > 0 && at <= seen[len(seen)-1].lsn {
				t.Errorf("a change is at %v, after %v and with a commit at %v", at, seen, begin.FinalLSN)
			}
			seen = append(seen, position{begin.Xid, at})
		}
	}
	read := func(from pglogrepl.LSN, upTo string) []position {
		seen, c.position = nil, from
		c.start(n)
		c.readUpTo(upTo, func([]change) {})
		_ = c.conn.Conn().Close()
		return seen
	}
	var ends []string
	for _, block := range []string{"INSERT INTO t VALUES (1, 0), (2, 0)", "UPDATE t SET v = 1; DELETE FROM t WHERE id = 1", "DELETE FROM t"} {
		conn.Do(block)
		ends = append(ends, conn.Text("SELECT pg_current_wal_lsn()"))
	}

	c.forgetful = true
	all := read(0, ends[2])
	var ids []uint32
	for _, p := range all {
		ids = append(ids, p.xid)
	}
	if !slices.Equal(ids, []uint32{3, 3, 4, 4, 4, 5}) {
		t.Fatalf("the changes have the ids %v", ids)
	}
	if got := read(must(pglogrepl.ParseLSN(ends[0])), ends[2]); !slices.Equal(got, all[2:]) {
		t.Errorf("from a named position the changes are at %v, and at first %v", got, all)
	}

	c.forgetful, c.position, seen = false, 0, nil
	c.start(n)
	c.catchUp(conn, func([]change) {})
	testcluster.Eventually(t, "the slot to store its position", func() error {
		if stored := must(pglogrepl.ParseLSN(conn.Text("SELECT confirmed_flush_lsn FROM pg_replication_slots"))); stored != c.position {
			return fmt.Errorf("it has %v, and not %v", stored, c.position)
		}
		return nil
	})
	_ = c.conn.Conn().Close()
	conn.Do("INSERT INTO t VALUES (3, 0)")
	if got := read(0, conn.Text("SELECT pg_current_wal_lsn()")); len(got) != 1 || got[0].xid != 6 {
		t.Errorf("from the slot's position the changes are at %v", got)
	}
}

// A consumer that comes back passes over all up to the position that it has stored, wherever it finds that. Here the
// shards put each commit just above the last, since a node whose clock is unsure keeps reading ahead of them all.
func TestNoPositionIsUsedTwiceOnAHotRow(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 3})
	conn := cluster.Node(1).Connect()
	conn.Do("CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO stock VALUES (1, 0)")
	c := subscribe(t, conn, "p", "FOR TABLE stock, orders")
	cluster.Node(3).SetFault("clock.wide", true)
	reader := cluster.Node(3).Connect()
	defer async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, 5*time.Millisecond) {
			_ = reader.Try("SELECT count(*) FROM orders WHERE id + 0 < 0")
		}
	})()
	const clients, each = 8, 12
	var done []<-chan error
	for client := range clients {
		var script strings.Builder
		for i := range each {
			first, rows := 1000*(client*each+i), []int{0, 1, 3, 200}[(client+i)%4]
			fmt.Fprintf(&script, "BEGIN; INSERT INTO orders SELECT generate_series(%d, %d); ", first+1, first+rows)
			script.WriteString("UPDATE stock SET n = n + 1 WHERE id = 1; COMMIT; ")
		}
		done = append(done, cluster.Node(1+client%2).Connect().Go(script.String()))
	}
	for _, written := range done {
		must(0, <-written)
	}

	var last, ended pglogrepl.LSN
	updates := 0
	c.watch = func(at pglogrepl.LSN, message pglogrepl.Message) {
		switch m := message.(type) {
		case *pglogrepl.CommitMessage:
			if m.CommitLSN < last || m.CommitLSN%shardapi.GridStep != 0 {
				t.Fatalf("a commit is at %d, and its last change at %d", m.CommitLSN, last)
			}
			last, ended = at, at
		case *pglogrepl.InsertMessage, *pglogrepl.UpdateMessage:
			if at <= last || at%shardapi.GridStep <= 1 {
				t.Fatalf("a change is at %d, after %d; the last commit has ended at %d", at, last, ended)
			}
			last = at
			if message.Type() == pglogrepl.MessageTypeUpdate {
				updates++
			}
		}
	}
	c.start(cluster.Node(2))
	for range 8 {
		c.catchUp(conn, func([]change) {})
		if c.position%shardapi.GridStep != 1 {
			t.Fatalf("a keepalive has %d, which a change may have too", c.position)
		}
	}
	if updates != clients*each {
		t.Errorf("the feed has %d updates", updates)
	}
}
