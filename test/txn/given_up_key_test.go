package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const takeKey = "insert into locks values (%d, 'payout %d')"

// startHolderAndRival returns a node without a replica, and a session on another.
func startHolderAndRival(t *testing.T, setUp string) (gateway *testcluster.Node, rival *testcluster.Conn) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--lease", "1m"}})
	conn := cluster.Nodes[0].Connect()
	conn.Do(setUp)
	gateway = cluster.Node(int(conn.Int("select id from ledgerline.nodes order by replicas limit 1")))
	return gateway, cluster.Nodes[gateway.ID%4].Connect()
}

// commitDuringStall stops a node until a rival has committed some blocks. Their waits end only once the node's sessions have lost their locks.
func commitDuringStall(t *testing.T, gateway *testcluster.Node, rival *testcluster.Conn, blocks ...string) {
	gateway.Pause()
	for _, block := range blocks {
		testcluster.Eventually(t, "the rival to commit", func() error { return rival.Try("rollback; begin; " + block + "; commit") })
	}
	gateway.Resume()
	gateway.AwaitServing()
}

// overtake opens blocks, of which each takes the key and the name of its position. A rival then takes and gives up what rivalTakes says for each.
func overtake(t *testing.T, rivalTakes ...string) (holders []*testcluster.Conn) {
	gateway, rival := startHolderAndRival(t, "create table locks (id int primary key, name text unique); create table payouts (id int primary key)")
	var blocks []string
	for i, take := range rivalTakes {
		holders, blocks = append(holders, gateway.Connect()), append(blocks, take+"; delete from locks")
		holders[i].Do("begin; " + fmt.Sprintf(takeKey, i, i))
	}
	commitDuringStall(t, gateway, rival, blocks...)
	return holders
}

func TestABlockThatLostAKeyWhichItGaveUpDoesNotCommit(t *testing.T) {
	t.Parallel()
	cases := []struct{ rivalTakes, holder string }{
		{fmt.Sprintf(takeKey, 0, 100), "insert into payouts values (0); delete from locks"},
		{fmt.Sprintf(takeKey, 1, 101), "delete from locks"},
		{fmt.Sprintf(takeKey, 2, 102), "update locks set id = 202"},
		{fmt.Sprintf(takeKey, 103, 3), "insert into payouts values (3); delete from locks"},
		{fmt.Sprintf(takeKey, 104, 4), "update locks set name = null"},
	}
	var takes []string
	for _, c := range cases {
		takes = append(takes, c.rivalTakes)
	}
	for i, holder := range overtake(t, takes...) {
		if err := holder.Try(cases[i].holder + "; commit"); testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("after a rival's %q, %q and COMMIT ended with %v", cases[i].rivalTakes, cases[i].holder, err)
		}
	}
}

func TestABlockCommitsKeysThatItGaveUpOrPassedOn(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	conn.Do("create table locks (id int primary key, name text unique, unique (name, id)); insert into locks values (1, 'a'), (2, 'b')")
	conn.Do(`begin; insert into locks values (3, 'c'); delete from locks where id = 3; insert into locks values (4, 'c'), (5, 'e');
		update locks set name = 'x' where id = 1; update locks set name = 'a' where id = 2; update locks set name = 'y' where id = 2;
		update locks set id = 6 where id = 5; commit`)
	if got, want := conn.Text("select string_agg(id || name, ' ' order by id) from locks"), "1x 2y 4c 6e"; got != want {
		t.Errorf("the table has %q, want %q", got, want)
	}
}

func TestABlockCannotKeepAKeyThatARivalHadMeanwhile(t *testing.T) {
	t.Parallel()
	holders := overtake(t, fmt.Sprintf(takeKey, 0, 100), fmt.Sprintf(takeKey, 101, 1), fmt.Sprintf(takeKey, 102, 102))
	holders[0].Fails(pgerr.SerializationFailure, "commit")
	holders[1].Fails(pgerr.SerializationFailure, "commit")
	holders[2].Do("commit")
}
