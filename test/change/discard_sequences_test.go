package change

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const maxBlockSteps = 3

// A blockModel is what a block has done to the table t, and so whose writes it should keep out.
type blockModel struct {
	steps     []string
	columns   map[string]string // by their names in the block, with the name that others know, or "" for a new one; nil without a t
	discarded []string          // the columns, by the names that others know

	hasDDL, hasRead, discards, locksAll bool
}

// next returns the blocks that have one more statement.
func (m blockModel) next() (longer []blockModel) {
	has := func(column string) bool { _, ok := m.columns[column]; return ok }
	add := func(step string, possible bool, change func(*blockModel)) {
		if b := m; possible {
			b.steps, b.columns = append(slices.Clip(m.steps), step), maps.Clone(m.columns)
			change(&b)
			longer = append(longer, b)
		}
	}
	discardTable := func(b *blockModel) { b.hasDDL, b.discards, b.locksAll = true, true, true }
	removeTable := func(b *blockModel) { discardTable(b); b.columns = nil }
	moveColumn := func(from, to string) func(*blockModel) {
		return func(b *blockModel) {
			b.discarded = append(slices.Clip(b.discarded), b.columns[from])
			b.hasDDL, b.discards, b.locksAll = true, true, b.locksAll || b.hasRead
			b.columns[to] = b.columns[from]
			delete(b.columns, from)
		}
	}
	exists := m.columns != nil
	add("DROP TABLE t", exists, removeTable)
	add("ALTER TABLE t RENAME TO old"+fmt.Sprint(len(m.steps)), exists, removeTable)
	add("TRUNCATE t", exists, discardTable)
	add("CREATE TABLE t (id int PRIMARY KEY, v int, x int)", !exists, func(b *blockModel) { b.columns = map[string]string{"v": "", "x": ""} })
	add("ALTER TABLE t DROP v", has("v"), moveColumn("v", ""))
	add("ALTER TABLE t RENAME v TO w", has("v") && !has("w"), moveColumn("v", "w"))
	add("ALTER TABLE t RENAME x TO v", has("x") && !has("v"), moveColumn("x", "v"))
	add("ALTER TABLE t ADD v int", exists && !has("v"), func(b *blockModel) { b.columns["v"] = "" })
	add("CREATE INDEX ON t (id)", exists, func(b *blockModel) { b.hasDDL = true })
	add("INSERT INTO kept SELECT to_json(t)::text FROM t", exists, func(b *blockModel) { b.hasRead, b.locksAll = true, b.locksAll || b.hasDDL })
	add("LOCK t", exists, func(b *blockModel) { b.locksAll = true })
	return longer
}

// A gapWrite is another client's write, after one of a block's statements. Each gap has rows of its own.
type gapWrite struct {
	text  string
	waits bool
}

func (m blockModel) randomWrite(random *rand.Rand) gapWrite {
	write := [][2]string{
		{"UPDATE t SET v = 77 WHERE id = %d", "v"}, {"UPDATE t SET x = 77 WHERE id = %d", "x"}, {"INSERT INTO t (id, v) VALUES (1%d, 77)", "v"},
		{"INSERT INTO t (id, x) VALUES (1%d, 77)", "x"}, {"DELETE FROM t WHERE id = %d", "none"},
		{"INSERT INTO t (id) VALUES (%d) ON CONFLICT (id) DO UPDATE SET v = 77", "v"},
	}[random.IntN(6)]
	return gapWrite{fmt.Sprintf(write[0], len(m.steps)), m.locksAll || slices.Contains(m.discarded, write[1])}
}

type blockCase struct {
	blockModel
	begin  string
	writes []gapWrite
}

// blockCases returns each block that begins with some steps and discards something, with random writes in its gaps.
func blockCases(path []blockModel, random *rand.Rand) (cases []blockCase) {
	last := path[len(path)-1]
	if last.discards {
		c := blockCase{blockModel: last, begin: "BEGIN ISOLATION LEVEL " + []string{"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[random.IntN(4)]}
		for _, m := range path[1:] {
			c.writes = append(c.writes, m.randomWrite(random))
		}
		cases = append(cases, c)
	}
	for _, m := range last.next() {
		if len(m.steps) <= maxBlockSteps {
			cases = append(cases, blockCases(append(slices.Clip(path), m), random)...)
		}
	}
	return cases
}

// A write must wait if it names what the block has dropped, emptied or renamed, and must not otherwise. PostgreSQL then runs
// the writes that have waited in the same gaps, and the others before the block. All rows and errors must be the same.
// Only a block that has copied the table, and was overtaken by a write, may get 40001.
func TestEachShortBlockKeepsWritersOutOfWhatItDiscards(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: withoutElections, Flags: []string{"--lease", "1m"}}).Node(1)
	postgres := testcluster.Postgres(t)
	cases := blockCases([]blockModel{{columns: map[string]string{"v": "v", "x": "x"}}}, rand.New(rand.NewPCG(4150, 1)))
	const workers = 4
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() { // parallel subtests would queue behind other tests, while this one keeps its cluster
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				ours, theirs := newBlockClients(t, node.DSN, worker), newBlockClients(t, postgres, worker)
				for i := worker; i < len(cases); i += workers {
					cases[i].compare(t, ours, theirs)
				}
			})
		})
	}
	running.Wait()
	t.Logf("%d blocks", len(cases))
}

