package backfill

import (
	"context"
	"time"
)

// turnRecheck is how soon a waiting sort notices that the pace has risen.
const turnRecheck = 50 * time.Millisecond

// awaitTurn lets a job have only as many sorts under way as the pace can keep
// busy. Sorts that shared a core would all end together, and their ingests,
// which cannot be cut into slices, would hit the foreground in one burst.
func (j *job) awaitTurn() error {
	for !j.takeTurn() {
		select {
		case <-j.turnEnded:
		case <-time.After(turnRecheck):
		case <-j.ctx.Done():
			return context.Cause(j.ctx)
		}
	}
	return nil
}

func (j *job) takeTurn() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.fullPace.Load() && float64(j.turns) >= j.service.governor.Cores() {
		return false
	}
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
