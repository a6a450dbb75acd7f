package transport

import (
	"bufio"
	"bytes"
	"net"
	"testing"
	"time"

	"ledgerline/internal/wire"
)

type filler []byte

func (f *filler) Wire(c *wire.Codec) { c.Bytes((*[]byte)(f)) }

func TestCallsLeaveRoomForOneWayMessages(t *testing.T) {
	b, message := newOutbox(t.Context()), make(filler, maxQueuedBytes/4)
	fill := func(k kind) (queued int) {
		for ; queued < 100; queued++ {
			if _, err := b.offer(header{kind: k}, &message); err != nil {
				break
			}
		}
		return queued
	}
	if calls, oneWays := fill(kindCall), fill(kindOneWay); calls != 4 || oneWays != 4 {
		t.Errorf("there was room for %d calls, and then for %d one-way messages", calls, oneWays)
	}
}

// A reader flushes, and two that waited for each other's sockets would never read again.
func TestFlushNeverWaitsForTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	sender, b := new(Transport), newOutbox(t.Context())
	go b.write(sender.newLink(t.Context(), near, 0))
	for writing := true; writing; time.Sleep(time.Millisecond) {
		b.mu.Lock()
		writing = b.writing
		b.mu.Unlock()
	}

	const count, size = 1000, 30_001 // far more than a socket holds
	nth := func(i int) *filler { return new(filler(bytes.Repeat([]byte{byte(i)}, size))) }
	for i := range count {
		b.offer(header{kind: kindOneWay}, nth(i))
		b.flush()
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	frames := bufio.NewReader(far)
	for i := range count {
		h, message, err := readFrame(frames)
		if h.kind == kindOpening {
			_, message, err = readFrame(frames)
		}
		if err != nil || !bytes.Equal(message, wire.Marshal(nth(i))) {
			t.Fatalf("message %d is damaged or out of order: %v", i, err)
		}
	}
}

func TestACrowdIsRememberedForAWhile(t *testing.T) {
	b := newOutbox(t.Context())
	send := func(frames int) {
		for range frames {
			b.offer(header{kind: kindPing}, nil)
		}
		b.take()
	}
	send(crowdedFrames)
	for i := range crowdedBatches {
		if b.crowded == 0 {
			t.Fatalf("it is forgotten after %d lone frames", i)
		}
		send(1)
	}
	if b.crowded != 0 {
		t.Error("senders do not go back to writing for themselves")
	}
}
