package application

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var (
	faultCount = flag.Int("faults", 3, "how many faults to inject")
	seed       = flag.Uint64("seed", 1, "decides the faults and the migrations, but not the timing")
	lease      = flag.String("lease", "10s", "the lease period; a fault lasts up to 4.2s")
	secure     = flag.Bool("secure", false, "run the cluster with TLS")
)

const (
	thinkTime          = 20 * time.Millisecond // between a client's requests, so that the test is light
	migrationsPerFault = 6
	maxViolations      = 20
)

// These errors say that nothing was written, and may come at any time.
var retryable = []pgerr.Code{"40001", "40P01", "57P03", "72000"}

// An application is the clients, and the record of what they were told.
type application struct {
	t       *testing.T
	cluster *testcluster.Cluster
	stopped context.Context
	clients sync.WaitGroup

	lastToken, violations, migrations atomic.Int64
	transfers, children               outcomes
	tallies                           [tallyRows]values
	turns, tickets                    values
	lastParent, lastEvent             atomic.Int64

	mu      sync.Mutex
	answers map[string]map[pgerr.Code]int // for each kind of request; the code of a success is "ok"
}

// A request is something that a client does over and over.
type request func(context.Context, *pgx.Conn) error

func (a *application) violation(format string, args ...any) {
	if a.violations.Add(1) <= maxViolations {
		a.t.Errorf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
	}
}

// start runs a client that changes to another node after a failure, and now and then without one.
func (a *application) start(name string, do request, expected ...pgerr.Code) {
	a.clients.Go(func() {
		for a.stopped.Err() == nil {
			node := pick(a.cluster.Nodes...)
			dialing, cancel := context.WithTimeout(a.stopped, time.Second)
			conn, err := node.Dial(dialing)
			cancel()
			if err != nil {
				time.Sleep(thinkTime)
				continue
			}
			for usable := true; usable && a.stopped.Err() == nil; time.Sleep(thinkTime) {
				ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
				err := do(ctx, conn)
				cancel()
				a.record(name, err, expected)
				usable = !unknown(err) && testcluster.Code(err) != pgerr.CannotConnectNow && conn.PgConn().TxStatus() == 'I' && rand.IntN(50) > 0
			}
			_ = conn.PgConn().Conn().Close()
		}
	})
}

func (a *application) record(name string, err error, expected []pgerr.Code) {
	code := testcluster.Code(err)
	switch {
	case err == nil:
		code = "ok"
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, errWrong), errors.Is(err, pgx.ErrNoRows),
		!unknown(err) && !slices.Contains(retryable, code) && !slices.Contains(expected, code):
		a.violation("%s: %v", name, err)
	case code == "":
		code = "disconnected"
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.answers[name] == nil {
		a.answers[name] = map[pgerr.Code]int{}
	}
	a.answers[name][code]++
}

var errWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

// unknown reports whether a request that failed may yet have been written.
func unknown(err error) bool {
	code := testcluster.Code(err)
	return err != nil && (code == "" || code == "40003" || code == "57P01")
}

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// outcomes records which writes must be there, and which must not.
type outcomes struct {
	mu                 sync.Mutex
	committed, refused []int64
}

func (o *outcomes) add(token int64, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil {
		o.committed = append(o.committed, token)
	} else if !unknown(err) {
		o.refused = append(o.refused, token)
	}
}

// values records the numbers that a counter has handed out. None may come twice.
type values struct {
	mu      sync.Mutex
	seen    map[int64]bool
	highest int64
	unknown int64        // how many requests may have taken a number without learning it
	floor   atomic.Int64 // a request that begins now must get more
}

func (v *values) add(value, floor int64, err error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case unknown(err):
		v.unknown++
	case err != nil:
	case v.seen[value]:
		return wrong("%d was handed out twice", value)
	case value <= floor:
		return wrong("%d was handed out after %d", value, floor)
	default:
		if v.seen == nil {
			v.seen = map[int64]bool{}
		}
		v.seen[value], v.highest = true, max(v.highest, value)
	}
	return err
}

