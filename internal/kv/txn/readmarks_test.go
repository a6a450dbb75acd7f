package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// Each attempt is made before a read, and reaches its shard after it.
func TestAReadByKeyHoldsBackOnlyItsKey(t *testing.T) {
	c := startPatient(t)
	read := key(0, "read")
	overtaken := func(written Key, meanwhile func()) (proposed, readAt, committed base.Timestamp) {
		h := c.attempt(1)
		readAt = c.now()
		must(c.readAt(1, readAt, read))
		meanwhile()
		reply := h.prepare(0, put(written, "v"))
		if reply.Status != shardapi.Committed {
			t.Fatalf("the shard answered %+v", reply)
		}
		return h.ID.Time, readAt, reply.Time
	}
	kept := 0
	for i := range 4 { // some keys share a mark
		if proposed, _, committed := overtaken(key(0, fmt.Sprint(i)), func() {}); committed == proposed {
			kept++
		}
	}
	if kept == 0 {
		t.Error("no commit of another key has kept its gateway's timestamp")
	}
	transfer := func() { // which ends the read lease early
		next := other(c.Leader(0))
		c.Move(0, next, other(next), other(other(next)))
		c.eventually("the transfer", func() bool { return c.Leader(0) == next })
	}
	for _, meanwhile := range []func(){func() {}, transfer} {
		if _, readAt, committed := overtaken(read, meanwhile); committed <= readAt {
			t.Errorf("the key has a version %v before a read of it", readAt.Sub(committed))
		}
	}
}
