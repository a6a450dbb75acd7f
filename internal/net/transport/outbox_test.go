package transport

import (
	"bufio"
	"bytes"
	"net"
	"testing"
	"time"

	"ledgerline/internal/base/wire"
)

type filler []byte

func (f *filler) Wire(c *wire.Codec) { c.Bytes((*[]byte)(f)) }

func TestCallsLeaveSpaceForOneWayMessages(t *testing.T) {
	b, message := newOutbox(t.Context(), new(patience)), make(filler, maxQueuedBytes/4)
	fill := func(k kind) (queued int) {
		for ; queued < 100; queued++ {
			if _, err := b.offer(header{kind: k}, &message); err != nil {
				break
			}
		}
		return queued
	}
	if calls, oneWays := fill(kindCall), fill(kindOneWay); calls != 4 || oneWays != 4 {
		t.Errorf("there was space for %d calls, and then for %d one-way messages", calls, oneWays)
	}
}

// A connection's reader sends frames too. If offer could block, two readers could deadlock on each
// other's full sockets.
func TestOfferNeverWaitsForTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	sender, b := new(Transport), newOutbox(t.Context(), new(patience))
	go b.write(sender.newLink(t.Context(), near, 0))

	const count, size = 1000, 30_001 // far more than a socket holds
	nth := func(i int) *filler { return new(filler(bytes.Repeat([]byte{byte(i)}, size))) }
	for i := range count {
		b.offer(header{kind: kindOneWay}, nth(i))
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	frames := bufio.NewReader(far)
	for i := range count {
		if _, message, err := sender.nextFrame(frames); err != nil || !bytes.Equal(message, wire.Marshal(nth(i))) {
			t.Fatalf("message %d is damaged or out of order: %v", i, err)
		}
	}
}

type urgentFiller struct{ filler }

func (*urgentFiller) Urgent() bool { return true }

func TestAnUrgentFrameLeavesAtOnceAndInOrder(t *testing.T) {
	near, far := net.Pipe()
	far.SetDeadline(time.Now().Add(time.Minute))
	sender, b := new(Transport), newOutbox(t.Context(), new(patience))
	// The ordinary writer waits for a round of coalesced writes that does not end.
	sender.coalescer.typicalCall.Store(int64(time.Second))
	sender.coalescer.round = make(chan struct{})
	defer close(sender.coalescer.round)
	go b.write(sender.newLink(t.Context(), near, 0))

	b.offer(header{kind: kindCall, number: 1}, new(filler))
	b.offer(header{kind: kindCall, number: 2}, new(urgentFiller))
	frames := bufio.NewReader(far)
	for want := uint64(1); want <= 2; want++ {
		if h, _, err := sender.nextFrame(frames); err != nil || h.number != want {
			t.Fatalf("frame %d came in place of %d: %v", h.number, want, err)
		}
	}
}
