package txn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const megabyte = 1 << 20

func TestWhatIsOversizedIsRefusedWhole(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "1GB"}}).Nodes[0].Connect()
	conn.Do("create table blobs (id int primary key, name text unique, body text)")
	conn.Do("insert into blobs values (1, 'large', repeat('x', $1))", 4*megabyte)

	conn.Fails(pgerr.ProgramLimitExceeded, "insert into blobs values (2, 'fine', ''), (3, 'row', repeat('x', $1))", 9*megabyte)
	conn.Fails(pgerr.ProgramLimitExceeded, "update blobs set body = body || body || body where id = 1")
	conn.Fails(pgerr.ProgramLimitExceeded, "insert into blobs values (2, 'fine', ''), (3, repeat('k', 5000), '')")
	conn.Fails(pgerr.ProgramLimitExceeded, "insert into blobs select n, null, repeat('x', $1) from generate_series(2, 70) n", megabyte)
	conn.Do("begin")
	conn.Fails(pgerr.ProgramLimitExceeded, "insert into blobs values (2, repeat('k', 5000), '')")
	conn.Do("rollback")

	if got := conn.Text("select count(*), sum(length(body)) from blobs"); got != fmt.Sprint("1|", 4*megabyte) {
		t.Errorf("rows and bytes: %s", got)
	}
	// What was refused has given its memory back.
	conn.Do("insert into blobs select n, null, repeat('x', $1) from generate_series(2, 20) n", megabyte)
}

func TestAnIdleNodeIsSmall(t *testing.T) {
	t.Parallel()
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	cluster := testcluster.Start(t, testcluster.Options{Shards: 12})
	cluster.Nodes[0].Connect().Do("create table items (id int primary key); insert into items values (1)")
	for _, node := range cluster.Nodes {
		resident := node.Memory("VmRSS")
		t.Logf("node %d takes %d MB, of which files are %d", node.ID, resident/megabyte, node.Memory("RssFile")/megabyte)
		if resident > 100*megabyte {
			t.Fail()
		}
	}
}

func TestAScanLargerThanMemoryStaysInsideIt(t *testing.T) {
	t.Parallel()
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	const memory, rows, rowBytes, rowsPerCopy = 192 * megabyte, 64_000, 4096, 1000
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 16, Flags: []string{"--memory", "192MiB"}}).Nodes[0]
	conn := node.Connect()
	conn.Do("create table wide (id int primary key, turn int, body text)")
	conn.Do("create index on wide (turn)")
	body := strings.Repeat("x", rowBytes)
	for first := 0; first < rows; first += rowsPerCopy {
		source := pgx.CopyFromSlice(rowsPerCopy, func(i int) ([]any, error) { return []any{first + i, rows - 1 - first - i, body}, nil })
		if _, err := conn.CopyFrom(t.Context(), pgx.Identifier{"wide"}, []string{"id", "turn", "body"}, source); err != nil {
			t.Fatal(err)
		}
	}
	node.Stop() // so that the peak is that of the scans
	node.Restart()
	conn = node.Connect()
	conn.Do("set enable_seqscan = off")
	for query, ordered := range map[string]bool{
		"select id, body from wide":                                 false,
		"select id, body from wide order by id":                     true,
		"select turn, body from wide where turn >= 0 order by turn": true,
	} {
		result, _ := conn.Query(t.Context(), query)
		var position, count int
		var text []byte
		_, err := pgx.ForEachRow(result, []any{&position, &text}, func() error {
			count++
			if len(text) != rowBytes || ordered && position != count-1 {
				return fmt.Errorf("row %d is at %d, with %d bytes", count, position, len(text))
			}
			return nil
		})
		if err != nil || count != rows {
			t.Errorf("%s: %d rows, %v", query, count, err)
		}
	}
	peak := node.Memory("VmHWM")
	t.Logf("peak: %d MB", peak/megabyte)
	if peak > memory {
		t.Errorf("scans of %d MB took the node past its %d MB", rows*rowBytes/megabyte, memory/megabyte)
	}
}

// A write by key may commit at its shard before RETURNING has seen the row.
func TestAWriteThatFailsInReturningIsNotWritten(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "192MiB"}}).Nodes[0].Connect()
	conn.Do("create table blobs (id int primary key, n int, body text)")
	conn.Do("insert into blobs values (1, 0, repeat('x', $1))", 2*megabyte)
	for _, write := range []string{"update blobs set n = n + 1 where id = 1", "delete from blobs where id = 1"} {
		// The second is more than the node's statements may keep.
		for _, list := range []string{"n / (id - 1)", "body" + strings.Repeat(", body", 9)} {
			const state = "select sum(n), count(*) from blobs"
			before := conn.Text(state)
			err := conn.Try(write + " returning " + list)
			if written := conn.Text(state) != before; written != (err == nil) {
				t.Errorf("%s returning %s: the error is %v, and written is %t", write, list, err, written)
			}
			conn.Do("insert into blobs values (1, 0, repeat('x', $1)) on conflict do nothing", 2*megabyte)
		}
	}
}

// The lines of a plan are made, and charged for, after its statement has run.
func TestAWriteThatFailsInExplainIsNotWritten(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "192MiB"}}).Nodes[0].Connect()
	conn.Do("create table blobs (id int primary key, n int, body text); insert into blobs values (1, 0, '')")
	// The plan shows the filter, with each quote doubled: more than the node's statements may keep.
	conn.Fails(pgerr.OutOfMemory, "explain analyze update blobs set n = 1 where id = 1 and body <> repeat('''', 8000000)")
	if conn.Int("select n from blobs") != 0 {
		t.Error("the statement failed, and was written")
	}
}
