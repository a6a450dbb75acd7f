package change

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/testcluster"
)

// createLarge returns a CREATE TABLE whose definition takes about 470 KB in etcd.
func createLarge(table string) string {
	return fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, a int, s text DEFAULT '%s')", table, strings.Repeat("x", 350_000))
}

// The error of a failed cast quotes the value, and JSON takes six bytes for each '<'.
// A job whose record held all of that could be neither failed nor cancelled.
func TestAJobOutlivesALongError(t *testing.T) {
	f := start(t, testcluster.Options{})
	const insertLong = "INSERT INTO t (id, s) VALUES (1, repeat('<', 1500000))"
	const create = "CREATE INDEX as_int ON t ((s::int))"
	f.admin.Do(createLarge("t"))

	// The value is written during the build, which must not refuse it.
	held := f.holdAnywhere("change.settled")
	id := f.detach(f.bystander, create)
	held.AwaitHeld()
	f.admin.Do(insertLong)
	held.Release()
	f.awaitEnd(id, "failed")

	// The value is there before the build.
	f.admin.Fails(pgerr.InvalidTextRepresentation, create)
	if longest := f.admin.Int("SELECT max(length(error)) FROM ledgerline.jobs"); longest > 10_000 {
		t.Errorf("a job kept an error of %d characters", longest)
	}
	f.wantNoTrace("as_int")
	f.admin.Do("DROP TABLE t")
}

// Each version rewrites its table's definition, so this leaves over 400 MB of history on
// each member. The tables of one version also exceed one request to etcd.
func TestHistoryIsCompactedBySize(t *testing.T) {
	f := start(t, testcluster.Options{})
	const tables, rounds, maxFileBytes = 6, 20, 200 << 20
	var churns []<-chan error
	for i := range tables {
		f.admin.Do(createLarge(fmt.Sprint("t", i)))
	}
	for i := range tables {
		done, c := make(chan error, 1), f.bystander.Connect()
		churns = append(churns, done)
		go func() {
			var err error
			for round := 0; round < 2*rounds && err == nil; round++ {
				err = c.Try(fmt.Sprintf([]string{"CREATE INDEX i%d ON t%[1]d (a)", "DROP INDEX i%d"}[round%2], i))
			}
			done <- err
		}()
	}
	for _, done := range churns {
		f.must(<-done)
	}
	for _, n := range f.Nodes {
		file, err := os.Stat(filepath.Join(n.Dir, control.EtcdDir, "member", "snap", "db"))
		f.must(err)
		if file.Size() > maxFileBytes {
			t.Errorf("etcd's database on node %d has %d MB", n.ID, file.Size()>>20)
		}
	}
}

func TestAFullQuotaRefusesOnlyWhatWouldAddToIt(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease, Faults: []string{"etcd.small-quota"}})
	// Twice the quota is stored before it applies, so that no compaction can help.
	const tables = 20
	for _, n := range f.Nodes {
		n.SetFault("etcd.small-quota", false)
	}
	for i := range tables {
		f.admin.Do(createLarge(fmt.Sprint("t", i)))
	}
	held := f.hold("change.settled")
	build := f.detach(f.bystander, "CREATE INDEX by_a ON t0 (a)")
	held.AwaitHeld()
	f.admin.Do("SELECT ledgerline.pause_job($1)", build)

	for _, n := range f.Nodes {
		n.Kill()
	}
	for _, n := range f.Nodes {
		n.Start()
	}
	for _, n := range f.Nodes {
		n.AwaitReady()
		f.eventually("a word in the log", func() bool { return strings.Contains(n.Log(), "has filled its quota") })
	}
	f.findRoles()
	f.awaitServing()
	jobs := f.admin.Int("SELECT count(*) FROM ledgerline.jobs")
	f.admin.Fails(pgerr.ProgramLimitExceeded, "CREATE TABLE more (id int)")
	f.admin.Fails(pgerr.ProgramLimitExceeded, createBuyer)
	f.want("jobs", f.admin.Int("SELECT count(*) FROM ledgerline.jobs"), jobs)

	f.admin.Do(insert, free, free)
	f.admin.Do("SELECT ledgerline.cancel_job($1)", build)
	f.awaitEnd(build, "cancelled")
	for i := range tables {
		f.admin.Do(fmt.Sprint("DROP TABLE t", i))
	}
	testcluster.Eventually(t, "free quota", func() error { return f.admin.Try("CREATE TABLE more (id int)") })
}

