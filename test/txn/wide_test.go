package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Each insert has a few rows for each of more shards than a gateway calls at once.
const (
	manyShards = 150
	wideRows   = 2000
)

func insertWide(conn *testcluster.Conn, batch int) <-chan error {
	return conn.Go(fmt.Sprintf("insert into wide select n, %d from generate_series(%d, %d) as n", batch, batch*wideRows, (batch+1)*wideRows-1))
}

func TestWideCommits(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: manyShards})
	reader, gateway := cluster.Nodes[0].Connect(), cluster.Nodes[2]
	reader.Do("create table wide (id int primary key, batch int)")
	expect := func(batch int, wants ...int64) {
		t.Helper()
		const query = "select count(*) from wide where batch = $1"
		for began := time.Now(); testcluster.Code(reader.Try(query, batch)) == pgerr.CannotConnectNow && time.Since(began) < testcluster.WaitTimeout; {
			t.Log("a third of the shards have just lost their leader")
		}
		if got := reader.Int(query, batch); !slices.Contains(wants, got) {
			t.Errorf("batch %d has %d rows, want one of %v", batch, got, wants)
		}
	}

	// More parts than a gateway may have under way: some wait, and none fails.
	const batches = 15
	sending := gateway.Point("table.commit")
	sending.Hold()
	var inserts []<-chan error
	for batch := range batches {
		inserts = append(inserts, insertWide(gateway.Connect(), batch))
	}
	gateway.Point("table.wide-commit-waits").AwaitHits(1)
	sending.Release()
	for batch, insert := range inserts {
		if err := <-insert; err != nil {
			t.Fatal(err)
		}
		expect(batch, wideRows)
	}

	// The gateway dies with a few parts sent. The shards abort them.
	gateway.Point("txn.between-prepares").KillNode()
	<-insertWide(gateway.Connect(), batches)
	gateway.AwaitExit()
	gateway.Start()
	gateway.AwaitReady()
	expect(batches, 0)

	// It dies before it has told anybody the outcome. The shards recover the outcome.
	gateway.Point("txn.after-prepare").KillNode()
	<-insertWide(gateway.Connect(), batches+1)
	gateway.AwaitExit()
	expect(batches+1, 0, wideRows)
}
