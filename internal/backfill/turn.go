package backfill

import (
	"context"
	"slices"
	"time"

	"ledgerline/internal/store"
)

// turnRecheck is how soon a waiting sort notices that the pace has risen.
const turnRecheck = 10 * time.Millisecond

// awaitTurn lets a job have only as many sorts under way as the pace can keep
// busy. Sorts that shared a core would all end together, and their ingests,
// which cannot be cut into slices, would hit the foreground in one burst.
// The lowest shard goes first, so that its replicas finish at about one time.
func (j *job) awaitTurn(shard store.ShardID) error {
	j.mu.Lock()
	j.waiting = append(j.waiting, shard)
	slices.Sort(j.waiting)
	j.mu.Unlock()
	for !j.takeTurn(shard) {
		select {
		case <-j.turnEnded:
		case <-time.After(turnRecheck):
		case <-j.ctx.Done():
			return context.Cause(j.ctx)
		}
	}
	return nil
}

func (j *job) takeTurn(shard store.ShardID) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.fullPace.Load() && float64(j.turns) >= j.service.governor.Cores() {
		return false
	}
	if shard != j.waiting[0] {
		return false
	}
	j.waiting = j.waiting[1:]
	j.turns++
	return true
}

func (j *job) endTurn() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.turns--
	select {
	case j.turnEnded <- struct{}{}:
	default:
	}
}
