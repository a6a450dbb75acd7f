package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// A delayer is a proxy that does to some requests what a paused node does. Their client gets no answer,
// and their session stays open and gets them later.
type delayer struct {
	dsn, address, node string

	mu    sync.Mutex
	holds func(request string) bool
	held  []heldRequest
}

type heldRequest struct {
	request []byte
	server  net.Conn
	ended   <-chan struct{} // the server has hung up
}

func startDelayer(t *testing.T, node *testcluster.Node, holds func(request string) bool) *delayer {
	ports := must(supervisor.ReservePorts(1))
	d := &delayer{address: fmt.Sprint("127.0.0.1:", ports.First), node: node.Address(), holds: holds}
	d.dsn = strings.Replace(node.DSN, d.node, d.address, 1)
	if len(d.address) != len(d.node) {
		t.Fatalf("%s cannot stand in for %s", d.address, d.node)
	}
	listener := must(net.Listen("tcp", d.address))
	t.Cleanup(func() { _, _ = listener.Close(), ports.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go d.serve(client)
		}
	}()
	return d
}

func (d *delayer) serve(client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", d.node)
	if err != nil {
		return
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer client.Close()
		for reply := make([]byte, 1<<16); ; {
			n, err := server.Read(reply)
			_, _ = client.Write(bytes.ReplaceAll(reply[:n], []byte(d.node), []byte(d.address))) // so that no connection goes round the proxy
			if err != nil {
				return
			}
		}
	}()
	if request := d.forward(bufio.NewReader(client), server); request != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.held = append(d.held, heldRequest{request, server, ended})
	} else {
		server.Close()
	}
}

// forward passes requests on until the client hangs up, or until it returns one that is held.
func (d *delayer) forward(client *bufio.Reader, server net.Conn) (held []byte) {
	if first, err := client.Peek(1); err != nil || first[0] != 0 { // it speaks HTTP
		_, _ = io.Copy(server, client)
		return nil
	}
	var request, block []byte
	for kindBytes := 0; ; kindBytes = 1 { // the first message has no kind
		head, err := client.Peek(kindBytes + 4)
		if err != nil {
			return nil
		}
		message := make([]byte, kindBytes+int(binary.BigEndian.Uint32(head[kindBytes:])))
		if _, err := io.ReadFull(client, message); err != nil {
			return nil
		}
		request = append(request, message...)
		if kindBytes == 1 && (!strings.Contains("QScX", string(message[:1])) || bytes.HasSuffix(message, []byte("FROM STDIN\x00"))) {
			continue
		}
		text := string(request)
		if strings.Contains(text, "BEGIN") {
			block = request
		} else if strings.Contains(text, "COMMIT") { // each block's is another request
			text = string(block) + text
		}
		d.mu.Lock()
		holds := kindBytes == 1 && d.holds(text)
		d.mu.Unlock()
		if holds {
			return request
		}
		_, _ = server.Write(request)
		request = nil
	}
}

// deliver gives the server each request that has been held, and fails the test if one changes a description.
func (d *delayer) deliver(t *testing.T, atLeast int, describe func() []string) {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.held) < atLeast {
		t.Fatalf("only %d requests have been held", len(d.held))
	}
	want := describe()
	for _, h := range d.held {
		_, _ = h.server.Write(append(h.request, 'X', 0, 0, 0, 4))
		<-h.ended
		h.server.Close()
		if got := describe(); !slices.Equal(got, want) {
			t.Errorf("the late request %.200q has added %q, and removed %q", h.request, without(got, want), without(want, got))
			want = got
		}
	}
	d.held = nil
}

// lateChain returns a backup with most kinds of step that a restore has, and the cluster that it is of, emptied.
func lateChain(t *testing.T) (*testcluster.Node, *testcluster.Conn, backup.Options) {
	node, conn, chain := startChain(t, `CREATE USER app PASSWORD 'old'; CREATE TABLE tasks (id serial PRIMARY KEY, n int); CREATE TABLE log (n int);
		CREATE INDEX by_n ON tasks (n); GRANT SELECT ON tasks TO app; INSERT INTO tasks (n) VALUES (1), (2), (3); INSERT INTO log VALUES (1)`)
	conn.Do("DELETE FROM tasks; INSERT INTO tasks (n) VALUES (3); INSERT INTO log VALUES (2)")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE tasks, log; DROP USER app")
	return node, conn, chain
}

