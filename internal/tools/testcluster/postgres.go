package testcluster

import (
	"net"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// PostgresBin has PostgreSQL's server and its own clients.
const PostgresBin = "/usr/lib/postgresql/15/bin/"

// postgresLogTail is how many bytes of the server's log a failed test shows.
const postgresLogTail = 8 << 10

// Postgres starts an empty PostgreSQL 15 that sorts text by bytes, and returns its connection string. Like a new
// cluster, it has the user and the database "ledgerline". Without the server's programs it skips the test,
// unless the long tier has been asked for.
func Postgres(t testing.TB, flags ...string) string {
	t.Helper()
	if _, err := os.Stat(PostgresBin + "postgres"); err != nil {
		lacking(t, "this test needs Debian's package postgresql-15: %v", err)
	}
	dir, err := os.MkdirTemp("", "postgres") // the parent of t.TempDir is closed to other users
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	attributes := &syscall.SysProcAttr{Credential: unprivileged(t, dir)}
	initdb := exec.Command(PostgresBin+"initdb", "-D", dir, "-U", "ledgerline", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
	initdb.Dir, initdb.SysProcAttr = dir, attributes
	if output, err := initdb.CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	check(t, listener.Close())
	postgres := exec.Command(PostgresBin+"postgres", "-D", dir, "-h", "127.0.0.1", "-p", port, "-k", "", "-F", "-c", "timezone=UTC")
	postgres.Args = append(postgres.Args, flags...)
	postgres.Dir, postgres.SysProcAttr = dir, attributes
	log := new(strings.Builder)
	postgres.Stderr, postgres.WaitDelay = log, time.Second
	check(t, postgres.Start())
	t.Cleanup(func() {
		_ = postgres.Process.Signal(syscall.SIGQUIT)
		_ = postgres.Wait()
		if t.Failed() {
			t.Logf("the end of PostgreSQL's log:\n%s", log.String()[max(log.Len()-postgresLogTail, 0):])
		}
	})

	address := "postgres://ledgerline@127.0.0.1:" + port
	Eventually(t, "PostgreSQL", func() error {
		conn, err := pgx.Connect(t.Context(), address+"/postgres")
		if err != nil {
			return err
		}
		defer conn.Close(t.Context())
		_, err = conn.Exec(t.Context(), "CREATE DATABASE ledgerline")
		return err
	})
	return address + "/ledgerline?sslmode=disable"
}

// unprivileged gives a directory to the user nobody and returns that user, if the test runs as root, which PostgreSQL refuses.
func unprivileged(t testing.TB, dir string) *syscall.Credential {
	if os.Getuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	check(t, err)
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	check(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}
