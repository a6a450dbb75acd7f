package cli

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
)

// startClient returns a client of the benchmark, and where it listens.
func startClient(t *testing.T, dsn string) (*exec.Cmd, string) {
	t.Helper()
	client := exec.Command(testcluster.Binary(t), "workload", "client", "--dsn", dsn)
	client.SysProcAttr = supervisor.DieWithParent()
	out, err := client.StdoutPipe()
	if err == nil {
		err = client.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = client.Process.Kill()
		_ = client.Wait()
	})
	address, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return client, strings.TrimSpace(address)
}

// keepChangingACommonOrder does what writes do that their clients have stopped waiting for.
func keepChangingACommonOrder(t *testing.T, dsn string, clients int) (stop func()) {
	t.Helper()
	ctx := context.WithoutCancel(t.Context())
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(ctx) })
	var seed, rows int64
	if err := conn.QueryRow(ctx, "SELECT seed, loaded FROM orders_workload").Scan(&seed, &rows); err != nil {
		t.Fatal(err)
	}
	share, err := orders.NewData(seed, rows).Share(0, int64(clients))
	if err != nil {
		t.Fatal(err)
	}
	var stopped atomic.Bool
	var changing sync.WaitGroup
	changing.Go(func() {
		for buyer := -2; !stopped.Load(); buyer -= clients { // each client takes these for the writes of another
			if _, err := conn.Exec(ctx, "UPDATE orders SET buyer_id = $1 WHERE order_id = $2", buyer, share.Common[0]); err != nil {
				t.Log(err) // the audit allows either outcome
				return
			}
		}
	})
	stop = func() {
		stopped.Store(true)
		changing.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// Nine clients are enough to have common orders, and an audit by digests.
func TestWorkloadOneStepAtATime(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	succeeds(t, "workload", "load", "--dsn", node.DSN, "--rows", "4000")
	var last *exec.Cmd
	addresses := make([]string, 9)
	for i := range addresses {
		last, addresses[i] = startClient(t, node.DSN)
	}
	step := func(name string) []string {
		return []string{
			"workload", "step", name, "--dsn", node.DSN, "--clients", strings.Join(addresses, ","), "--json", "--connections", "9",
			"--rate", "200", "--warm-up", "100ms", "--before", "300ms", "--after", "300ms", "--length", "300ms",
		}
	}
	for _, c := range []struct {
		name   string
		audits int
	}{{"tallow", 0}, {"duplicate", 3}, {"audit", 3}} {
		text := succeeds(t, step(c.name)...)
		if r := decode[report.Run](t, text); len(r.Audited) != c.audits || len(r.LeftOut) > 0 {
			t.Errorf("%s: %s", c.name, text)
		}
	}

	stop := keepChangingACommonOrder(t, node.DSN, len(addresses))
	succeeds(t, step("audit")...)
	stop()

	_ = last.Process.Kill()
	_ = last.Wait()
	text := succeeds(t, step("traffic")...)
	if r := decode[report.Run](t, text); len(r.LeftOut) != 1 || r.Phase(report.Steady).Rate == 0 {
		t.Errorf("without a client: %s", text)
	}
	fails(t, "in 8 of 9 shares, the table holds every acknowledged write", step("audit")...)

	// One that starts afresh reads its share. The others still remember theirs.
	_, addresses[8] = startClient(t, node.DSN)
	succeeds(t, step("audit")...)
	node.Connect().Do("UPDATE orders SET total_cents = total_cents + 1 WHERE order_id = 2")
	fails(t, "wrong answer in ", step("audit")...)
}