// useRestored does what an application would, and returns a function that describes all that it relies on.
func useRestored(t *testing.T, conn *testcluster.Conn) func() []string {
	t.Helper()
	expect(t, conn, "SELECT (SELECT sum(n) FROM tasks), (SELECT sum(n) FROM log), has_table_privilege('app', 'tasks', 'SELECT')", "3|3|t")
	conn.Do("SELECT setval('tasks_id_seq', 1000); REVOKE ALL ON tasks FROM app; ALTER USER app PASSWORD 'new'; DROP INDEX by_n; DELETE FROM log")
	return func() []string {
		return conn.Rows("SELECT statement FROM ledgerline.definitions UNION ALL SELECT concat(id, ' ', n) FROM tasks UNION ALL SELECT n::text FROM log ORDER BY 1")
	}
}

var randomNumber = regexp.MustCompile(`(?s)^.{5}|\d{5,}`) // or a message's length, which depends on those

// eachOnce holds the first sending of every request, once the restore has found its cluster.
func eachOnce() func(string) bool {
	seen := map[string]bool{}
	return func(request string) bool {
		request = randomNumber.ReplaceAllString(request, "")
		if len(seen) == 0 && !strings.Contains(request, "cluster_id") || seen[request] {
			return false
		}
		seen[request] = true
		return true
	}
}

func TestNoRequestOfARestoreActsAfterItsEnd(t *testing.T) {
	t.Parallel()
	node, conn, chain := lateChain(t)
	proxy := startDelayer(t, node, eachOnce())
	chain.DSNs = []string{proxy.dsn}
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.WaitTimeout) // a session that stays may keep its row locks
	defer cancel()
	if _, err := backup.Restore(ctx, chain); err != nil {
		t.Fatal(err)
	}
	describe := useRestored(t, conn)
	proxy.deliver(t, 30, describe)

	proxy = startDelayer(t, node, eachOnce())
	chain.DSNs, chain.Table, chain.As = []string{proxy.dsn}, "tasks", "copied"
	restoreWhole(t, chain)
	expect(t, conn, "SELECT sum(n), nextval('copied_id_seq') > 3 FROM copied", "3|t")
	proxy.deliver(t, 30, describe)
}

func TestNoRequestOfAnInterruptedRestoreActsAfterTheNextRun(t *testing.T) {
	t.Parallel()
	node, conn, chain := lateChain(t)
	ctx, interrupt := context.WithCancel(t.Context())
	proxy, first := startDelayer(t, node, func(request string) bool {
		if strings.Contains(request, `"tasks" FROM STDIN`) {
			interrupt()
		}
		return strings.Contains(request, `"tasks" FROM STDIN`)
	}), chain
	first.DSNs = []string{proxy.dsn}
	if _, err := backup.Restore(ctx, first); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	restoreWhole(t, chain)
	proxy.deliver(t, 1, useRestored(t, conn))
}

// The first run stands still with no connection, as on a laptop that sleeps, and comes back when the second has ended.
func TestARunThatWasOvertakenWritesNothingMore(t *testing.T) {
	t.Parallel()
	node, conn, chain := lateChain(t)
	var once sync.Once
	asleep, wake := make(chan struct{}), make(chan struct{})
	proxy, first := startDelayer(t, node, func(request string) (held bool) {
		if strings.Contains(request, `"tasks" FROM STDIN`) {
			once.Do(func() {
				close(asleep)
				<-wake
				held = true
			})
		}
		return held
	}), chain
	first.DSNs = []string{proxy.dsn}
	ended := make(chan error, 1)
	go func() { _, err := backup.Restore(t.Context(), first); ended <- err }()
	<-asleep
	conn.Do("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
	restoreWhole(t, chain)
	describe := useRestored(t, conn)
	want := describe()
	close(wake)
	refused(t, "finished by another run")(backup.Summary{}, <-ended)
	if got := describe(); !slices.Equal(got, want) {
		t.Errorf("the first run has added %q", without(got, want))
	}
}

func TestAnUnfinishedRestoreOfAnEarlierMomentSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t AS SELECT 1 AS n")
	begun := fmt.Sprint(must(backup.Verify(t.Context(), chain.Dir)).Snapshot)
	conn.Do("INSERT INTO t VALUES (2)")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DELETE FROM t; CREATE TABLE ledgerline_restore_" + begun + " (part int, batch int, PRIMARY KEY (part, batch))")
	refused(t, "give --at "+begun+" to finish")(backup.Restore(t.Context(), chain))
	chain.At = begun
	restoreWhole(t, chain)
	expect(t, conn, "SELECT sum(n), (SELECT count(*) FROM pg_tables) FROM t", "1|1")
}
