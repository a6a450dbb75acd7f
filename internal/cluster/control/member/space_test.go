package member

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// startLone starts a lone member on a new directory.
func startLone(t *testing.T) *server {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := l.Addr().String()
	s, err := newServer(Config{Dir: t.TempDir(), Address: address}, unconfirmedMembership([]string{address}), true)
	if err != nil {
		t.Fatal(err)
	}
	<-s.etcd.ReadyNotify()
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { s.serve(ctx, l) })
	t.Cleanup(func() { cancel(); serving.Wait() })
	return s
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	// This is less than historyKept, so that the periodic compaction cannot help.
	for deadline := time.Now().Add(historyKept / 2); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestTheFileShrinksAfterItsDataIsDeleted(t *testing.T) {
	t.Parallel()
	s := startLone(t)
	const size = 1 << 20
	for i := range (minReclaimedBytes + maxHistoryBytes) / size {
		if _, err := s.etcd.Put(t.Context(), putRequest(fmt.Sprint("key", i), size)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := s.etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")}); err != nil {
		t.Fatal(err)
	}
	// Further writes bring on a compaction, whatever their key.
	eventually(t, "the file to shrink", func() bool {
		_, err := s.etcd.Put(t.Context(), putRequest("other", size))
		return err == nil && s.etcd.Backend().Size() < minReclaimedBytes
	})
}