// raise is add for a counter whose numbers rise in real time.
func (v *values) raise(value, floor int64, err error) error {
	if err = v.add(value, floor, err); err == nil {
		v.floor.Store(value) // a race may leave a lower floor, which is still true
	}
	return err
}

// awaitProgress waits for some migrations, and until each kind of request has succeeded again.
func (a *application) awaitProgress() {
	successes := func() map[string]int {
		a.mu.Lock()
		defer a.mu.Unlock()
		counts := map[string]int{}
		for name, codes := range a.answers {
			counts[name] = codes["ok"]
		}
		return counts
	}
	before, migrations := successes(), a.migrations.Load()+migrationsPerFault
	testcluster.Eventually(a.t, "progress", func() error {
		for name, count := range successes() {
			if count == before[name] && !a.t.Failed() {
				return fmt.Errorf("no %s has succeeded", name)
			}
		}
		if left := migrations - a.migrations.Load(); left > 0 && !a.t.Failed() {
			return fmt.Errorf("%d migrations to go", left)
		}
		return nil
	})
}

// inject harms a node for a while. The time only shapes the fault: no check depends on it.
func (a *application) inject(kind int, random *rand.Rand) {
	node := a.cluster.Nodes[random.IntN(len(a.cluster.Nodes))]
	length := time.Duration(200+random.IntN(4000)) * time.Millisecond
	cut := func(on bool) {
		node.SetFault("cut-etcd", on)
		for _, other := range a.cluster.Nodes {
			if other != node {
				node.SetFault(fmt.Sprint("cut-to/", other.ID), on)
				node.SetFault(fmt.Sprint("cut-from/", other.ID), on)
			}
		}
	}
	name := []string{"kill", "pause", "cut off", "kill", "pause", "cut off", "kill all"}[kind%7]
	a.t.Logf("%s %s: node %d for %v", time.Now().Format("15:04:05.000"), name, node.ID, length)
	switch name {
	case "kill":
		node.Kill()
		time.Sleep(length)
		node.Start()
	case "pause":
		node.Pause()
		time.Sleep(length)
		node.Resume()
	case "cut off":
		cut(true)
		time.Sleep(length)
		cut(false)
	case "kill all":
		for _, node := range a.cluster.Nodes {
			node.Kill()
		}
		for _, node := range a.cluster.Nodes {
			node.Start()
		}
	}
	for _, node := range a.cluster.Nodes {
		node.AwaitReady()
	}
}

func TestAnApplicationStaysRightThroughMigrationsSplitsAndFaults(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Secure: *secure, Flags: []string{"--lease", *lease}, Faults: []string{"disk.volatile"}})
	conn := cluster.Nodes[0].Connect()
	conn.Do(schema)
	stopped, cancel := context.WithCancel(context.Background())
	a := &application{t: t, cluster: cluster, stopped: stopped, answers: map[string]map[pgerr.Code]int{}}
	stop := func() { cancel(); a.clients.Wait() }
	t.Cleanup(stop)
	a.startClients()
	a.startMigrations()

	random := rand.New(rand.NewPCG(*seed, 0))
	for fault := 0; fault < *faultCount && !t.Failed(); fault++ {
		a.awaitProgress()
		if fault%3 == 0 {
			err := pick(cluster.Nodes...).Connect().Try("select ledgerline.split_shards($1)", 5+fault/3*2)
			t.Logf("a split begins: %v", err)
		}
		a.inject(fault, random)
	}
	a.awaitProgress()
	stop()
	for _, name := range slices.Sorted(maps.Keys(a.answers)) {
		t.Logf("%s: %s", name, strings.TrimPrefix(fmt.Sprint(a.answers[name]), "map"))
	}
	for _, node := range cluster.Nodes {
		a.checkRecord(node.Connect())
	}
}
