package control_test

import (
	"context"
	"testing"

	"ledgerline/internal/control"
	"ledgerline/internal/control/controltest"
)

func TestABurdenedNodeLeavesARoleToOthersButNotToNobody(t *testing.T) {
	t.Parallel()
	planes := controltest.Start(t).Found(4, control.Config{})
	won := make(chan *control.Plane, 2)
	stand := func(p *control.Plane, role string) (stop func()) {
		stop = control.Spawn(func(ctx context.Context) {
			p.LeadApart(ctx, role, func(ctx context.Context, _ control.Term) {
				won <- p
				<-ctx.Done()
			})
		})
		t.Cleanup(stop)
		return stop
	}
	stand(planes[0], "first")
	<-won
	if planes[0].WouldShoulder() || !planes[1].WouldShoulder() {
		t.Error("only the node that has a role should stand back")
	}
	stand(planes[0], "second")
	<-won
}
