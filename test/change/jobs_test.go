package change

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// The points that a build passes while it can still be undone, and those of a drop.
var (
	buildPoints = []string{"queued", "up.absent", "logging", "pinned", "built", "up.delete-only", "up.write-only", "fenced", "caught-up", "up.backfilled", "publishing"}
	dropPoints  = []string{"down.write-only", "down.delete-only", "down.absent"}
)

// killOwnerAt begins a job through the owner, and kills it at a point, so that
// the job loses its client too. It returns once the node is back.
// The workers may reach the point in the owner's place, and stay there until it is dead.
func (f *fixture) killOwnerAt(point, statement, wantStatus string, workers ...*testcluster.Node) {
	f.Helper()
	f.Logf("killing node %d at %s", f.owner.ID, point)
	held := testcluster.Points{f.owner.Point("change." + point)}
	for _, n := range workers {
		held = append(held, n.Point("change."+point))
	}
	held.Hold()
	f.owner.Connect().Go(statement)
	held.AwaitHeld()
	id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
	f.owner.Kill()
	held[1:].Release()
	f.awaitEnd(id, wantStatus)
	f.owner.Restart()
	f.awaitServing()
	f.findRoles()
}

func TestOwnerKilledInEveryState(t *testing.T) {
	t.Parallel()
	for name, points := range map[string][]string{"early": buildPoints[:6], "late": append(buildPoints[6:], "up.readable")} {
		t.Run("build/"+name, func(t *testing.T) {
			f := start(t, testcluster.Options{Flags: withShortLease})
			load := f.tolerantTraffic(f.Nodes...)
			for _, point := range points {
				f.killOwnerAt(point, createCode, "done")
				traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
				f.wantNoLeak()
				f.admin.Do("DROP INDEX by_code")
			}
			load.Stop(f.admin)
		})
	}
	t.Run("drop, rollback and truncate", func(t *testing.T) {
		f := start(t, testcluster.Options{Flags: withShortLease})
		load := f.tolerantTraffic(f.Nodes...)
		for _, point := range dropPoints {
			f.admin.Do(createBuyer)
			f.killOwnerAt(point, "DROP INDEX by_buyer", "done")
			f.wantNoTrace("by_buyer")
		}
		f.killOwnerAt("down.backfilled", "CREATE UNIQUE INDEX by_buyer ON orders (buyer)", "failed")
		f.wantNoTrace("by_buyer")
		f.wantNoLeak()
		load.Stop(f.admin)
		f.killOwnerAt("table", "TRUNCATE orders", "done")
		f.want("rows", f.admin.Int("SELECT count(*) FROM orders"), int64(0))
	})
}

// An owner wakes in the middle of a job that its successor has finished, and
// whose name has been used again. It must change nothing.
func TestDeposedOwner(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	load := f.tolerantTraffic(f.Nodes...)
	for _, point := range []string{"logging", "pinned", "fenced", "publishing"} {
		p := f.hold("change." + point)
		id := f.detach(f.bystander, createCode)
		p.AwaitHeld()
		f.owner.Pause()
		f.awaitEnd(id, "done")
		f.owner.Resume()
		f.awaitServing()
		f.admin.Do("DROP INDEX by_code")
		f.admin.Do(createCode)
		p.Release()
		f.findRoles()
		f.awaitEnd(id, "done")
		f.wantNoLeak()
		traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
		f.admin.Do("DROP INDEX by_code")
	}
	load.Stop(f.admin)
}

func TestOwnerWithoutALeaseResigns(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	f.owner.SetFault("lease.never-adopt", true)
	f.admin.Do(createBuyer)
	f.eventually("another owner", func() bool {
		return f.bystander.Metric("ledgerline_change_owner")+f.victim.Metric("ledgerline_change_owner") == 1
	})
	f.admin.Do("DROP INDEX by_buyer")
}

