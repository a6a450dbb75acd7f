package control_test

import (
	"context"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
)

// An emptyMemberReader answers its second read of a role as a member would that has yet to fetch the log.
type emptyMemberReader struct {
	clientv3.KV
	reads *atomic.Int32
}

func (r emptyMemberReader) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if key == "roles/role" && r.reads.Add(1) == 2 {
		return new(clientv3.GetResponse), nil
	}
	return r.KV.Get(ctx, key, options...)
}

// The trap: a candidate reads the role's record, and then hears from an empty member that there is
// none. If it kept the first answer's revision, it would take the role at once, and in term 1 again.
func TestTrapAnEmptyMemberDoesNotMakeARoleLookFree(t *testing.T) {
	t.Parallel()
	planes := controltest.Start(t).Found(2, control.Config{})
	terms := make(chan control.Term, 2)
	campaign := func(p *control.Plane) {
		t.Cleanup(async.Spawn(func(ctx context.Context) {
			p.Lead(ctx, "role", func(ctx context.Context, term control.Term) {
				terms <- term
				<-ctx.Done()
			})
		}))
	}
	campaign(planes[0])
	first := <-terms
	planes[0].Close() // so that the revision stays as it is
	campaign(planes[1].WithKV(emptyMemberReader{planes[1].KV, new(atomic.Int32)}))
	second := <-terms
	if early := first.Until().Sub(rawtime.Now()); early > 0 || second.Number <= first.Number {
		t.Errorf("term %d began %v before the end of term %d", second.Number, early, first.Number)
	}
}
