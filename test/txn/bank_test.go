package txn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	accounts       = 40
	openingBalance = 1000
)

// A bank moves money between accounts on all shards, and logs each transfer in
// the same transaction. So the balances must add up in every snapshot, must
// equal what the log implies, and the log must agree with what clients were told.
type bank struct {
	t       *testing.T
	cluster *testcluster.Cluster
	faulty  bool // nodes may be unreachable
	stop    func()
	workers sync.WaitGroup

	lastID, transfers, audits atomic.Int64
	mu                        sync.Mutex
	committed, refused        []int64 // ids of transfers; those of unknown fate are in neither
}

func openBank(t *testing.T, cluster *testcluster.Cluster, faulty bool) *bank {
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table accounts (id int primary key, balance bigint not null)")
	conn.Do("create index on accounts (balance)")
	conn.Do("create table transfers (id bigint primary key, payer int, payee int, amount int)")
	for id := range accounts {
		conn.Do("insert into accounts values ($1, $2)", id, openingBalance)
	}
	ctx, cancel := context.WithCancel(context.Background())
	b := &bank{t: t, cluster: cluster, faulty: faulty}
	b.stop = func() { cancel(); b.workers.Wait() }
	t.Cleanup(b.stop)
	for i, node := range cluster.Nodes {
		for j := range 2 {
			level := pgx.TxIsoLevel(levels[(i+j)%len(levels)])
			b.workers.Go(func() {
				b.repeat(ctx, node, func(ctx context.Context, conn *pgx.Conn) error { return b.transfer(ctx, conn, level) })
			})
		}
		b.workers.Go(func() { b.repeat(ctx, node, b.audit) })
	}
	return b
}

