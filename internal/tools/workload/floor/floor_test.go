package floor

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// A countingListener counts the bytes that its server receives.
type countingListener struct {
	net.Listener
	received *atomic.Int64
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.received}, err
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func TestEveryStatementIsAnsweredAndAWriteReachesAFollower(t *testing.T) {
	var received atomic.Int64
	var listeners []net.Listener
	var addresses []string
	for range poolSize + 1 { // the last pool overlaps the first
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, addresses = append(listeners, countingListener{listener, &received}), append(addresses, listener.Addr().String())
	}
	var serving sync.WaitGroup
	for i, listener := range listeners {
		config := Config{Servers: addresses, Index: i, Dir: t.TempDir()}
		serving.Go(func() {
			if err := Serve(t.Context(), listener, config); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(serving.Wait)
	conn, err := Dial(t.Context(), addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	const updates = 50
	for range updates {
		if err := conn.Execute(Update); err != nil {
			t.Fatal(err)
		}
	}
	if got, least := received.Load(), int64(updates*(smallBytes+headerBytes+rowBytes)); got < least {
		t.Errorf("the servers received %d bytes, and a request and a follower's copy of each write are %d", got, least)
	}
	if err := conn.Execute(ByKey, BySeller, Insert, Delete, Begin, Lock, Lock, Commit); err != nil {
		t.Fatal(err)
	}
	// Every answer has been read whole, so nothing is left when the server hangs up on an unknown statement.
	if err := conn.request(fromPeer + 1); err != nil {
		t.Fatal(err)
	}
	if rest, err := io.ReadAll(conn); len(rest) > 0 || err != nil {
		t.Errorf("%d bytes were left: %v", len(rest), err)
	}
}
