package lease

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/cluster/control"
)

// The version's publisher may have died before it had the version notarized.
func TestAVersionThatIsNotNotarizedServesOnlyTheCatalog(t *testing.T) {
	c := newCluster(t, 2*time.Second)
	plane := c.join()
	var silent atomic.Bool
	plane.SetNotaries(func(ctx context.Context, mark int64) (int64, error) {
		if silent.Load() {
			return 0, control.ErrNoNotaries
		}
		return plane.AnswerAsNotary(ctx, mark)
	})
	h := c.start(Config{Plane: plane})
	silent.Store(true)
	version := c.publish()
	c.eventually("the version", func() bool {
		hold, err := h.HoldCatalog(t.Context())
		hold.Release()
		return err == nil && hold.Schema.Version == version
	})
	for name, use := range map[string]func(context.Context) error{
		"Hold":         func(ctx context.Context) error { hold, err := h.Hold(ctx); hold.Release(); return err },
		"AwaitVersion": func(ctx context.Context) error { return h.AwaitVersion(ctx, version) },
		"Confirm":      func(ctx context.Context) error { return h.Confirm(ctx, true) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), brief/4)
		if use(ctx) == nil {
			t.Errorf("%s relies on the version", name)
		}
		cancel()
	}
	silent.Store(false)
	c.hold(h).Release()
}
