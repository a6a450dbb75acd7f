package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/pgerr"
)

// roomPatience bounds the wait for a Room. It also ends the rare deadlock between
// statements that fill one while they wait for a lock, and the lock's holder.
const roomPatience = 30 * time.Second

// A Room is memory that large requests take turns in. Each says beforehand how
// much it needs, and they enter in the order in which they came.
//
// Newcomers share half of it, and one that needs more goes alone. The rest is
// for transactions that have begun to work, which also go first: those inside
// may be waiting for their locks.
type Room struct {
	what  string
	bytes int64

	mu                 sync.Mutex
	used               int64
	working, newcomers []*guest
}

type guest struct {
	bytes   int64
	entered chan struct{}
}

// NewRoom returns a room of the given size. Its errors call a request what.
func NewRoom(what string, bytes int64) *Room { return &Room{what: what, bytes: bytes} }

// Enter waits until the bytes are free, and takes them. It fails with 53200 if
// that takes too long, and with 54000 if they never could be.
func (r *Room) Enter(ctx context.Context, bytes int64, working bool) error {
	if bytes > r.bytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "%s is too large for this node's memory", r.what).
			WithDetail("It needs about %d MB, and may have %d MB.", bytes>>20+1, r.bytes>>20).
			WithHint("Send it in parts, use COPY, or give the node more --memory.")
	}
	g, line := &guest{bytes, make(chan struct{})}, &r.newcomers
	if working {
		line = &r.working
	}
	r.mu.Lock()
	*line = append(*line, g)
	r.usher()
	r.mu.Unlock()

	var err error
	select {
	case <-g.entered:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-time.After(roomPatience):
		refusals.WithLabelValues("memory").Inc()
		err = pgerr.New(pgerr.OutOfMemory, "out of memory for a large %s", r.what).
			WithDetail("It has waited %v for others like it.", roomPatience).WithHint("%s", errMemory.Hint)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(*line, g); i >= 0 {
		*line = slices.Delete(*line, i, i+1)
	} else { // it was let in just now
		r.used -= bytes
	}
	r.usher()
	return err
}

// Leave gives bytes back.
func (r *Room) Leave(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used -= bytes
	r.usher()
}

// usher lets in those whose turn it is. It needs r.mu.
func (r *Room) usher() {
	if r.working = r.letIn(r.working, r.bytes); len(r.working) == 0 {
		r.newcomers = r.letIn(r.newcomers, r.bytes/2)
	}
}

// letIn returns what is left of the line.
func (r *Room) letIn(line []*guest, limit int64) []*guest {
	for len(line) > 0 && (r.used == 0 || r.used+line[0].bytes <= limit) {
		r.used += line[0].bytes
		close(line[0].entered)
		line = line[1:]
	}
	return line
}
