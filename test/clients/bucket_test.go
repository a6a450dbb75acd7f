//go:build clients

package clients

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// An objectStore is Versity's S3 server, which keeps each bucket as a directory.
type objectStore struct {
	t            *testing.T
	dir, address string
	process      *exec.Cmd
}

// startObjectStore starts a server with the one bucket "backups".
func startObjectStore(t *testing.T) *objectStore {
	ports, err := supervisor.ReservePorts(1)
	must(t, err)
	s := &objectStore{t: t, dir: t.TempDir(), address: fmt.Sprint("127.0.0.1:", ports.First)}
	must(t, os.MkdirAll(s.path(""), 0o700))
	must(t, os.Mkdir(s.dir+"/attributes", 0o700)) // the file system may have no extended ones
	s.start()
	t.Cleanup(func() {
		s.kill()
		_ = ports.Close()
	})
	return s
}

func (s *objectStore) path(key string) string { return filepath.Join(s.dir, "buckets/backups", key) }

func (s *objectStore) start() {
	s.process = exec.Command(installed("go/versitygw"), "--access", "tester", "--secret", "not-a-secret", "--port", s.address, "--quiet",
		"posix", "--sidecar", s.dir+"/attributes", s.dir+"/buckets")
	must(s.t, s.process.Start())
	testcluster.Eventually(s.t, "the object store", func() error {
		conn, err := net.Dial("tcp", s.address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func (s *objectStore) kill() {
	_ = s.process.Process.Kill()
	_ = s.process.Wait()
}

func (s *objectStore) env(secret string) []string {
	return []string{"AWS_ENDPOINT_URL=http://" + s.address, "AWS_ENDPOINT_URL_S3=", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=tester", "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SESSION_TOKEN="}
}

// refuses runs ledgerline, which must fail and say a phrase.
func (s server) refuses(phrase string, args ...string) {
	s.t.Helper()
	if output, err := s.command(testcluster.Binary(s.t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), phrase) {
		s.t.Errorf("ledgerline %s: got %v, want a failure with %q\n%s", strings.Join(args, " "), err, phrase, output)
	}
}

func TestABackupGoesToABucketAndComesBack(t *testing.T) {
	t.Parallel()
	const rows, url = 2000, "s3://backups/shop/night 1"
	cluster, s := startLedgerline(t, 3)
	store, conn, ledgerline := startObjectStore(t), s.connect(), testcluster.Binary(t)
	traffic.Load(conn, rows)
	conn.Do("CREATE INDEX ON orders (buyer)")
	s.env = store.env("wrong")
	s.refuses("signature", "backup", "--dsn", s.dsn, "--to", url)
	s.env = store.env("not-a-secret")
	s.refuses("bucket does not exist", "backup", "--dsn", s.dsn, "--to", "s3://other/x")
	s.refuses("there is no backup", "backup", "verify", "--from", url)

	// The first run is killed once it has its snapshot. The second loses a node, and for a while the store.
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: cluster.Nodes[:2], Faults: true})
	copies := cluster.Points("sql.copy-out")
	copies.Hold()
	first := s.command(ledgerline, "backup", "--dsn", s.dsn, "--to", url)
	must(t, first.Start())
	copies.AwaitHeld()
	must(t, first.Process.Kill())
	_ = first.Wait()
	copies.Release()
	s.refuses("is unfinished", "backup", "verify", "--from", url)
	plan, err := os.ReadFile(store.path("shop/night 1/plan.json"))
	must(t, err)
	conn.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + conn.Text("SELECT $1::json -> 'Manifest' ->> 'Snapshot'", string(plan)) + "'")
	want := strings.Join(conn.Rows("TABLE orders ORDER BY id"), "\n")
	conn.Do("COMMIT")
	load.AwaitWrites(50)
	cluster.Node(3).Kill()
	store.kill()
	second, output := s.command(ledgerline, "backup", "--dsn", s.dsn, "--to", url), new(strings.Builder)
	second.Stderr = output
	must(t, second.Start())
	load.AwaitWrites(50)
	store.start()
	if err := second.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	load.Stop(conn)
	s.refuses("holds a finished backup", "backup", "--dsn", s.dsn, "--to", url+"/")
	s.refuses("is not empty", "backup", "--dsn", s.dsn, "--to", "s3://backups/shop")

	scratch := t.TempDir()
	s.run(ledgerline, "backup", "verify", "--from", url, "--restore-in", scratch)
	must(t, os.Remove(scratch)) // so it is empty
	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 3}).Node(1)
	s.run(ledgerline, "restore", "--dsn", target.DSN, "--from", url)
	wantSame(t, "the restored table", strings.Join(target.Connect().Rows("TABLE orders ORDER BY id"), "\n"), want)

	s.run(ledgerline, "backup", "--dsn", s.dsn, "--to", url, "--incremental")
	if report := s.run(ledgerline, "backup", "verify", "--from", url); !strings.Contains(report, "It covers") {
		t.Errorf("the backup has no second link: %s", report)
	}
	uploads, err := filepath.Glob(store.path("shop/night 1/u*.0-1.zst"))
	if err != nil || len(uploads) != 1 {
		t.Fatalf("the bucket has the uploads %q of one file: %v", uploads, err)
	}
	must(t, os.Truncate(uploads[0], 100))
	s.refuses("0-1.zst", "backup", "verify", "--from", url)
}