func (c blockCase) compare(t *testing.T, ours, theirs *blockClients) {
	got, refused := ours.run(c, false, "COMMIT")
	end := "COMMIT"
	if refused && c.hasRead && slices.ContainsFunc(c.writes, func(w gapWrite) bool { return !w.waits }) {
		end = "ROLLBACK"
		c.steps, c.writes = c.steps[:len(got.writes)], c.writes[:len(got.writes)]
	} else if refused {
		t.Errorf("%s %q beside %v got 40001", c.begin, c.steps, c.writes)
		return
	}
	if want, _ := theirs.run(c, true, end); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s %q beside %v:\n got %v\nwant %v", c.begin, c.steps, c.writes, got, want)
	}
}

// blockClients are the connections to one server, in a schema of their own.
type blockClients struct {
	*testing.T
	block, watcher *testcluster.Conn
	writers        []*testcluster.Conn
	pids           []int64 // of the writers
}

func newBlockClients(t *testing.T, dsn string, worker int) *blockClients {
	connect := func() *testcluster.Conn {
		conn := testcluster.Connect(t, dsn)
		conn.Do(fmt.Sprint("SET search_path = s", worker))
		return conn
	}
	c := &blockClients{T: t, block: connect(), watcher: connect()}
	c.block.Do(fmt.Sprintf("CREATE SCHEMA s%d; CREATE TABLE kept (row text)", worker))
	for i := range maxBlockSteps {
		c.writers = append(c.writers, connect())
		c.pids = append(c.pids, c.writers[i].Int("SELECT pg_backend_pid()"))
	}
	return c
}

type blockOutcome struct {
	writes []pgerr.Code
	rows   []string
}

// run runs a case, and reports whether the block got 40001. If early is set, the writes that must not wait come before the block.
func (c *blockClients) run(b blockCase, early bool, end string) (outcome blockOutcome, refused bool) {
	c.block.Do(`DROP TABLE IF EXISTS t, old0, old1, old2; DELETE FROM kept;
		CREATE TABLE t (id int PRIMARY KEY, v int, x int); INSERT INTO t VALUES (1, 1, -1), (2, 2, -2), (3, 3, -3)`)
	written := make([]<-chan error, len(b.writes))
	for i, w := range b.writes {
		if early && !w.waits {
			written[i] = c.startWrite(b, i)
		}
	}
	c.block.Do(b.begin)
	for i, step := range append(slices.Clip(b.steps), end) {
		err := c.block.Try(step)
		refused = testcluster.Code(err) == pgerr.SerializationFailure
		if refused {
			c.block.Do("ROLLBACK")
			written = written[:i]
			break
		} else if err != nil {
			c.Fatalf("%s in %q: %v", step, b.steps, err)
		}
		if i < len(written) && written[i] == nil {
			written[i] = c.startWrite(b, i)
		}
	}
	for _, done := range written {
		outcome.writes = append(outcome.writes, testcluster.Code(<-done))
	}
	for _, table := range c.watcher.Rows("SELECT tablename FROM pg_tables WHERE schemaname = current_schema() ORDER BY 1") {
		rows := c.watcher.Text("SELECT coalesce(string_agg(to_json(r)::text, '' ORDER BY to_json(r)::text), '') FROM " + table + " r")
		outcome.rows = append(outcome.rows, table+"="+strings.ReplaceAll(rows, `\`, ""))
	}
	return outcome, refused
}

// startWrite returns once a gap's write has ended or waits for a lock, and fails the test if that was the wrong one of the two.
func (c *blockClients) startWrite(b blockCase, gap int) <-chan error {
	write := b.writes[gap]
	done := c.writers[gap].Go(write.text)
	waits := false
	for len(done) == 0 && !waits {
		time.Sleep(3 * time.Millisecond)
		waits = len(done) == 0 && c.watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'relation' AND pid = $1", c.pids[gap]) > 0
	}
	if waits != write.waits {
		c.Errorf("after %s %q, %q waits: %t", b.begin, b.steps[:gap+1], write.text, waits)
	}
	return done
}
