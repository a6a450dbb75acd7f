package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
)

type blob struct{ data []byte }

func (b *blob) Wire(c *wire.Codec) { c.Bytes(&b.data) }

var (
	echo  = transport.NewMethod[blob, blob](201, "echo")
	other = transport.NewMethod[blob, blob](202, "other")
	note  = transport.NewOneWay[blob](203, "note")
	bulk  = transport.NewStream(204, "bulk")
)

// pair returns two nodes, of which the second echoes.
func pair(t testing.TB) (network *transporttest.Network, a, b *transport.Transport) {
	network = transporttest.NewNetwork(t)
	a, b = network.Start(1), network.Start(2)
	serveEcho(b)
	return network, a, b
}

func serveEcho(t *transport.Transport) {
	echo.Handle(t, func(_ context.Context, _ base.NodeID, b *blob) (*blob, error) { return b, nil })
}

// serveUntilCancelled makes the method other block, and reports on its handler.
func serveUntilCancelled(t *transport.Transport) (started, cancelled chan struct{}) {
	started, cancelled = make(chan struct{}), make(chan struct{})
	other.Handle(t, func(ctx context.Context, _ base.NodeID, _ *blob) (*blob, error) {
		close(started)
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	})
	return started, cancelled
}

func awaitEcho(t testing.TB, from *transport.Transport) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := echo.Call(t.Context(), from, 2, &blob{}); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	_, a, _ := pair(t)
	var callers sync.WaitGroup
	for i := range 50 {
		callers.Go(func() {
			for j := range 100 {
				want := fmt.Appendf(nil, "%d/%d", i, j)
				if got, err := echo.Call(t.Context(), a, 2, &blob{want}); err != nil || !bytes.Equal(got.data, want) {
					t.Errorf("sent %q, got %v, %v", want, got, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestCallsWaitWhileTheQueueIsFull(t *testing.T) {
	_, a, _ := pair(t)
	large := &blob{make([]byte, 12<<20)}
	var callers sync.WaitGroup
	for range 6 {
		callers.Go(func() {
			if got, err := echo.Call(t.Context(), a, 2, large); err != nil || len(got.data) != len(large.data) {
				t.Errorf("large call: %v", err)
			}
		})
	}
	callers.Wait()
}

func TestOversizedMessageFailsOnlyItsCall(t *testing.T) {
	_, a, _ := pair(t)
	if _, err := echo.Call(t.Context(), a, 2, &blob{make([]byte, transport.MaxMessageBytes)}); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Fatalf("got %v", err)
	}
	awaitEcho(t, a)
}

func TestErrorsCrossTheWire(t *testing.T) {
	_, a, b := pair(t)
	if _, err := other.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrNotSent) || !errors.Is(err, transport.ErrNoHandler) {
		t.Errorf("without a handler: %v", err)
	}
	want := pgerr.New(pgerr.UniqueViolation, "duplicate").WithDetail("of 7").AsInPostgres()
	other.Handle(b, func(_ context.Context, _ base.NodeID, request *blob) (*blob, error) {
		if request.data == nil {
			return nil, fmt.Errorf("wrapped: %w", want)
		}
		return nil, transport.ErrNotSent
	})
	if _, err := other.Call(t.Context(), a, 2, &blob{}); *pgerr.From(err) != *want {
		t.Errorf("got %#v", err)
	}
	// The handler ran, so its own ErrNotSent must not pass for the caller's.
	if _, err := other.Call(t.Context(), a, 2, &blob{[]byte{1}}); err == nil || errors.Is(err, transport.ErrNotSent) {
		t.Errorf("got %#v", err)
	}
}

func TestGivingUpCancelsTheHandler(t *testing.T) {
	_, a, b := pair(t)
	started, cancelled := serveUntilCancelled(b)
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("enough")
	go func() { <-started; cancel(cause) }()
	if _, err := other.Call(ctx, a, 2, &blob{}); err != cause {
		t.Fatalf("got %v", err)
	}
	<-cancelled
}

func TestStoppedPeerLosesCallsAndComesBack(t *testing.T) {
	network, a, b := pair(t)
	started, cancelled := serveUntilCancelled(b)
	go func() { <-started; b.Close() }()
	if _, err := other.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrLost) {
		t.Fatalf("in progress: %v", err)
	}
	<-cancelled
	if _, err := echo.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrNotSent) {
		t.Fatalf("afterwards: %v", err)
	}
	serveEcho(network.Start(2))
	awaitEcho(t, a)
}

func TestSilentPeerEndsCallsAndStreams(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	bulk.Handle(b, func(_ context.Context, _ base.NodeID, c net.Conn) { io.Copy(io.Discard, c) })
	stream, err := bulk.Open(t.Context(), a, 2)
	if err != nil {
		t.Fatal(err)
	}
	started, cancelled := serveUntilCancelled(b)
	go func() { <-started; network.Isolate(2, true) }()
	if _, err := other.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrLost) {
		t.Fatalf("in progress: %v", err)
	}
	if _, err := stream.Read(make([]byte, 1)); err == nil {
		t.Fatal("the stream outlived its peer")
	}
	if _, err := echo.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrNotSent) {
		t.Fatalf("afterwards: %v", err)
	}
	network.Isolate(2, false)
	<-cancelled
	awaitEcho(t, a)
}

