package control_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/net/dial"
)

// A movingEtcd is an operator's etcd that a test starts on one directory after another. All of those
// began as one, so it keeps its ID.
type movingEtcd struct {
	t       *testing.T
	dir     string
	address atomic.Pointer[string]
	stop    func()
}

func (e *movingEtcd) startOn(dir string) {
	e.stop()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	address := l.Addr().String()
	cfg := member.Config{Dir: dir, Address: address, Known: func() []string { return []string{address} }, AlwaysAlone: true,
		MayFound: func() bool { return true }, Mux: http.NewServeMux(), Listen: func() net.Listener { return l }}
	e.address.Store(&address)
	e.dir, e.stop = dir, async.Spawn(func(ctx context.Context) {
		if err := member.New(cfg).Run(ctx); err != nil {
			e.t.Error(err)
		}
	})
	client := etcdclient.New(nil, []string{address}, 0, etcdclient.CheckInterval, nil)
	defer client.Close()
	select {
	case <-client.Voters():
	case <-time.After(2 * time.Minute):
		e.t.Fatal("etcd has no leader")
	}
}

func (e *movingEtcd) snapshot() string {
	e.stop()
	dir := e.t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(e.dir)))
	e.startOn(e.dir)
	return dir
}

// startMovingEtcd returns an etcd, a snapshot from when it was empty, and the settings of a node for it. The caller stops it.
func startMovingEtcd(t *testing.T) (e *movingEtcd, empty string, cfg control.Config) {
	t.Parallel()
	e = &movingEtcd{t: t, stop: func() {}}
	e.startOn(t.TempDir())
	return e, e.snapshot(), control.Config{Dir: t.TempDir(), Address: "a:1", Etcd: []string{*e.address.Load()}, FoundUnasked: true,
		DialEtcd: func(ctx context.Context, _ string) (net.Conn, error) {
			return dial.Func(nil).Dial(ctx, *e.address.Load())
		}}
}

func unreachable(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }

func join(t *testing.T, cfg control.Config) (*control.Plane, error) {
	cfg.Mux = http.NewServeMux()
	return control.Join(t.Context(), cfg)
}

// write returns the revision of a write, once etcd has taken one.
func write(t *testing.T, p *control.Plane, key string) int64 {
	for deadline := time.Now().Add(2 * time.Minute); ; {
		if reply, err := p.Put(t.Context(), key, ""); err == nil {
			return reply.Header.Revision
		} else if !pgerr.Is(err, pgerr.CannotConnectNow) || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestANotaryHasAMarkOnDiskOnceItHasAnswered(t *testing.T) {
	e, _, cfg := startMovingEtcd(t)
	defer e.stop()
	p := must(join(t, cfg))
	defer p.Close()
	for range 3 {
		revision := write(t, p, "mark")
		must(p.AnswerAsNotary(t.Context(), revision))
		if saved := must(os.ReadFile(filepath.Join(cfg.Dir, "etcd-seen.json"))); !strings.Contains(string(saved), fmt.Sprintf(`"mark":%d`, revision)) {
			t.Fatalf("after revision %d the file has %s", revision, saved)
		}
	}
}

// A directory in the draft's place refuses a new file, as a full disk does.
func TestANotaryAnswersWithoutRoomForANewFile(t *testing.T) {
	e, _, cfg := startMovingEtcd(t)
	defer func() { e.stop() }()
	must(join(t, cfg)).Close()
	must(0, os.Mkdir(filepath.Join(cfg.Dir, "etcd-seen.json.new"), 0o700))
	must(0, os.WriteFile(filepath.Join(cfg.Dir, "etcd-seen.json.new", "keep"), nil, 0o600))
	old := e.snapshot()
	p := must(join(t, cfg))
	for range 5 { // more than the expiry of a lease adds to the old one
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := p.AnswerAsNotary(ctx, write(t, p, "mark"))
		cancel()
		if err != nil {
			p.Close()
			t.Fatal(err)
		}
	}
	p.Close()
	e.startOn(old)
	if p, err := join(t, cfg); err == nil {
		p.Close()
		t.Fatal("the node has forgotten its mark")
	} else if !strings.Contains(err.Error(), "etcd has gone back") {
		t.Fatal(err)
	}
}

func TestANodeDoesNotStartOnAnEtcdThatHasGoneBack(t *testing.T) {
	e, _, cfg := startMovingEtcd(t)
	defer func() { e.stop() }()
	must(join(t, cfg)).Close()
	current, old := e.dir, e.snapshot()
	p := must(join(t, cfg))
	p.NoteLandmark("landmark", write(t, p, "landmark"))
	last := write(t, p, "other")
	p.Close()

	isRefused := func() {
		t.Helper()
		if p, err := join(t, cfg); err == nil {
			p.Close()
			t.Fatal("the node has joined")
		} else if !strings.Contains(err.Error(), "etcd has gone back") {
			t.Fatal(err)
		}
	}
	e.startOn(old)
	isRefused()

	// Somebody else's writes take the old etcd past every revision that the node has seen.
	stranger := cfg
	stranger.Dir, stranger.Address, stranger.Join, stranger.Dial = t.TempDir(), "b:1", []string{cfg.Address}, unreachable
	p = must(join(t, stranger))
	for write(t, p, "other") < last+10 {
	}
	p.Close()
	isRefused()

	e.startOn(current)
	must(join(t, cfg)).Close()
}

func TestARunningNodeWaitsUntilEtcdHasItsDataBack(t *testing.T) {
	e, empty, cfg := startMovingEtcd(t)
	defer func() { e.stop() }()
	var reported atomic.Pointer[error]
	cfg.Unusable = func(why error) { reported.Store(&why) }
	p := must(join(t, cfg))
	defer p.Close()
	current, old := e.dir, e.snapshot()
	for range 5 { // more than the expiry of a lease adds to the old one
		write(t, p, "later")
	}
	for dir, why := range map[string]string{empty: "etcd knows nothing of", old: "etcd has gone back"} {
		e.startOn(dir)
		for deadline := time.Now().Add(2 * time.Minute); *reported.Load() == nil; {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := p.Get(ctx, "later")
			cancel()
			if err == nil || time.Now().After(deadline) {
				t.Fatalf("the node has not said %q, and its read ended with %v", why, err)
			}
		}
		if got := *reported.Load(); !strings.Contains(got.Error(), why) {
			t.Errorf("got %q, want %q", got, why)
		}
		e.startOn(current)
		write(t, p, "later")
		if *reported.Load() != nil {
			t.Fatal("the node still reports", *reported.Load())
		}
	}
}