// The catalog grows to hundreds of wide tables, and a node then loads it from
// nothing. No statement elsewhere may fail meanwhile.
func TestLargeCatalog(t *testing.T) {
	const creators, tablesEach, columns = 10, 40, 100
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	definition := "id int PRIMARY KEY"
	for i := range columns {
		definition += fmt.Sprintf(", column_%d text DEFAULT 'none'", i)
	}
	var connections []*testcluster.Conn
	for range creators {
		connections = append(connections, f.bystander.Connect())
	}
	for round := range tablesEach {
		var created []<-chan error
		for i, c := range connections {
			created = append(created, c.Go(fmt.Sprintf("CREATE TABLE wide_%d_%d (%s)", round, i, definition)))
		}
		for _, result := range created {
			f.must(<-result)
		}
	}
	newcomer := f.Add(f.bystander)
	newcomer.Restart()
	c := newcomer.Connect()
	c.Do(createBuyer)
	f.want("tables", c.Int("SELECT count(*) FROM pg_tables WHERE tablename LIKE 'wide%'"), int64(creators*tablesEach))
	traffic.CheckIndex(t, c, "by_buyer", traffic.ByBuyer)
	load.Stop(f.admin)
}

// A job is cancelled again at each step of the rollback that a duplicate began.
func TestCancelledDuringARollback(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	for _, point := range []string{"down.backfilled", "down.delete-only", "down.absent"} {
		p := f.holdAnywhere("change." + point)
		id := f.detach(f.victim, "CREATE UNIQUE INDEX by_buyer ON orders (buyer)")
		p.AwaitHeld()
		if err := f.admin.Try("SELECT ledgerline.cancel_job($1)", id); err != nil {
			f.want("at "+point, testcluster.Code(err), pgerr.NotInPrerequisiteState)
		}
		p.Release()
		f.awaitEnd(id, "failed")
		f.wantNoTrace("by_buyer")
	}
	f.wantNoLeak()
	f.admin.Do(createBuyer)
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
	load.Stop(f.admin)
}

func TestCancelledInEveryState(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	const cancel = "SELECT ledgerline.cancel_job($1)"
	for i, point := range buildPoints {
		t.Log("cancelling at", point)
		p := f.holdAnywhere("change." + point)
		id := f.detach(f.victim, createCode)
		p.AwaitHeld()
		load.AwaitWrites(10)
		if point == "built" {
			f.eventually("the pins to show", func() bool { return f.total("ledgerline_shard_pins") > 0 })
		}
		f.admin.Do(cancel, id)
		f.admin.Do(cancel, id)
		p.Release()
		f.admin.Fails(pgerr.QueryCanceled, "SELECT ledgerline.wait_job($1)", id)
		f.awaitEnd(id, "cancelled")
		f.admin.Do(cancel, id)
		f.wantNoTrace("by_code")
		f.eventually("its keys to go", func() bool { return f.removals() == i })
	}
	for _, point := range dropPoints {
		for _, step := range [][2]string{{"up.readable", createCode}, {point, "DROP INDEX by_code"}} {
			p := f.holdAnywhere("change." + step[0])
			id := f.detach(f.victim, step[1])
			p.AwaitHeld()
			f.admin.Fails(pgerr.NotInPrerequisiteState, cancel, id)
			p.Release()
			f.awaitEnd(id, "done")
		}
	}
	f.admin.Fails(pgerr.UndefinedObject, cancel, 1000)
	f.wantNoLeak()
	load.Stop(f.admin)
}

// Two jobs ask for one name before either has it. Cancelling or failing the
// loser must not touch the winner's index.
func TestLoserOfANameLeavesTheWinnerAlone(t *testing.T) {
	f := start(t, testcluster.Options{})
	queued := f.owner.Point("change.queued")
	queued.HoldNext()
	cancelled := f.detach(f.victim, createBuyer)
	queued.AwaitHeld()
	queued.HoldNext()
	failed := f.detach(f.victim, createBuyer)
	f.eventually("both to be held", func() bool { return queued.Held() == 2 })
	f.admin.Do(createBuyer)
	f.admin.Do("SELECT ledgerline.cancel_job($1)", cancelled)
	queued.Release()
	f.awaitEnd(cancelled, "cancelled")
	f.admin.Fails(pgerr.DuplicateTable, "SELECT ledgerline.wait_job($1)", failed)
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
}

