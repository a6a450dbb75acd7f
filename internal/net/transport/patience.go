package transport

import (
	"sync/atomic"
	"time"
)

// A node that handles a message of tens of megabytes copies it several times. Go cannot preempt a copy,
// and its collector stops every goroutine until the copy ends. On a slow or busy machine the whole node
// thus stalls for longer than the failure detector allows. Its peers would then drop their connections
// to it and depose its leaders, which aborts the commit, and the retry would cause the same stall again.
//
// So a node that has lately seen both a large message and a stall allows all its peers a longer silence,
// in proportion to that message. Where the machines are fast enough not to stall, failover is as quick as ever.
const (
	largeMessageBytes = 8 << 20
	// bytesPerExtraTick allows a second for every 5 MB.
	bytesPerExtraTick = 512 << 10
	// patienceTicks is how long a large message or a stall is remembered.
	patienceTicks = 300
)

// A patience decides how many ticks the node adds to the failure detector's limits.
type patience struct {
	largest atomic.Int64 // the size of the largest recent message, if that was large
	// These count down the ticks for which the last large message and the last stall are remembered.
	messageTicks, stallTicks atomic.Int32
}

// noteMessage records the size of a message that this node has sent or received.
func (p *patience) noteMessage(bytes int) {
	if bytes >= largeMessageBytes {
		p.messageTicks.Store(patienceTicks)
		p.largest.Store(max(p.largest.Load(), int64(bytes)))
	}
}

// noteStall records that this node or a peer was silent for long enough to be suspected, and then went on.
func (p *patience) noteStall() { p.stallTicks.Store(patienceTicks) }

// tick takes the time since the tick before, which shows whether this node has stalled.
func (p *patience) tick(elapsed time.Duration) {
	if elapsed > minSuspectTicks*tickInterval {
		p.noteStall()
	}
	if p.stallTicks.Load() > 0 {
		p.stallTicks.Add(-1)
	}
	if p.messageTicks.Load() > 0 && p.messageTicks.Add(-1) == 0 {
		p.largest.Store(0)
	}
}

func (p *patience) extraTicks() int {
	if p.stallTicks.Load() == 0 {
		return 0
	}
	return int(p.largest.Load() / bytesPerExtraTick)
}

// ExtraSilence returns how much longer than usual a peer may be silent at present, because large
// messages are stalling the nodes. It is normally zero. Other timeouts that detect failures should add it too.
func (t *Transport) ExtraSilence() time.Duration {
	return time.Duration(t.patience.extraTicks()) * tickInterval
}
