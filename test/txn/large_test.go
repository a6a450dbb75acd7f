package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// insertOf returns an INSERT of so many rows, whose ids follow on base.
func insertOf(rows int, base string) string {
	var text strings.Builder
	text.WriteString("insert into items values ")
	for i := range rows {
		fmt.Fprintf(&text, "(%s%06d, 'the quick brown fox jumps over the lazy dog'),", base, i)
	}
	return strings.TrimSuffix(text.String(), ",")
}

// A session keeps only the text of these statements.
func TestALargePreparedStatementIsLikeAnyOther(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "256MB"}}).Nodes[0].Connect()
	conn.Do("create table items (id bigint primary key, note text)")
	for name, text := range map[string]string{
		"fill": insertOf(500, "$1::bigint + "),
		"find": "select * from items where id in ($1" + strings.Repeat(", -1", 500) + ")",
	} {
		if _, err := conn.Prepare(t.Context(), name, text); err != nil {
			t.Fatal(err)
		}
	}
	conn.Do("fill", 0)
	conn.Do("create index on items (note)")
	conn.Do("begin")
	conn.Do("fill", 1000)
	conn.Do("execute fill(2000)")
	conn.Do("commit")
	conn.Fails(pgerr.UniqueViolation, "fill", 2499)
	if got := conn.Int("select count(*) from items where note like 'the%'"); got != 1500 {
		t.Errorf("%d rows", got)
	}
	if got := conn.Text("find", 2499); !strings.HasPrefix(got, "2499|the quick") {
		t.Errorf("found %q", got)
	}
	conn.Do("drop table items; create table items (id bigint primary key)")
	conn.Fails(pgerr.FeatureNotSupported, "find", 1)

	conn.Fails(pgerr.ProgramLimitExceeded, "select 1 in (1"+strings.Repeat(",1", 150_000)+")")
	conn.Fails(pgerr.ProgramLimitExceeded, "select length($1::text)", strings.Repeat("x", 15*megabyte))
	conn.Do("select 1")
}

// Together the statements would take twice the node's memory. They may be
// refused, if this machine is slow enough.
func TestLargeStatementsTakeTurns(t *testing.T) {
	t.Parallel()
	testcluster.SkipUnlessMemoryIsMeasurable(t)
	const memory, clients, rows = 256 * megabyte, 24, 9000 // 512 KiB each
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "256MiB"}}).Nodes[0]
	conn := node.Connect()
	conn.Do("create table items (id bigint primary key, note text)")
	var results []<-chan error
	for i := range clients {
		results = append(results, node.Connect().Go(insertOf(rows, fmt.Sprint(i+1))))
	}
	var inserted int64
	for _, result := range results {
		if err := <-result; err == nil {
			inserted += rows
		} else {
			t.Log(err)
		}
	}
	if got := conn.Int("select count(*) from items"); got < inserted || got == 0 {
		t.Errorf("%d rows, and %d were acknowledged", got, inserted)
	}
	peak := node.Memory("VmHWM")
	t.Logf("peak: %d MB", peak/megabyte)
	if peak > memory {
		t.Errorf("the node passed its %d MB", memory/megabyte)
	}
}
