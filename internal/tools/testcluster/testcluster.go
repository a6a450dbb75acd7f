// Package testcluster gives a test a cluster of real node processes, and the means to kill
// them, pause them, tamper with their disks and stop them at a fault point (see package
// fault).
//
// Methods that return no error fail the test instead, so they belong on the
// test's own goroutine. Nothing restarts by itself. When the test ends its
// nodes are killed; a panic or a race report in a node's log fails it, and a
// failed test shows the logs.
//
// The number of clusters that run at once is limited across all test
// processes, so any test may call t.Parallel.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/tier"
)

// WaitTimeout bounds every wait. It is far above what anything should take, so
// that only a hang reaches it, never a slow machine.
const WaitTimeout = 2 * time.Minute

const (
	pollInterval = 20 * time.Millisecond
	logTailLines = 60
	crashBytes   = 8 << 10 // how much of a crash report is shown
)

// Options describe a cluster.
type Options struct {
	Nodes  int      // 3 by default
	Shards int      // 4 by default
	Flags  []string // added to each node's "ledgerline start"
	Faults []string // the named faults that are on whenever a node starts
	Zones  string   // a letter for each founder, which is its zone
	Secure bool     // the nodes require TLS and a login

	Release string // the commit whose binary the nodes begin with, unless it is the present one
}

func (o Options) nodes() int { return cmp.Or(o.Nodes, len(o.Zones), 3) }

func (o Options) binary(t testing.TB) string {
	t.Helper()
	if o.Release != "" {
		return Release(t, o.Release)
	}
	return Binary(t)
}

// A Cluster is the nodes of one test.
type Cluster struct {
	Nodes []*Node // Nodes[i] has id i+1

	supervisor *supervisor.Cluster
}

// Start starts a cluster, and returns once every node serves SQL.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	binary := options.binary(t)
	AwaitTurn(t, options.nodes())
	supervised, err := supervisor.Open(supervisor.Options{
		Binary: binary,
		Dir:    t.TempDir(),
		Nodes:  options.nodes(),
		Shards: cmp.Or(options.Shards, 4),
		Flags:  options.Flags,
		Secure: options.Secure,
		Env:    []string{fault.Variable + "=" + strings.Join(options.Faults, ",")},
	})
	check(t, err)
	c := &Cluster{supervisor: supervised}
	for i, zone := range options.Zones {
		supervised.Nodes[i].Argv = append(supervised.Nodes[i].Argv, "--zone", string(zone))
	}
	for _, n := range supervised.Nodes {
		c.Nodes = append(c.Nodes, &Node{Node: n, t: t})
	}
	t.Cleanup(func() { c.finish(t) })

	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	check(t, supervised.Start(ctx))
	if len(c.Nodes) > 1 && !options.Secure {
		for _, n := range c.Nodes {
			n.awaitTimeQuorum()
		}
	}
	return c
}

// DSNs returns each node's connection string.
func (c *Cluster) DSNs() []string { return c.supervisor.DSNs() }

// Certs returns the directory of a secure cluster's certificates.
func (c *Cluster) Certs() certs.Dir { return c.supervisor.CertsDir() }

// Node returns the node that the system views call id.
func (c *Cluster) Node(id int) *Node { return c.Nodes[id-1] }

// crashReport matches a crash, a race, or the stack of a panic that was recovered.
var crashReport = regexp.MustCompile(`(?m)^(panic|fatal error|SIG[A-Z]+): |^WARNING: DATA RACE|goroutine \d+ \[running\]`)

// plantedPanic matches the log line of a panic that a fault switch caused, and that was recovered.
var plantedPanic = regexp.MustCompile(`(?m)^.* panicked panic="the switch \S+ is on" stack=.*$`)

func (c *Cluster) finish(t testing.TB) {
	for _, n := range c.Nodes {
		if os.Getenv("GOCOVERDIR") != "" {
			n.Stop() // A node that is killed writes no counters.
		}
		n.Kill()
	}
	c.supervisor.Close()
	for _, n := range c.Nodes {
		log := plantedPanic.ReplaceAllString(n.Log(), "")
		if at := crashReport.FindStringIndex(log); at != nil {
			line := strings.LastIndexByte(log[:at[0]], '\n') + 1
			t.Errorf("node %d reported a crash:\n%s", n.ID, log[line:min(len(log), line+crashBytes)])
		}
	}
	if t.Failed() {
		for _, n := range c.Nodes {
			t.Logf("the end of node %d's log:\n%s", n.ID, n.LogTail(logTailLines))
		}
	}
}

// Eventually calls condition until it returns nil, and fails the test with
// its last error if that takes longer than WaitTimeout.
func Eventually(t testing.TB, what string, condition func() error) {
	t.Helper()
	began := time.Now()
	for {
		err := condition()
		if err == nil {
			if waited := time.Since(began); waited > WaitTimeout/4 {
				t.Attr(tier.LongWaitAttribute, fmt.Sprintf("%.0f s for %q", waited.Seconds(), what))
			}
			return
		}
		if time.Since(began) > WaitTimeout {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
		time.Sleep(pollInterval)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
