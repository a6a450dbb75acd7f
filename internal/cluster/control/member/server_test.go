package member

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// A heldListener's Close, which is the first thing that stopping the clients'
// server does, lasts until the test lets it go on.
type heldListener struct {
	net.Listener
	once            sync.Once
	closing, resume chan struct{}
}

func (l *heldListener) Close() error {
	l.once.Do(func() { close(l.closing) })
	<-l.resume
	return l.Listener.Close()
}

// A member that is removed stops by itself. A read that then met its closed
// database took the whole node down.
func TestAMemberThatStopsItselfKeepsItsDatabaseOpenForItsClients(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &heldListener{Listener: inner, closing: make(chan struct{}), resume: make(chan struct{})}
	address := l.Addr().String()
	s, err := newServer(Config{Dir: t.TempDir(), Address: address}, unconfirmedMembership([]string{address}), true)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- s.serve(context.Background(), l) }()

	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	kv, key := pb.NewKVClient(conn), []byte(barrierKey)
	<-s.etcd.ReadyNotify()
	if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: key}); err != nil {
		t.Fatal(err)
	}

	go s.etcd.HardStop()
	<-l.closing
	const reads = 2000 // they last far longer than etcd takes to close
	for range reads {
		if _, err := kv.Range(t.Context(), &pb.RangeRequest{Key: key, Serializable: true}); err != nil {
			break // to be refused is fine
		}
	}
	select {
	case <-s.etcd.StopNotify():
		t.Error("etcd closed its database while clients could still call")
	default:
	}
	close(l.resume)
	if err := <-ended; err != errRemoved {
		t.Errorf("serving ended with %v", err)
	}
}

// A rolling restart that went on to the next node could leave etcd without a majority.
func TestAVoterIsStartingForAsLongAsItsStartTakes(t *testing.T) {
	voters := []string{"a", "b", "c"}
	m := &Member{Config: Config{Address: "a", Known: func() []string { return voters }}, created: time.Now().Add(-time.Hour), discovered: voters}
	if !m.Starting() {
		t.Error("a voter that does not run counts as caught up")
	}
	m.discovered = []string{"b", "c", "d"}
	if m.Starting() {
		t.Error("a former voter is held back for good")
	}
}

// After a long partition, TCP may wait as long again before it resends on an old connection. A member
// that kept such a stream would hear nothing from its peer, and could not help to elect a leader.
func TestASilentStreamIsOpenedAgain(t *testing.T) {
	t.Parallel()
	var started atomic.Bool
	var requests atomic.Int32
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The first request that counts may have been sent while the member was starting.
		if !strings.HasPrefix(r.URL.Path, streamPath+"message/") || !started.Load() || requests.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("X-Server-Version", version.Version)
		w.(http.Flusher).Flush()
		<-t.Context().Done()
	}))
	t.Cleanup(peer.Close)
	m := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	s := must(m.startServer(unconfirmedMembership([]string{m.Address, peer.Listener.Addr().String()}), bootstrap))
	defer s.etcd.HardStop()
	started.Store(true)
	eventually(t, "another stream", func() bool { return requests.Load() > 2 })
}