func TestSlowHandlerIsNotSilence(t *testing.T) {
	t.Parallel()
	_, a, b := pair(t)
	other.Handle(b, func(context.Context, base.NodeID, *blob) (*blob, error) {
		time.Sleep(2 * time.Second)
		return nil, nil
	})
	if _, err := other.Call(t.Context(), a, 2, &blob{}); err != nil {
		t.Fatal(err)
	}
}

func TestOneWayKeepsOrder(t *testing.T) {
	_, a, b := pair(t)
	for _, to := range []*transport.Transport{a, b} {
		got := make(chan byte, 200)
		note.Handle(to, func(_ base.NodeID, m *blob) { got <- m.data[0] })
		for i := range byte(200) {
			note.Send(a, to.Self(), &blob{[]byte{i}})
		}
		for want := range byte(200) {
			if i := <-got; i != want {
				t.Fatalf("node %d got %d in place of %d", to.Self(), i, want)
			}
		}
	}
}

func TestStreamCarriesBytesBothWays(t *testing.T) {
	_, a, b := pair(t)
	for _, to := range []*transport.Transport{a, b} {
		if _, err := bulk.Open(t.Context(), a, to.Self()); !errors.Is(err, transport.ErrNotSent) {
			t.Fatalf("without a handler: %v", err)
		}
		want := bytes.Repeat([]byte("bulk"), 1<<18)
		bulk.Handle(to, func(_ context.Context, _ base.NodeID, c net.Conn) { io.CopyN(c, c, int64(len(want))) })
		stream, err := bulk.Open(t.Context(), a, to.Self())
		if err != nil {
			t.Fatal(err)
		}
		go stream.Write(want)
		if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
		stream.Close()
	}
}

func TestHandshakeRefusesStrangers(t *testing.T) {
	network, _, _ := pair(t)
	nodeTwo := func(ctx context.Context, _ base.NodeID) (string, error) { return network.Resolve(ctx, 2) }
	for _, c := range []struct {
		cluster uint64
		to      base.NodeID
		want    string
	}{{network.Cluster + 1, 2, "another cluster"}, {network.Cluster, 3, "another node"}} {
		stranger := transport.New(transport.Config{Self: 9, Cluster: c.cluster, Resolve: nodeTwo})
		_, err := echo.Call(t.Context(), stranger, c.to, &blob{})
		if !errors.Is(err, transport.ErrNotSent) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want %q, got %v", c.want, err)
		}
		stranger.Close()
	}
}

type logicalClock struct{ now atomic.Int64 }

func (c *logicalClock) SenderTimestamp() int64           { return c.now.Load() }
func (c *logicalClock) ObserveTimestamp(timestamp int64) { c.now.Store(max(c.now.Load(), timestamp)) }

func TestAReplyBringsItsSendersTimestamp(t *testing.T) {
	_, a, b := pair(t)
	var behind, ahead logicalClock
	a.SetClock(&behind)
	awaitEcho(t, a)
	ahead.now.Store(5)
	b.SetClock(&ahead)
	if _, err := echo.Call(t.Context(), a, 2, &blob{}); err != nil || behind.now.Load() != 5 {
		t.Fatalf("the time is %d: %v", behind.now.Load(), err)
	}
}

func FuzzHostileBytes(f *testing.F) {
	for kind := range byte(12) {
		f.Add(true, []byte{0, 0, 0, 1, kind, 201, 0, 0, 0, 0, 0, 0, 0, 1, 0xff})
		f.Add(true, []byte{0, 0, 0, 1, kind, 203, 0, 0, 0, 0, 0, 0, 0, 1, 0xff})
	}
	f.Add(true, bytes.Repeat([]byte{0xff}, 40))
	f.Add(false, []byte("GET / HTTP/1.1\r\nHost: a stranger\r\n\r\n"))
	network, a, b := pair(f)
	note.Handle(b, func(base.NodeID, *blob) {})
	address, _ := network.Resolve(f.Context(), 2)
	hello := binary.BigEndian.AppendUint64(append([]byte(transport.Magic), byte(wire.Oldest), byte(wire.Newest)), network.Cluster)
	hello = append(hello, 0, 0, 0, 9, 0, 0, 0, 2, 0)
	f.Fuzz(func(t *testing.T, introduced bool, data []byte) {
		c, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if introduced {
			handshakeResult := []byte{0xff}
			c.Write(hello)
			c.Read(handshakeResult)
			if handshakeResult[0] != 0 {
				t.Fatalf("not accepted: %v", handshakeResult)
			}
		}
		c.Write(data)
		c.(*net.TCPConn).CloseWrite()
		io.Copy(io.Discard, c)
		awaitEcho(t, a)
	})
}

func BenchmarkCall(b *testing.B) {
	_, from, _ := pair(b)
	request := &blob{make([]byte, 128)}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := echo.Call(b.Context(), from, 2, request); err != nil {
			b.Fatal(err)
		}
	}
}
