package txn

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

var levels = []string{"read committed", "repeatable read", "serializable"}

var postgres = flag.String("postgres", "", "DSN of an empty PostgreSQL 15 database, to play the scripts on")

// TestScripts plays each script in testdata at each isolation level: on one shard
// and on several, and with and without an index on the column that changes.
//
// A script begins with "== name", and starts with test (id, value) holding
// (1, 10) and (2, 20). A step is a session's name and a statement. Sessions are
// on different nodes. After "=>" comes what the statement must give: rows, a
// command tag, an error's SQLSTATE, or "blocks". A session's name alone
// collects its blocked statement. Three answers between slashes are for the
// three levels, and "-" leaves the step out at that level. "starts" goes on as
// soon as the statement has ended or has queued for a lock, and it too is
// collected later.
func TestScripts(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 8} {
		for _, indexed := range []bool{false, true} {
			t.Run(fmt.Sprintf("shards=%d,indexed=%t", shards, indexed), func(t *testing.T) {
				t.Parallel()
				cluster := startWithoutElections(t, shards)
				playAll(t, "testdata", indexed, func(i int) *session { return ledgerlineSession(cluster, i) })
			})
		}
	}
}

// TestScriptsOnPostgres checks the scripts' answers against their source.
func TestScriptsOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	defer testcluster.Connect(t, *postgres).Do("drop table test")
	for _, indexed := range []bool{false, true} {
		playAll(t, "testdata", indexed, postgresSessions(t))
	}
}

func postgresSessions(t *testing.T) func(int) *session {
	observer := testcluster.Connect(t, *postgres)
	return func(int) *session {
		conn := testcluster.Connect(t, *postgres)
		waits := func() int64 {
			return observer.Int("select cardinality(pg_blocking_pids($1))::bigint", conn.PgConn().PID())
		}
		return &session{conn: conn, lockRequests: waits, lockWaits: waits}
	}
}

func ledgerlineSession(cluster *testcluster.Cluster, i int) *session {
	node := cluster.Nodes[i]
	return &session{
		conn:         node.Connect(),
		lockRequests: func() int64 { return int64(node.Point("table.lock").Hits() + node.Point("tablelock.wait").Hits()) },
		lockWaits: func() (waits int64) {
			for _, n := range cluster.Nodes {
				waits += int64(n.Point("shard.lock-wait").Hits())
			}
			return waits
		},
	}
}

func playAll(t *testing.T, dir string, indexed bool, connect func(i int) *session) {
	files, _ := filepath.Glob(dir + "/*.txt")
	if len(files) == 0 {
		t.Fatal("no scripts")
	}
	admin := connect(0)
	defer admin.close()
	createTable := func() {
		admin.conn.Do("drop table if exists test; create table test (id int primary key, value int)")
		if indexed {
			admin.conn.Do("create index by_value on test (value)")
		}
	}
	createTable()
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, script := range strings.Split(string(text), "\n== ")[1:] {
			name, steps, _ := strings.Cut(script, "\n")
			for level := range levels {
				if err := play(connect, level, indexed, steps); err != nil {
					t.Errorf("%s, %s, indexed=%t: %v", name, levels[level], indexed, err)
				}
				if strings.Contains(steps, "index on test") { // DDL is slow, so the others share a table
					createTable()
				}
			}
		}
	}
}

var readsView = regexp.MustCompile(`from (pg_locks|pg_stat_activity)`)

func play(connect func(i int) *session, level int, indexed bool, script string) error {
	sessions := map[string]*session{}
	for i, name := range []string{"A", "B", "C"} {
		s := connect(i)
		defer s.close()
		s.conn.Do("set session characteristics as transaction isolation level " + levels[level])
		s.conn.Do(fmt.Sprint("set enable_seqscan = ", !indexed))
		sessions[name] = s
	}
	sessions["A"].conn.Do(`begin isolation level read committed; delete from test; commit;
		insert into test values (1, 10), (2, 20)`)
	for line := range strings.Lines(script) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		step, want, checked := strings.Cut(line, " => ")
		if answers := strings.Split(want, " / "); len(answers) == len(levels) {
			want = answers[level]
		}
		want = strings.TrimSpace(want)
		if want == "-" {
			continue
		}
		name, statement, _ := strings.Cut(step, " ")
		got := sessions[name].step(strings.TrimSpace(statement), want)
		// A system view leaves out a node that is slow to answer.
		for began := time.Now(); checked && got != want && readsView.MatchString(statement) && time.Since(began) < testcluster.WaitTimeout; time.Sleep(blockedFor) {
			got = sessions[name].step(statement, want)
		}
		if checked && got != want || !checked && strings.HasPrefix(got, "ERROR") {
			return fmt.Errorf("%s: got %q, want %q", step, got, want)
		}
	}
	return nil
}

type session struct {
	conn    *testcluster.Conn
	pending chan string // the answer to a blocked statement
	cancel  func()

	// These rise when the session asks for a lock, and when a request queues for one.
	lockRequests, lockWaits func() int64
}

// blockedFor is how long a statement that should block is given to show that
// it does not. On a slow machine that makes the check weaker, never wrong.
const blockedFor = 30 * time.Millisecond

func (s *session) step(statement, want string) string {
	progress := s.lockRequests
	if want == "starts" {
		progress = s.lockWaits
	}
	before := progress()
	if statement != "" {
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
		s.pending, s.cancel = make(chan string, 1), cancel
		go func() { s.pending <- s.run(ctx, statement) }()
	}
	if want == "starts" {
		for len(s.pending) == 0 && progress() == before {
			time.Sleep(time.Millisecond)
		}
		return want
	}
	for want == "blocks" && len(s.pending) == 0 {
		reached := progress() > before
		time.Sleep(blockedFor)
		if reached && len(s.pending) == 0 {
			return "blocks"
		}
	}
	answer := <-s.pending
	s.cancel()
	s.pending = nil
	return answer
}

func (s *session) run(ctx context.Context, statement string) string {
	results, err := s.conn.PgConn().Exec(ctx, statement).ReadAll()
	if err != nil {
		if code := testcluster.Code(err); code != "" {
			return "ERROR " + string(code)
		}
		return "ERROR " + err.Error()
	}
	last := results[len(results)-1]
	var rows []string
	for _, row := range last.Rows {
		rows = append(rows, string(bytes.Join(row, []byte("|"))))
	}
	if len(rows) == 0 {
		return last.CommandTag.String()
	}
	return strings.Join(rows, " ")
}

func (s *session) close() {
	if s.pending != nil {
		s.cancel()
		<-s.pending
	}
	_ = s.conn.Close(context.Background())
}
