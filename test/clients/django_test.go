//go:build clients

package clients

import (
	"bufio"
	"bytes"
	"io"
	"testing"
)

const shop = "testdata/django/shop.py"

// TestDjango runs the migrations of some applications as they come from PyPI, and places an order
// through django-oscar's models. Then it adds and removes an index while orders are being placed.
func TestDjango(t *testing.T) {
	t.Parallel()
	cluster, ours := startLedgerline(t, 3)
	postgres := startPostgres(t)
	for _, step := range []string{"migrate", "describe", "order"} {
		wantSame(t, step, ours.python(shop, step), postgres.python(shop, step))
	}
	moveTheShop(t, ours, postgres)

	trade := server{t: t, dsn: cluster.DSNs()[1]}.command(installed("python/bin/python"), shop, "trade")
	var failure bytes.Buffer
	trade.Stderr = &failure
	input, err := trade.StdinPipe()
	must(t, err)
	output, err := trade.StdoutPipe()
	must(t, err)
	must(t, trade.Start())
	placed := bufio.NewScanner(output)
	awaitOrders := func() {
		for range 10 {
			if !placed.Scan() {
				input.Close()
				t.Fatalf("the orders have stopped: %v\n%s", trade.Wait(), tail(failure.String()))
			}
		}
	}
	awaitOrders()
	ours.withoutLocking("order_order", func() { ours.python(shop, "index") })
	awaitOrders()
	conn := ours.connect()
	if got := conn.Text("SELECT (rows > 10 AND missing + extra = 0)::text FROM ledgerline.check_index('order_by_guest')"); got != "true" {
		t.Errorf("the index is wrong: %q", conn.Rows("SELECT * FROM ledgerline.check_index('order_by_guest')"))
	}
	ours.withoutLocking("order_order", func() { ours.python(shop, "index", "zero") })
	if conn.Int("SELECT count(*) FROM pg_indexes WHERE indexname = 'order_by_guest'") != 0 {
		t.Error("the index has not been removed")
	}
	must(t, input.Close())
	_, _ = io.Copy(io.Discard, output)
	if err := trade.Wait(); err != nil {
		t.Fatalf("placing orders: %v\n%s", err, tail(failure.String()))
	}
}
