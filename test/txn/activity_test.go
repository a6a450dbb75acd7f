package txn

import (
	"fmt"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAnyNodeShowsWhoHoldsALockAndCanEndIt(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	holder, waiter, operator := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	holder.Do("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (7, 0)")
	holding, waiting := holder.Int("SELECT pg_backend_pid()"), waiter.Int("SELECT pg_backend_pid()")
	if holding != int64(holder.PgConn().PID()) {
		t.Errorf("the session is %d, and was told %d", holding, holder.PgConn().PID())
	}
	const take = "UPDATE stock SET n = 1 WHERE id = 7"
	holder.Do("SET application_name = till")
	holder.Do("BEGIN")
	holder.Do(take)
	block := func(statement string) <-chan error {
		t.Helper()
		done := waiter.Go(statement)
		shows(t, operator, "SELECT node, application_name, state, wait_event_type, pg_blocking_pids(pid), xact_start IS NULL, query FROM pg_stat_activity WHERE pid <> pg_backend_pid()",
			"1|till|idle in transaction|Client|{}|f|"+take, fmt.Sprintf("2||active|Lock|{%d}|f|%s", holding, statement))
		shows(t, operator, "SELECT pid, granted, table_name, key FROM pg_locks WHERE locktype = 'tuple' ORDER BY pid", fmt.Sprint(holding, "|t|stock|(id)=(7)"), fmt.Sprint(waiting, "|f|stock|(id)=(7)"))
		return done
	}
	isCancelled := func(done <-chan error) {
		t.Helper()
		if err := <-done; testcluster.Code(err) != pgerr.QueryCanceled {
			t.Fatalf("the waiter got %v", err)
		}
	}

	done := block("SELECT * FROM stock FOR UPDATE")
	operator.Do("SELECT pg_cancel_backend($1)", waiting)
	isCancelled(done)

	// A load balancer may give a cancel request to any node.
	done = block("DELETE FROM stock")
	socket, err := net.Dial("tcp", c.Node(3).Address())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	request, _ := (&pgproto3.CancelRequest{ProcessID: uint32(waiting), SecretKey: waiter.PgConn().SecretKey()}).Encode(nil)
	socket.Write(request)
	isCancelled(done)

	done = block("UPDATE stock SET n = n + 10 WHERE id = 7") // which runs at the shard
	shows(t, operator, fmt.Sprintf("SELECT pg_terminate_backend(%d), pg_cancel_backend(199999), pg_cancel_backend(9900001), pg_cancel_backend(-1)", holding), "t|f|f|f")
	if err := <-done; err != nil || holder.Try("COMMIT") == nil {
		t.Errorf("the waiter got %v, or the holder is still there", err)
	}
	shows(t, operator, "SELECT n FROM stock", "10")
	shows(t, operator, "SELECT state, xact_start FROM pg_stat_activity WHERE pid <> pg_backend_pid()", "idle|NULL")
}
