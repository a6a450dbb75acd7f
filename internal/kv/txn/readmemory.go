package txn

import (
	"slices"
	"unsafe"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/quota"
)

// readAllowance is what a readSet may take without drawing on the node's quota.
const readAllowance = 16 << 10

// A readCharge accounts for the memory of a readSet. Exact spans get only a part of the quota. A transaction that
// finds no room for them counts as having read the whole of each index, and fails only if even that does not fit.
type readCharge struct {
	account quota.Account
	bytes   int  // that the readSet takes; more than the account has if the quota is spent
	coarse  bool // it has only whole indexes, and gets no other spans
}

// spanBytes allows for the spare capacity of the slice that has the span.
func spanBytes(s shardapi.Span) int { return 2*int(unsafe.Sizeof(s)) + len(s.Start) + len(s.End) }

// chargeReads follows a change in the size of the readSet.
func (t *Txn) chargeReads() {
	c, q := &t.readCharge, t.db.readMemory
	if c.coarse || c.bytes <= readAllowance {
		c.settle()
		return
	}
	if share := q.Limit() / 4; int64(c.bytes) <= share && q.Free() >= share && c.settle() {
		return
	}
	c.coarse = true
	for id := range t.reads {
		t.widenReads(id)
	}
	c.settle()
}

// settle brings the account up to date, and reports whether the quota allowed it.
func (c *readCharge) settle() bool {
	more := c.bytes - c.account.Used()
	if more < 0 {
		c.account.Shrink(-more)
	}
	return more <= 0 || c.account.TryGrow(more)
}

// check comes before a read, so that only one read of a transaction can pass the quota.
func (c *readCharge) check() error {
	if c.settle() {
		return nil
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory for the reads of a SERIALIZABLE transaction").
		WithHint("Read fewer tables in one transaction, or give the node more --memory.")
}

// wholeIndexes returns a span for each index that some spans are in.
func wholeIndexes(spans []shardapi.Span) []shardapi.Span {
	whole := make([]shardapi.Span, len(spans))
	for i, s := range spans {
		whole[i].Index = s.Index
	}
	slices.SortFunc(whole, func(a, b shardapi.Span) int { return int(a.Index) - int(b.Index) })
	return slices.Clone(slices.CompactFunc(whole, func(a, b shardapi.Span) bool { return a.Index == b.Index }))
}
