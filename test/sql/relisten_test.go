package sql

import (
	"context"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestABlockThatListensAgainLosesNoNotification(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	conn, sender := node.Connect(), node.Connect()
	next := func(conn *testcluster.Conn) string {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		n, err := conn.WaitForNotification(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return n.Payload
	}
	conn.Do("LISTEN kept; LISTEN dropped")
	conn.Do("BEGIN")
	sender.Do("LISTEN kept; NOTIFY dropped, 'unwanted'; NOTIFY kept, 'during'")
	next(sender) // so it waits for conn too
	conn.Do("UNLISTEN *; LISTEN kept; COMMIT")
	sender.Do("NOTIFY kept, 'after'")
	if got := next(conn); got != "during" {
		t.Errorf("the first notification is %q", got)
	}
}
