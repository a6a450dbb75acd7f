package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
)

// awaitStatus runs "ledgerline status" until it has the given exit status and says all the given things.
func awaitStatus(t *testing.T, dsn string, want int, phrases ...string) (text string) {
	t.Helper()
	testcluster.Eventually(t, fmt.Sprint("status to exit with ", want), func() (err error) {
		text, _, err = run(t, "status", "--dsn", dsn)
		got := 0
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			got = exit.ExitCode()
		}
		for _, phrase := range phrases {
			if !strings.Contains(text, phrase) {
				return fmt.Errorf("no %q in\n%s", phrase, text)
			}
		}
		if got != want {
			return fmt.Errorf("it exits with %d:\n%s", got, text)
		}
		return nil
	})
	t.Log(text)
	return text
}

// The test does only what status tells it to.
func TestStatusLeadsOutOfAnOutage(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Flags: []string{"--lease", "2s"}})
	first, restarted, lost := c.Node(1), c.Node(2), c.Node(3)
	first.Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
	awaitStatus(t, first.DSN, 0, "The cluster is healthy.")

	lost.Kill()
	var calls sync.WaitGroup // at once, so that neither gives the cluster time to notice for the other
	for _, dsn := range []string{strings.Join(c.DSNs(), ","), first.DSN} {
		calls.Go(func() {
			if text, _, err := run(t, "status", "--dsn", dsn); err == nil {
				t.Errorf("right after a node's death, with --dsn %s:\n%s", dsn, text)
			}
		})
	}
	calls.Wait()
	awaitStatus(t, first.DSN, 1, "node 3 ("+lost.Address()+") is down", "4 of 4 shards are under-replicated", "ledgerline node remove 3")
	testcluster.Eventually(t, "the metrics and the log to show it", func() error {
		sum := func(name string) float64 { return first.Metric(name) + restarted.Metric(name) }
		if sum("ledgerline_cluster_nodes_down") != 1 || sum("ledgerline_cluster_under_replicated_shards") != 4 {
			return errors.New("the metrics do not")
		}
		return nil
	})
	contains(t, first.Log()+restarted.Log(), "a node is down node=3", "shards are under-replicated")

	restarted.Kill()
	restarted.Start()
	trusting := append(restarted.Argv, "--trust-disk")
	awaitStatus(t, first.DSN, 2, "not serving", "no node has a schema lease", "waits to hear from the node at "+lost.Address(), strings.Join(trusting, " "))

	restarted.Kill()
	restarted.Argv = trusting
	restarted.Start()
	awaitStatus(t, restarted.DSN, 1, "is down", "runs with --trust-disk")
	answers(t, first.DSN, "SELECT count(*) FROM t", "100")

	lost.WipeDisk()
	lost.Restart()
	restarted.Stop()
	restarted.Argv = trusting[:len(trusting)-1]
	restarted.Start()
	awaitStatus(t, first.DSN, 0)
}

// With the operator's etcd, every shard can have a leader while the time has no quorum.
func TestStatusNamesTheMembersThatTheTimeQuorumLacks(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 1, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	var replicas []int
	testcluster.Eventually(t, "three replicas and five members", func() error {
		if slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool { return n.Metric("ledgerline_clock_member") != 1 }) {
			return errors.New("not yet")
		}
		return c.Node(1).Connect().QueryRow(t.Context(), "SELECT replicas FROM ledgerline.shards WHERE cardinality(replicas) = 3").Scan(&replicas)
	})
	for _, n := range c.Nodes {
		if !slices.Contains(replicas[:2], n.ID) {
			n.Kill()
		}
	}
	dsn := c.Node(replicas[0]).DSN
	awaitStatus(t, dsn, 2, "the time quorum has no majority", fmt.Sprint("ledgerline node remove ", replicas[2]))
	c.Node(replicas[2]).Start()
	awaitStatus(t, dsn, 1, "is down")
}

