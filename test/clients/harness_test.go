//go:build clients

package clients

import (
	"bytes"
	"cmp"
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// clientTimeout bounds one run of a client. Only a hang should reach it.
const clientTimeout = 10 * time.Minute

const postgresBin = testcluster.PostgresBin

// installed returns a path in the directory that install/run fills.
func installed(path string) string {
	cache, _ := os.UserCacheDir()
	return filepath.Join(cmp.Or(os.Getenv("LEDGERLINE_CLIENTS"), filepath.Join(cache, "ledgerline-clients")), path)
}

// A server is a node of Ledgerline or a PostgreSQL, as a test's clients reach it. Both have the user and the database "ledgerline".
type server struct {
	t   *testing.T
	dsn string
	env []string // added to the clients' environment
}

// startLedgerline starts a cluster, and returns it with its first node as a server.
func startLedgerline(t *testing.T, nodes int) (*testcluster.Cluster, server) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: nodes})
	return cluster, server{t: t, dsn: cluster.DSNs()[0]}
}

// startPostgres starts an empty PostgreSQL 15 that sorts text by bytes.
func startPostgres(t *testing.T, flags ...string) server {
	t.Helper()
	return server{t: t, dsn: testcluster.Postgres(t, flags...)}
}

func (s server) connect() *testcluster.Conn { return testcluster.Connect(s.t, s.dsn) }

// in returns s for use in a subtest.
func (s server) in(t *testing.T) server {
	s.t = t
	return s
}

// command returns a client's command. Its environment names the server in libpq's variables, DATABASE_URL and JDBC_URL.
func (s server) command(program string, args ...string) *exec.Cmd {
	address, err := url.Parse(s.dsn)
	must(s.t, err)
	ctx, cancel := context.WithTimeout(s.t.Context(), clientTimeout)
	s.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, args...)
	command.WaitDelay = time.Second
	command.Env = append(os.Environ(),
		"PGHOST="+address.Hostname(), "PGPORT="+address.Port(), "PGUSER=ledgerline", "PGDATABASE=ledgerline", "PGSSLMODE=disable",
		"DATABASE_URL="+s.dsn, "JDBC_URL=jdbc:postgresql://"+address.Host+"/ledgerline?user=ledgerline&sslmode=disable",
		"PYTHONDONTWRITEBYTECODE=1", "NODE_PATH="+installed("node/node_modules"), "CLASSPATH="+installed("java/lib/*"), "TZ=UTC", "LC_ALL=C.UTF-8")
	command.Env = append(command.Env, s.env...)
	return command
}

// output runs a command, which must succeed, and returns its standard output.
func (s server) output(command *exec.Cmd) string {
	s.t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		s.t.Fatalf("%s: %v\n%s\n%s", command, err, tail(stdout.String()), tail(stderr.String()))
	}
	return stdout.String()
}

func tail(text string) string { return text[max(len(text)-8<<10, 0):] }

func (s server) run(program string, args ...string) string {
	s.t.Helper()
	return s.output(s.command(program, args...))
}

func (s server) python(args ...string) string {
	s.t.Helper()
	return s.run(installed("python/bin/python"), args...)
}

// psql runs a script, and stops at its first error.
func (s server) psql(script string) string {
	s.t.Helper()
	command := s.command(postgresBin+"psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1")
	command.Stdin = strings.NewReader(script)
	return s.output(command)
}

// wantSame fails the test unless Ledgerline's output is PostgreSQL's.
func wantSame(t *testing.T, what, ours, postgres string) {
	t.Helper()
	got, want := strings.Split(ours, "\n"), strings.Split(postgres, "\n")
	for i := range max(len(got), len(want)) {
		if i == len(got) || i == len(want) || got[i] != want[i] {
			around := func(lines []string) string { return strings.Join(lines[max(i-3, 0):min(i+5, len(lines))], "\n") }
			t.Errorf("%s differs at line %d.\nLedgerline:\n%s\nPostgreSQL:\n%s", what, i+1, around(got), around(want))
			return
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