// Clients that all find the last place free must not all get it.
func TestTheQueueOfJobsIsBounded(t *testing.T) {
	f := start(t, testcluster.Options{})
	const limit, clients, each = 256, 20, 15
	f.admin.Do("CREATE TABLE doomed (id int)")
	held := f.holdAnywhere("change.queued")
	var conns []*testcluster.Conn
	for i := range clients {
		conns = append(conns, f.Nodes[i%len(f.Nodes)].Connect())
		conns[i].Do("SET ledgerline.detach = on")
	}
	for round := range each {
		var answers []<-chan error
		for i, c := range conns {
			answers = append(answers, c.Go(fmt.Sprintf("CREATE INDEX i%d_%d ON orders (buyer)", round, i)))
		}
		for _, answer := range answers {
			if err := <-answer; testcluster.Code(err) != pgerr.ProgramLimitExceeded {
				f.must(err)
			}
		}
	}
	const running = "SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL"
	f.want("active jobs", f.admin.Int(running), int64(limit))

	dropped := f.bystander.Connect().Go("DROP TABLE doomed")
	f.eventually("the drop to be recorded", func() bool { return f.admin.Int(running) == limit+1 })
	f.admin.Do("SELECT ledgerline.cancel_job(id) FROM ledgerline.jobs WHERE index_name LIKE 'i%'")
	held.Release()
	f.must(<-dropped)
}

func TestAUserCannotFillTheQueueOfJobs(t *testing.T) {
	f := start(t, testcluster.Options{})
	const clients = 260
	tables := "CREATE USER app"
	for i := range clients { // those of one table would wait for its lock, and not in the queue
		tables += fmt.Sprintf("; CREATE TABLE own%d (id int); GRANT TRUNCATE ON own%[1]d TO app", i)
	}
	f.admin.Do(tables)
	held := f.holdAnywhere("change.queued")
	var answers []<-chan error
	for i := range clients {
		dsn, err := url.Parse(f.Nodes[i%len(f.Nodes)].DSN)
		f.must(err)
		dsn.User = url.User("app")
		answers = append(answers, testcluster.Connect(t, dsn.String()).Go(fmt.Sprint("TRUNCATE own", i)))
	}
	const running = "SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL"
	refused := 0
	f.eventually("each TRUNCATE to be recorded or refused", func() bool {
		for _, answer := range answers {
			select {
			case <-answer:
				refused++
			default:
			}
		}
		return f.admin.Int(running) == int64(clients-refused)
	})
	f.detach(f.bystander, "CREATE INDEX ON orders (buyer)") // a superuser still finds room
	f.admin.Do("SELECT ledgerline.cancel_job(id) FROM ledgerline.jobs WHERE finished_at IS NULL")
	held.Release()
}

func TestOnlyRecentListsOfDuplicatesAreKept(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 1})
	const builds = 150
	f.admin.Do("CREATE TABLE twins (id int PRIMARY KEY, a int)")
	f.admin.Do("INSERT INTO twins VALUES (1, 7), (2, 7)")
	first := f.detach(f.bystander, "CREATE UNIQUE INDEX ON twins (a)")
	f.awaitEnd(first, "failed")
	const list = "SELECT count(*) FROM ledgerline.duplicates($1)"
	f.want("duplicates", f.admin.Int(list, first), int64(2))
	for range builds {
		f.admin.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX ON twins (a)")
	}
	f.eventually("the first list to go", func() bool {
		return testcluster.Code(f.admin.Try(list, first)) == pgerr.NotInPrerequisiteState
	})
	f.want("duplicates", f.admin.Int(list, first+builds), int64(2))
}
