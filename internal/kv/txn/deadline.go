package txn

import (
	"context"
	"time"

	"ledgerline/internal/base/wire"
)

// timeLeft returns how long a client's statement has until its timeout, for a leader that may be overloaded. It is 0 if there is no limit.
func (db *DB) timeLeft(ctx context.Context) time.Duration {
	deadline, limited := ctx.Deadline()
	if !limited || ctx.Value(clientKey{}) == nil || db.version != nil && db.version() < wire.V7 {
		return 0
	}
	return max(time.Until(deadline), 1)
}