// 57014 promises a rollback, so it must not be given before etcd has the cancellation.
func TestACancelRequestOutlastsALossOfEtcd(t *testing.T) {
	f := start(t, testcluster.Options{})
	built, client := f.hold("change.built"), f.victim.Connect()
	answer := client.Go(createBuyer)
	built.AwaitHeld()
	id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
	f.victim.SetFault("cut-etcd", true)
	f.must(client.PgConn().CancelRequest(t.Context()))
	f.eventually("the lease to run out, which outlasts a call to etcd", func() bool { return !f.victim.Ready() })
	select {
	case err := <-answer:
		t.Fatalf("the job goes on, and its client was told: %v", err)
	default:
	}
	f.victim.SetFault("cut-etcd", false)
	f.eventually("the cancellation", func() bool { return f.job(id, "error") != "" })
	built.Release()
	if err := <-answer; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Fatalf("got %v", err)
	}
	f.awaitEnd(id, "cancelled")
}

func TestCancelRequestRollsBackButLostConnectionDoesNot(t *testing.T) {
	f := start(t, testcluster.Options{})
	pinned, client := f.hold("change.pinned"), f.victim.Connect()
	built := client.Go(createBuyer)
	pinned.AwaitHeld()
	id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
	f.must(client.PgConn().CancelRequest(t.Context()))
	f.eventually("the cancellation", func() bool { return f.job(id, "error") != "" })
	pinned.Release()
	f.want("the statement's error", testcluster.Code(<-built), pgerr.QueryCanceled)
	f.wantNoTrace("by_buyer")

	pinned.Hold()
	// By hand, since pgx sends a cancel request when it loses a connection.
	client.PgConn().Frontend().Send(&pgproto3.Query{String: createBuyer})
	f.must(client.PgConn().Frontend().Flush())
	pinned.AwaitHeld()
	f.must(client.PgConn().Conn().Close())
	time.Sleep(time.Second) // for the node to notice
	pinned.Release()
	f.awaitEnd(id+1, "done")
}

// A paused job stays where it is, and is in nobody's way.
func TestPauseAndResume(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	for point, state := range map[string]string{"pinned": "absent", "up.delete-only": "delete-only", "fenced": "write-only", "publishing": "backfilled"} {
		p := f.hold("change." + point)
		id := f.detach(f.victim, createCode)
		p.AwaitHeld()
		f.admin.Do("SELECT ledgerline.pause_job($1)", id)
		f.admin.Do("SELECT ledgerline.set_pace($1, 'full')", id)
		f.admin.Fails(pgerr.InvalidParameterValue, "SELECT ledgerline.set_pace($1, 'fast')", id)
		p.Release()
		f.admin.Do(createBuyer)
		f.admin.Do("DROP INDEX by_buyer")
		f.want("the paused job", f.job(id, "status")+" in "+f.job(id, "index_state"), "paused in "+state)
		f.want("builds in progress", f.admin.Int("SELECT count(*) FROM pg_stat_progress_create_index"), int64(1))
		f.want("in pg_indexes", f.admin.Int("SELECT count(*) FROM pg_indexes WHERE indexname = 'by_code'"), int64(0))

		f.admin.Do("SELECT ledgerline.resume_job($1)", id)
		f.awaitEnd(id, "done")
		f.want("rows done", f.job(id, "rows_done"), f.job(id, "rows_total"))
		traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
		f.admin.Do("DROP INDEX by_code")
	}
	load.Stop(f.admin)
}

// Jobs that are ready together share a version.
func TestManyJobsAtOnce(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	const jobs, versionsPerBuild = 12, 4
	before, queued := version(f.owner), f.hold("change.queued")
	var results []<-chan error
	for i := range jobs {
		results = append(results, f.Nodes[i%3].Connect().Go(fmt.Sprintf("CREATE %s INDEX by_code_%02d ON orders (code)", strings.Repeat("UNIQUE", i%2), i)))
	}
	f.eventually("all to be queued", func() bool { return queued.Held() == jobs })
	queued.Release()
	for _, result := range results {
		f.must(<-result)
	}
	if used := version(f.owner) - before; used >= jobs*versionsPerBuild {
		t.Errorf("%d jobs took %d versions", jobs, used)
	}
	for i := range jobs {
		f.want("missing and extra", f.admin.Text("SELECT missing, extra FROM ledgerline.check_index($1)", fmt.Sprintf("by_code_%02d", i)), "0|0")
	}
	load.Stop(f.admin)
}
