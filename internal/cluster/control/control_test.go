package control_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/value/unichar"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestNodesKeepTheirIDsWhateverTheirDisk(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	founders := etcd.Found(3, control.Config{Shards: 7, Zone: "a"})
	ids := map[string]base.NodeID{}
	var mu sync.Mutex
	var joining sync.WaitGroup
	for _, address := range []string{"x:1", "y:1", "z:1"} {
		joining.Go(func() {
			p := etcd.Join(control.Config{Address: address})
			mu.Lock()
			defer mu.Unlock()
			ids[address] = p.Self()
		})
	}
	joining.Wait()
	if nodes := must(founders[0].Nodes(t.Context())); len(nodes) != 6 || nodes[5].ID != 6 {
		t.Fatalf("registered: %v", nodes)
	}
	for address, id := range ids {
		again := etcd.Join(control.Config{Address: address})
		if again.Self() != id || again.Cluster().Shards != 7 || must(founders[1].Address(t.Context(), id)) != address {
			t.Errorf("%s was node %d, and came back as %d of %+v", address, id, again.Self(), again.Cluster())
		}
	}
	if nodes := must(founders[2].AwaitFounders(t.Context(), time.Hour)); len(nodes) != 3 || nodes[2].Zone != "a" {
		t.Errorf("founders: %v", nodes)
	}
}

func TestLivenessFollowsTheNode(t *testing.T) {
	t.Parallel()
	planes := controltest.Start(t).Found(2, control.Config{})
	await := func(live bool) {
		for must(planes[0].Nodes(t.Context()))[1].Live != live {
			time.Sleep(10 * time.Millisecond)
		}
	}
	await(true)
	planes[1].Close()
	await(false)
}

// Nodes with different case tables would compute different entries of an index on lower(name).
func TestABinaryWithOtherUnicodeTablesIsRefused(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	founder := etcd.Join(control.Config{})
	record := string(must(founder.Get(t.Context(), "cluster")).Kvs[0].Value)
	must(founder.Put(t.Context(), "cluster", strings.Replace(record, unichar.Version, "99.0.0", 1)))
	p, err := control.Join(t.Context(), control.Config{Dir: t.TempDir(), Address: "b:1", Etcd: []string{etcd.Address}, Mux: http.NewServeMux()})
	if err == nil {
		p.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "founded with Unicode 99.0.0") {
		t.Errorf("joining ended in %v", err)
	}
}

// A cluster of version 1 has no version in etcd, and no Unicode version in its record.
func TestAClusterOfVersionOneIsRefusedAsTooOld(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	founder := etcd.Join(control.Config{})
	record := string(must(founder.Get(t.Context(), "cluster")).Kvs[0].Value)
	must(founder.Put(t.Context(), "cluster", strings.Replace(record, unichar.Version, "", 1)))
	must(founder.Delete(t.Context(), "cluster-version"))
	p, err := control.Join(t.Context(), control.Config{Dir: t.TempDir(), Address: "b:1", Etcd: []string{etcd.Address}, Mux: http.NewServeMux()})
	if err == nil {
		p.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "the cluster is too old") {
		t.Errorf("joining ended in %v", err)
	}
}

func TestWrongDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	ours, theirs, blank := controltest.Start(t), controltest.Start(t), controltest.Start(t)
	theirs.Join(control.Config{})
	founders := []string{"a:1", "b:1"}
	base := control.Config{Dir: t.TempDir(), Address: "a:1", Join: founders, Dial: unreachable, Etcd: []string{ours.Address}, Shards: 4, FoundUnasked: true, Mux: http.NewServeMux()}
	must(control.Join(t.Context(), base)).Close()
	withIdentity := func(text string) string {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, "identity.json"), []byte(text), 0o600)
		return dir
	}
	for want, change := range map[string]func(*control.Config){
		"belongs to node 1 at a:1":         func(c *control.Config) { c.Address = "b:1" },
		"belongs to another cluster":       func(c *control.Config) { c.Etcd = []string{theirs.Address} },
		"etcd knows nothing of":            func(c *control.Config) { c.Etcd = []string{blank.Address} },
		"was founded with 4 shards, not 5": func(c *control.Config) { c.Shards = 5 },
		"too new: it has version 99":       func(c *control.Config) { c.Dir = withIdentity(`{"Format": 99}`) },
		"too old: it has version 1":        func(c *control.Config) { c.Dir = withIdentity(`{"Format": 1}`) },
		"is damaged":                       func(c *control.Config) { c.Dir = withIdentity(`{"Form`) },
	} {
		cfg := base
		cfg.Mux = http.NewServeMux()
		change(&cfg)
		if _, err := control.Join(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestWatchDeliversTheStateThenItsChanges(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	must(p.Put(t.Context(), "k/a", "1"))
	updates := make(chan control.Update, 10)
	defer async.Spawn(func(ctx context.Context) {
		p.Watch(ctx, "k/", func(u control.Update) { updates <- u })
	})()
	if u := <-updates; !u.Reset || len(u.Changes) != 1 || u.Changes[0].Key != "k/a" {
		t.Fatalf("first: %+v", u)
	}
	must(p.Put(t.Context(), "l/a", "elsewhere"))
	reply := must(p.Txn(t.Context()).Then(clientv3.OpDelete("k/a"), clientv3.OpPut("k/b", "2")).Commit())
	u := <-updates
	if u.Reset || u.Revision != reply.Header.Revision || len(u.Changes) != 2 || !u.Changes[0].Deleted || u.Changes[1].Key != "k/b" {
		t.Fatalf("second: %+v", u)
	}
}

func TestSignalComesOnceItIsListeningAndAfterEachChange(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	woken := make(chan struct{}, 10)
	defer async.Spawn(func(ctx context.Context) { p.Signal(ctx, "k/", func() { woken <- struct{}{} }) })()
	<-woken
	must(p.Put(t.Context(), "k/a", "1"))
	<-woken
	must(p.Delete(t.Context(), "k/a"))
	<-woken
}

func TestWatchResetsAfterLostHistory(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	ctx, done := context.WithCancel(t.Context())
	var updates []control.Update
	p.Watch(ctx, "k/", func(u control.Update) {
		updates = append(updates, u)
		if len(updates) > 1 {
			done()
			return
		}
		must(p.Put(ctx, "k/a", "1"))
		must(p.Compact(ctx, must(p.Put(ctx, "k/a", "2")).Header.Revision))
	})
	if u := updates[1]; !u.Reset || string(u.Changes[0].Value) != "2" {
		t.Fatalf("got %+v", u)
	}
}

// A leader that stops renewing, as one that is paused or cut off does, is
// replaced only after its term's end, and its writes are refused from then on.
func TestSilentLeaderIsReplacedAndFenced(t *testing.T) {
	t.Parallel()
	planes := controltest.Start(t).Found(2, control.Config{})
	terms := make(chan control.Term)
	began := make(chan rawtime.Instant, 10)
	campaign := func(p *control.Plane) {
		t.Cleanup(async.Spawn(func(ctx context.Context) {
			p.Lead(ctx, "role", func(ctx context.Context, term control.Term) {
				began <- rawtime.Now()
				terms <- term
				<-ctx.Done()
			})
		}))
	}
	campaign(planes[0])
	first, _ := <-terms, <-began
	campaign(planes[1])
	for initial := first.Until(); first.Until() == initial; {
		time.Sleep(10 * time.Millisecond) // until it has renewed
	}
	planes[0].Close()
	second := <-terms
	if start := <-began; start < first.Until() || second.Number <= first.Number {
		t.Errorf("term %d began %v before the end of term %d", second.Number, first.Until().Sub(start), first.Number)
	}
	holds := func(term control.Term) bool {
		return must(planes[1].Txn(t.Context()).If(term.Guard()).Commit()).Succeeded
	}
	if holds(first) || !holds(second) || must(planes[1].Leader(t.Context(), "role")) != 2 {
		t.Errorf("guards: first %v, second %v", holds(first), holds(second))
	}
}

func TestLeaderThatReturnsReleasesItsRole(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	var led atomic.Bool
	defer async.Spawn(func(ctx context.Context) {
		p.Lead(ctx, "role", func(context.Context, control.Term) { led.Store(true) })
	})()
	for !led.Load() || must(p.Leader(t.Context(), "role")) != 0 {
		time.Sleep(10 * time.Millisecond)
	}
}