func TestJobsAndNodesAreSteeredFromTheCommandLine(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--log-format", "json"}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 1)")
	conn.Do("SET ledgerline.detach = on")
	jobs := func(args ...string) admin.Job {
		return decode[admin.Job](t, succeeds(t, append([]string{"jobs", "--json", "--dsn", n.DSN}, args...)...))
	}
	for _, end := range []string{"cancel", "resume"} {
		held := n.Point("backfill.between-phases")
		held.Hold()
		id := conn.Text("CREATE INDEX ON t (v)")
		if job := jobs("pause", id); job.Status != "paused" {
			t.Errorf("after a pause: %+v", job)
		}
		jobs("pace", id, "full")
		jobs(end, id)
		held.Release()
		if end == "cancel" {
			fails(t, "was cancelled", "jobs", "wait", id, "--dsn", n.DSN)
		} else if job := jobs("wait", id); job.Status != "done" {
			t.Errorf("after a wait: %+v", job)
		}
	}
	fails(t, "23505", "jobs", "wait", conn.Text("CREATE UNIQUE INDEX ON t (v)"), "--dsn", n.DSN)
	fails(t, "ledgerline: job 99 does not exist", "jobs", "pause", "99", "--dsn", n.DSN)
	fails(t, "ledgerline: there is no node 99", "node", "drain", "99", "--dsn", n.DSN)

	for line := range strings.Lines(n.Log()) {
		if decode[map[string]any](t, line)["msg"] == nil {
			t.Errorf("the log has %q", line)
		}
	}
}

func TestStartExplainsItself(t *testing.T) {
	t.Parallel()
	contains(t, succeeds(t, "version"), "format versions 3 to")
	for line := range strings.Lines(succeeds(t, "start", "--help")) {
		if strings.Contains(line, "fixed when") && !strings.Contains(line, "(default") {
			t.Errorf("no default in %q", line)
		}
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "thesis.tex"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	fails(t, `is not empty: it has "thesis.tex"`, "start", "--dir", dir)
	fails(t, "Pass --certs", "start", "--dir", t.TempDir(), "--listen", "0.0.0.0:5433")

	ca, node := filepath.Join(dir, "ca"), filepath.Join(dir, "node")
	succeeds(t, "certs", "init", "--dir", ca)
	fails(t, "already exists", "certs", "init", "--dir", ca)
	contains(t, succeeds(t, "certs", "node", "db1", "10.0.0.1", "--dir", ca, "--out", node), "db1, 10.0.0.1")
	fails(t, "not for the address that this node advertises", "start", "--dir", t.TempDir(), "--certs", node)
}

func TestStatusTellsANodeThatRunsAmissFromOneThatIsDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	dir, n := t.TempDir(), c.Node(3)
	succeeds(t, "certs", "init", "--dir", dir)
	succeeds(t, "certs", "node", "127.0.0.1", "--dir", dir)
	usual := n.Argv
	n.Stop()
	n.Argv = append(slices.Clip(usual), "--certs", dir)
	n.Start()
	name := "node 3 (" + n.Address() + ") "
	for _, mode := range []string{"disable", "prefer"} {
		awaitStatus(t, strings.Replace(c.Node(1).DSN, "sslmode=disable", "sslmode="+mode, 1), 1, name+"runs with --certs", "Restart it without that flag")
	}

	n.Kill()
	n.WipeDisk()
	n.Argv[slices.Index(usual, "--join")+1] = n.Address()
	n.Start()
	awaitStatus(t, strings.Replace(n.DSN, "sslmode=disable", "sslmode=require", 1), 2, "ledgerline init --addr "+n.Address()+" --certs NODE")

	n.Kill()
	n.Argv = n.Argv[:len(usual)]
	n.Start()
	if text := awaitStatus(t, c.Node(1).DSN, 1, name+"has yet to rejoin", "start it again with --join"); strings.Contains(text, "usual command") {
		t.Error("it also advises the usual command")
	}
}

func TestStatusNamesAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Secure: true})
	n, dir := c.Node(3), t.TempDir()
	renew := func(lifetime string) {
		succeeds(t, "certs", "renew", "--dir", string(c.Certs()), "--out", dir, "--lifetime", lifetime)
	}
	succeeds(t, "certs", "node", "127.0.0.1", "--dir", string(c.Certs()), "--out", dir)
	n.Argv[slices.Index(n.Argv, "--certs")+1] = dir
	n.Restart()
	testcluster.Eventually(t, "a certificate that the node takes before it expires", func() error {
		metrics, err := scrape.Metrics(t.Context(), n.DSN)
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			return nil // it has taken one, and that has expired since
		} else if err != nil {
			t.Fatal(err)
		}
		if expiry := metrics["ledgerline_certificate_expiry_timestamp_seconds"]; time.Until(time.Unix(int64(expiry), 0)) < time.Minute {
			return nil
		}
		renew("5s")
		return errors.New("it has the long one")
	})
	awaitStatus(t, c.Node(1).DSN, 1, "node 3 ("+n.Address()+") runs, but its certificate has expired", "ledgerline certs renew")
	renew("1000h")
	awaitStatus(t, c.Node(1).DSN, 0)
}
