package txn

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/testcluster"
)

var levels = []string{"read committed", "repeatable read", "serializable"}

// TestScripts plays each script in testdata at each isolation level.
//
// A script begins with "== name", and starts with test (id, value) holding
// (1, 10) and (2, 20). A step is a session's name and a statement. Sessions are
// on different nodes. After "=>" comes what the statement must give: rows, a
// command tag, an error's SQLSTATE, or "blocks". A session's name alone
// collects its blocked statement. Three answers between slashes are for the
// three levels, and "-" leaves the step out at that level.
func TestScripts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("no scripts")
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, script := range strings.Split(string(text), "\n== ")[1:] {
			name, steps, _ := strings.Cut(script, "\n")
			for level := range levels {
				if err := play(cluster, level, steps); err != nil {
					t.Errorf("%s, %s: %v", name, levels[level], err)
				}
			}
		}
	}
}

func play(cluster *testcluster.Cluster, level int, script string) error {
	sessions := map[string]*session{}
	for i, name := range []string{"A", "B", "C"} {
		s := &session{node: cluster.Nodes[i], conn: cluster.Nodes[i].Connect()}
		defer s.close()
		s.conn.Do("set session characteristics as transaction isolation level " + levels[level])
		sessions[name] = s
	}
	sessions["A"].conn.Do(`drop table if exists test; create table test (id int primary key, value int);
		insert into test values (1, 10), (2, 20)`)
	for line := range strings.Lines(script) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		step, want, checked := strings.Cut(line, " => ")
		if answers := strings.Split(want, " / "); len(answers) == len(levels) {
			want = answers[level]
		}
		if want = strings.TrimSpace(want); want == "-" {
			continue
		}
		name, statement, _ := strings.Cut(step, " ")
		got := sessions[name].step(strings.TrimSpace(statement), want == "blocks")
		if checked && got != want || !checked && strings.HasPrefix(got, "ERROR") {
			return fmt.Errorf("%s: got %q, want %q", step, got, want)
		}
	}
	return nil
}

type session struct {
	node    *testcluster.Node
	conn    *testcluster.Conn
	pending chan string // the answer to a blocked statement
	cancel  func()
}

// blockedFor is how long a statement that should block is given to show that
// it does not. On a slow machine that makes the check weaker, never wrong.
const blockedFor = 30 * time.Millisecond

func (s *session) step(statement string, blocks bool) string {
	locking := s.node.Point("table.lock")
	before := locking.Hits()
	if statement != "" {
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.Patience)
		s.pending, s.cancel = make(chan string, 1), cancel
		go func() { s.pending <- s.run(ctx, statement) }()
	}
	for blocks && len(s.pending) == 0 {
		reached := locking.Hits() > before
		if time.Sleep(blockedFor); reached && len(s.pending) == 0 {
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
