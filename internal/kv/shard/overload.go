package shard

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/resource/admission"
)

// freeKeys is how many keys a scan passes before it counts as long. Reads by key and short scans never meet a shard's gate.
const freeKeys = 128

type deadlineKey struct{}

// withDeadline notes how long a request's statement has left, unless that is 0. The gateway still ends the request.
func withDeadline(ctx context.Context, left time.Duration) context.Context {
	if left == 0 {
		return ctx
	}
	return context.WithValue(ctx, deadlineKey{}, time.Now().Add(left))
}

// deadlineOf returns what withDeadline has noted, or the zero time.
func deadlineOf(ctx context.Context) time.Time {
	deadline, _ := ctx.Value(deadlineKey{}).(time.Time)
	return deadline
}

// A gatePass is one page's dealings with its shard's gate.
type gatePass struct {
	gate  *admission.Gate // nil if the page is subject to none
	long  time.Time       // when the page turned out to be long
	leave func()          // nil unless it has a place
}

// mustEnter is called whenever a page has turned out to be long. It reports whether the page has to stop, and enter.
func (p *gatePass) mustEnter() bool {
	if p.gate == nil || p.leave != nil {
		return false
	}
	if p.long.IsZero() {
		p.long = time.Now()
	}
	return p.gate.IsClosed()
}

func (p *gatePass) enter(ctx context.Context, at base.Timestamp) (err error) {
	p.leave, err = p.gate.Enter(ctx, at, deadlineOf(ctx))
	return err
}

// end takes the page's error.
func (p *gatePass) end(ctx context.Context, err error) {
	if p.leave != nil {
		p.leave()
	}
	if err != nil && ctx.Err() != nil && !p.long.IsZero() {
		p.gate.NoteGiveUp(time.Since(p.long))
	}
}
