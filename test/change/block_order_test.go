package change

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	freshTables = `DROP TABLE IF EXISTS t, copy, old, other, child CASCADE; CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1), (2), (3);
		CREATE TABLE t (id int PRIMARY KEY, v int); `
	twoRows = "INSERT INTO t VALUES (1, 1), (2, 2)"
)

// A write in the middle of a block must end as it would before the block, or after it. Where PostgreSQL
// takes its lock too late for that, it may also end as it does there. Only a block with a snapshot may fail for it,
// and one must that discards or replaces a table whose copy lacks the write.
func TestAWriteComesBeforeABlockOrAfterIt(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/writes_in_blocks.txt")
	if err != nil {
		t.Fatal(err)
	}
	cases := strings.Split(strings.TrimSpace(string(text)), "\n\n")[1:]
	const clusters = 4
	for first := range clusters {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
			r := blockRace{t, n.Connect(), n.Connect(), n.Connect()}
			for i := first; i < len(cases); i += clusters {
				r.check(cases[i])
			}
		})
	}
}

type blockRace struct {
	*testing.T
	migrator, writer, watcher *testcluster.Conn
}

func (r blockRace) check(text string) {
	c := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		c[name] = value
	}
	reset := func() { r.migrator.Do(freshTables + cmp.Or(c["setup"], twoRows)) }
	begin, end := "BEGIN; "+c["begin"], c["end"]+"; COMMIT"

	reset()
	r.migrator.Do(begin)
	written := r.startWrite(c["write"])
	ended := r.migrator.Try(end)
	r.migrator.Do("ROLLBACK")
	got := r.outcome(ended, <-written)
	if want, ok := c["only"]; ok {
		if got != want {
			r.Errorf("%s\ngot %s", text, got)
		}
		return
	}

	reset()
	r.migrator.Do(begin + "; " + end)
	after := r.outcome(nil, r.writer.Try(c["write"]))
	if got == after || strings.Contains(text+"\n", "\npostgres "+got+"\n") {
		return
	}
	reset()
	write := r.writer.Try(c["write"])
	if testcluster.Code(ended) != pgerr.SerializationFailure || !strings.Contains(begin, "ISOLATION LEVEL") {
		ended = r.migrator.Try(begin + "; " + end)
	}
	if before := r.outcome(ended, write); got != before {
		r.Errorf("%s\ngot %s\nwant %s\n  or %s", text, got, before, after)
	}
}

// startWrite returns once a write has ended, or waits for a lock.
func (r blockRace) startWrite(write string) <-chan error {
	done, ended := r.writer.Go(write), make(chan error, 1)
	for r.watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 {
		select {
		case err := <-done:
			ended <- err
			return ended
		case <-time.After(5 * time.Millisecond):
		}
	}
	return done
}

// outcome describes how the block and the write have ended, and all the rows.
func (r blockRace) outcome(block, write error) string {
	r.migrator.Do("ROLLBACK")
	r.writer.Do("ROLLBACK")
	parts := []string{cmp.Or(string(testcluster.Code(block)), "ok"), cmp.Or(string(testcluster.Code(write)), "ok")}
	for _, table := range r.watcher.Rows("SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'other' ORDER BY 1") {
		rows := r.watcher.Rows("SELECT to_json(r)::text FROM " + table + " r ORDER BY 1")
		parts = append(parts, table+"="+strings.Join(rows, ""))
	}
	return strings.Join(parts, " ")
}
