package transport

import (
	"testing"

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
