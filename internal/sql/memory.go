package sql

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/quota"
)

const (
	// smallFootprint is the memory that a statement's tree and plan may take without a reservation.
	smallFootprint = 128 << 10

	// preparedAllowance is what a session may hold without drawing on the node's
	// quota, so that an ordinary session works however much the others hold.
	preparedAllowance = 32 << 10
)

// A largeReservation is the memory that a session holds for large statements
// during one call. A statement's tree and plan take about a hundred times the memory
// of its text. So a large one waits for its share of a quota before it is parsed,
// and no session keeps its tree between calls: see Statement.evict.
type largeReservation struct {
	quota *quota.Quota
	bytes int64
}

// reserveLarge waits for memory, if the footprint is large.
func (s *Session) reserveLarge(ctx context.Context, footprint int64) error {
	if footprint <= smallFootprint {
		return nil
	}
	err := s.Reserve(ctx, s.large.quota, "statement", footprint, s.MayHoldLocks() || s.large.bytes > 0)
	if err == nil {
		s.large.bytes += footprint
	}
	return err
}

// Reserve is admission.Reserve for memory that other sessions may hold while they wait for this one's locks.
func (s *Session) Reserve(ctx context.Context, q *quota.Quota, what string, bytes int64, working bool) error {
	switch b := &s.block; {
	case len(b.locks.named) > 0 || b.advisory.HoldsAny(): // the node does not know who waits for those
		return admission.ReserveForHolder(ctx, q, what, bytes, func() bool { return true })
	case b.txn != nil && b.txn.MayHoldLocks():
		return admission.ReserveForHolder(ctx, q, what, bytes, b.txn.MayBeAwaited)
	}
	return admission.Reserve(ctx, q, what, bytes, working)
}

// release ends a call that may have reserved memory. p is the portal that it ran, or nil.
func (r *largeReservation) release(p *Portal) {
	if r.bytes == 0 {
		return
	}
	if p != nil {
		p.dropPlan()
	}
	r.quota.Release(r.bytes)
	r.bytes = 0
}

// HeldQuota returns the quota of large statements if the running one holds some of it, or nil.
func (s *Session) HeldQuota() *quota.Quota {
	if s.large.bytes == 0 {
		return nil
	}
	return s.large.quota
}

// preparedMemory is a session's account for its prepared statements, portals and savepoints,
// which outlast the call that made them. The node's sessions share its quota.
type preparedMemory struct {
	quota.Account
	quota *quota.Quota
}

// fitsPlan reports whether the session may keep a tree and a plan of the given size.
// Those may fill only half of the quota, because they can be made again. The other
// half is for statements' texts and for portals, which cannot.
func (m *preparedMemory) fitsPlan(footprint int64) bool {
	return m.Used()+int(footprint) <= preparedAllowance || m.quota.Free()-footprint >= m.quota.Limit()/2
}

// charge adds to the account, or fails with 53200.
func (m *preparedMemory) charge(bytes int, what string) error {
	if m.TryGrow(bytes) {
		return nil
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory for %s", what).
		WithDetail("The prepared statements, open portals and savepoints of this node may use %d MB together.", m.quota.Limit()>>20).
		WithHint("Close some of them, or start the node with a larger --memory.")
}