// repeat runs work on a node until stopped, connecting again as needed.
func (b *bank) repeat(stopped context.Context, node *testcluster.Node, work func(context.Context, *pgx.Conn) error) {
	for stopped.Err() == nil {
		conn, err := node.Dial(stopped)
		for err == nil && stopped.Err() == nil {
			ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
			err = work(ctx, conn)
			if isConflict(err) {
				err = nil
			}
			cancel()
		}
		if conn != nil {
			_ = conn.Close(context.Background())
		}
		if err != nil && stopped.Err() == nil && !(b.faulty && isOutage(err)) {
			b.t.Errorf("node %d: %v", node.ID, err)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func isConflict(err error) bool {
	code := testcluster.Code(err)
	return code == pgerr.SerializationFailure || code == pgerr.DeadlockDetected
}

func isOutage(err error) bool {
	code := testcluster.Code(err)
	return code == "" && !errors.Is(err, context.DeadlineExceeded) || code == pgerr.CannotConnectNow || code == pgerr.CompletionUnknown
}

func (b *bank) transfer(ctx context.Context, conn *pgx.Conn, level pgx.TxIsoLevel) error {
	id, payer, payee, amount := b.lastID.Add(1), rand.IntN(accounts), rand.IntN(accounts), 1+rand.IntN(50)
	changes := [][2]int{{payer, -amount}, {payee, amount}}
	if payee < payer { // deadlocks are slow, and have a test of their own
		slices.Reverse(changes)
	}
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error {
		for _, change := range changes {
			if _, err := tx.Exec(ctx, "update accounts set balance = balance + $2 where id = $1", change[0], change[1]); err != nil {
				return err
			}
		}
		_, err := tx.Exec(ctx, "insert into transfers values ($1, $2, $3, $4)", id, payer, payee, amount)
		return err
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	if code := testcluster.Code(err); err == nil {
		b.committed = append(b.committed, id)
		b.transfers.Add(1)
	} else if code != "" && code != pgerr.CompletionUnknown {
		b.refused = append(b.refused, id)
	}
	return err
}

// audit adds up one snapshot: from the table, from the index, or by key.
func (b *bank) audit(ctx context.Context, conn *pgx.Conn) error {
	ids := make([]int32, accounts)
	for i := range ids {
		ids[i] = int32(i)
	}
	query, args := "select count(*), sum(balance)::bigint from accounts", []any{}
	switch b.audits.Load() % 3 {
	case 1:
		query += " where balance > -1000000000"
	case 2:
		query, args = query+" where id = any($1)", []any{ids}
	}
	var count, total int64
	if _, err := conn.Exec(ctx, "set enable_seqscan = off"); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, query, args...).Scan(&count, &total); err != nil {
		return err
	}
	b.audits.Add(1)
	if count != accounts || total != accounts*openingBalance {
		b.t.Errorf("%s: %d accounts hold %d", query, count, total)
	}
	time.Sleep(2 * time.Millisecond)
	return nil
}

// awaitProgress waits until this many more transfers and audits are done.
func (b *bank) awaitProgress(n int64) {
	b.t.Helper()
	transfers, audits := b.transfers.Load()+n, b.audits.Load()+n
	testcluster.Eventually(b.t, "transfers go on", func() error {
		if !b.t.Failed() && (b.transfers.Load() < transfers || b.audits.Load() < audits) {
			return fmt.Errorf("%d transfers and %d audits to go", transfers-b.transfers.Load(), audits-b.audits.Load())
		}
		return nil
	})
}

// close stops the clients, and checks the books through every node.
func (b *bank) close() {
	b.stop()
	for _, node := range b.cluster.Nodes {
		conn := node.Connect()
		conn.Do("begin isolation level repeatable read")
		logged, implied := map[int64]bool{}, slices.Repeat([]int64{openingBalance}, accounts)
		for _, row := range conn.Rows("select * from transfers") {
			var id, payer, payee, amount int64
			if _, err := fmt.Sscanf(row, "%d|%d|%d|%d", &id, &payer, &payee, &amount); err != nil {
				b.t.Fatal(err)
			}
			logged[id] = true
			implied[payer] -= amount
			implied[payee] += amount
		}
		if balances := conn.Rows("select balance from accounts order by id"); fmt.Sprint(balances) != fmt.Sprint(implied) {
			b.t.Errorf("node %d: a transfer is half applied: the balances are\n%v, but the log implies\n%v", node.ID, balances, implied)
		}
		if i := slices.IndexFunc(b.committed, func(id int64) bool { return !logged[id] }); i >= 0 {
			b.t.Errorf("node %d: transfer %d was acknowledged, and is lost", node.ID, b.committed[i])
		}
		if i := slices.IndexFunc(b.refused, func(id int64) bool { return logged[id] }); i >= 0 {
			b.t.Errorf("node %d: transfer %d was refused, and is there", node.ID, b.refused[i])
		}
		conn.Do("commit")
	}
}

func TestTransfersKeepTheirTotalInEverySnapshot(t *testing.T) {
	t.Parallel()
	b := openBank(t, testcluster.Start(t, testcluster.Options{Shards: 8}), false)
	b.awaitProgress(600)
	b.close()
}

func TestKillingAllNodesUnderLoadLosesNothingAndHalvesNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	b := openBank(t, cluster, true)
	for range 2 {
		b.awaitProgress(150)
		for _, node := range cluster.Nodes {
			node.Pause() // so that none outlives another by much
		}
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		for _, node := range cluster.Nodes {
			node.Start()
		}
		for _, node := range cluster.Nodes {
			node.AwaitServing()
		}
	}
	b.awaitProgress(150)
	b.close()
}

// Each node dies in turn, so leaders of shards, the timekeeper and etcd's
// leader all do. A node must have caught up by the time the next one dies, or
// there is no majority. One of them comes back with nothing.
func TestServiceResumesWhicheverNodeIsKilled(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	b := openBank(t, cluster, true)
	for i, node := range cluster.Nodes {
		b.awaitProgress(100)
		node.Kill()
		b.awaitProgress(100)
		if i == 1 {
			node.WipeDisk()
		}
		node.Start()
		node.AwaitReady()
		awaitFullReplication(t, node)
	}
	b.awaitProgress(100)
	b.close()
}

// A paused node wakes in the middle of its commits, believing that it still
// leads its shards and holds its locks.
func TestAPausedNodeCostsOnlyTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	b := openBank(t, cluster, true)
	for i, point := range []string{"table.commit", "txn.between-prepares", "txn.after-prepare"} {
		node := cluster.Nodes[i]
		b.awaitProgress(100)
		node.Point(point).PauseNode()
		node.AwaitPaused()
		b.awaitProgress(100)
		node.Resume()
		node.AwaitReady()
	}
	b.awaitProgress(100)
	b.close()
}

// awaitFullReplication waits until a node that has returned leads a shard again.
func awaitFullReplication(t *testing.T, node *testcluster.Node) {
	conn := node.Connect()
	testcluster.Eventually(t, "the node catches up", func() error {
		if conn.Int("select count(*) from ledgerline.shards where leader = $1", node.ID) == 0 {
			return errors.New("it leads no shard")
		}
		return nil
	})
}
