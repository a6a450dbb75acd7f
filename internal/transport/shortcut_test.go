package transport_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/transport"
	"ledgerline/internal/transport/transporttest"
)

// A weather decides what becomes of the datagrams between two nodes.
type weather struct {
	arrived atomic.Int64
	copies  atomic.Pointer[func() int]
}

func (w *weather) set(copies func() int) { w.copies.Store(&copies) }

// pairWithShortcut returns two nodes whose calls go by datagram.
func pairWithShortcut(t *testing.T) (w *weather, a, b *transport.Transport) {
	w = new(weather)
	w.set(func() int { return 1 })
	network := transporttest.NewNetwork(t)
	network.Copies = func() int { w.arrived.Add(1); return (*w.copies.Load())() }
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		// Another process may have the port for UDP.
		a, b = network.Start(1), network.Start(2)
		if serveEcho(b); w.awaitShortcut(t, a) {
			return w, a, b
		}
	}
	t.Fatal("calls never went by datagram")
	return
}

// awaitShortcut calls until three in a row have had both their halves go by
// datagram, which is more than probes account for. It gives up after a few seconds.
func (w *weather) awaitShortcut(t *testing.T, from *transport.Transport) bool {
	for tries, run := 0, 0; tries < 500; tries++ {
		time.Sleep(10 * time.Millisecond)
		before := w.arrived.Load()
		awaitEcho(t, from)
		if run++; w.arrived.Load() != before+2 {
			run = 0
		} else if run == 3 {
			return true
		}
	}
	return false
}

func TestFramesComeOnceAndInOrderWhateverBecomesOfDatagrams(t *testing.T) {
	t.Parallel()
	w, a, b := pairWithShortcut(t)
	const count = 400
	var handled [count]atomic.Int32
	other.HandleBriefly(b, func(_ context.Context, _ transport.NodeID, m *blob) (*blob, error) {
		handled[binary.BigEndian.Uint16(m.data)].Add(1)
		return m, nil
	})
	notes := make(chan uint16, 2*count)
	note.Handle(b, func(_ transport.NodeID, m *blob) { notes <- binary.BigEndian.Uint16(m.data) })
	w.set(func() int { return []int{0, 1, 1, 1, 2, 2, 2, 3}[rand.N(8)] })

	var callers sync.WaitGroup
	for i := range uint16(count) {
		m := &blob{binary.BigEndian.AppendUint16(nil, i)}
		if i%13 == 0 {
			m.data = append(m.data, make([]byte, 2000)...) // too large for a datagram
		}
		note.Send(a, 2, m)
		call := other.Start(t.Context(), a, 2, m)
		callers.Go(func() {
			if got, err := call.Wait(t.Context()); err != nil || binary.BigEndian.Uint16(got.data) != i {
				t.Errorf("call %d got %v, %v", i, got, err)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	callers.Wait()
	for i := range uint16(count) {
		if got, times := <-notes, handled[i].Load(); got != i || times != 1 {
			t.Fatalf("message %d came in place of %d, whose call was handled %d times", got, i, times)
		}
	}
}

// Nothing follows these losses that would show a gap.
func TestTheLastDatagramIsMissedToo(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]int32{"a call": 1, "its reply": 2, "a message after them": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a, b := pairWithShortcut(t)
			noted := make(chan struct{})
			note.Handle(b, func(transport.NodeID, *blob) { close(noted) })
			var seen atomic.Int32
			w.set(func() int {
				if seen.Add(1) == lost {
					return 0
				}
				return 1
			})
			if _, err := echo.Call(t.Context(), a, 2, &blob{}); err != nil {
				t.Fatal(err)
			}
			note.Send(a, 2, &blob{})
			<-noted
		})
	}
}

func TestTheStreamTakesOverWhileDatagramsAreBlocked(t *testing.T) {
	t.Parallel()
	w, a, _ := pairWithShortcut(t)
	w.set(func() int { return 0 })
	const count = 1000
	before := w.arrived.Load()
	for range count {
		if _, err := echo.Call(t.Context(), a, 2, &blob{}); err != nil {
			t.Fatal(err)
		}
		// Each end loses one, and from then on only a probe in each tick.
		if sent := w.arrived.Load() - before; sent > count/4 {
			t.Fatalf("%d datagrams were sent into the void", sent)
		}
	}
	w.set(func() int { return 1 })
	if !w.awaitShortcut(t, a) {
		t.Error("datagrams were not taken up again")
	}
}
