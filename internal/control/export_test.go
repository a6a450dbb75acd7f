package control

import (
	"context"
	"time"
)

func (p *Plane) AwaitFounders(ctx context.Context, patience time.Duration) ([]Node, error) {
	return p.awaitFounders(ctx, patience)
}
