package transport_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
)

var urgent = transport.NewMethod[blob, blob](205, "urgent").FailFast()

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestASuspicionEndsOnlyFailFastCalls(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	started, cancelled := make(chan struct{}), make(chan struct{})
	urgent.Handle(b, func(ctx context.Context, _ base.NodeID, _ *blob) (*blob, error) {
		close(started)
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	})
	awaitEcho(t, a)
	abandoned := urgent.Start(t.Context(), a, 2, &blob{})
	<-started
	network.Isolate(2, true)
	patient := echo.Start(t.Context(), a, 2, &blob{})
	if _, err := abandoned.Wait(t.Context()); !errors.Is(err, transport.ErrLost) {
		t.Fatalf("in progress: %v", err)
	}
	if _, err := urgent.Call(t.Context(), a, 2, &blob{}); !errors.Is(err, transport.ErrNotSent) || !a.Suspects(2) {
		t.Fatalf("afterwards: %v", err)
	}
	network.Isolate(2, false)
	if _, err := patient.Wait(t.Context()); err != nil {
		t.Fatalf("the other call got %v", err)
	}
	<-cancelled
}

func TestAWatchedPeerIsSuspectedWithoutOtherTraffic(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	awaitEcho(t, a)
	network.Isolate(2, true)
	await(t, "a silent peer is suspected", func() bool { return a.Suspects(2) })
	network.Isolate(2, false)
	await(t, "the suspicion ends", func() bool { return !a.Suspects(2) })
	b.Close()
	await(t, "a stopped peer is suspected", func() bool { return a.Suspects(2) })
}

func TestPeersFindTheNodeWithASlowDisk(t *testing.T) {
	t.Parallel()
	network := transporttest.NewNetwork(t)
	a, b, c := network.Start(1), network.Start(2), network.Start(3)
	await(t, "it knows that it is slow", func() bool {
		a.Compare([]base.NodeID{2, 3}, 0)
		b.Compare([]base.NodeID{1, 3}, 0)
		c.Compare([]base.NodeID{1, 2}, time.Second)
		return c.Slow()
	})
}

// Without the longer limit the connection fails after 1.2 s, however often the call is made again.
func TestALargeCallOutlastsTheStallThatItCauses(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	other.Handle(b, func(context.Context, base.NodeID, *blob) (*blob, error) {
		network.Isolate(2, true)
		defer network.Isolate(2, false)
		time.Sleep(2 * time.Second)
		return &blob{}, nil
	})
	large := &blob{data: make([]byte, 32<<20)}
	await(t, "the call is answered", func() bool {
		awaitEcho(t, a)
		_, err := other.Call(t.Context(), a, 2, large)
		return err == nil
	})
}
