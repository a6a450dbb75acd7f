package system

import (
	"context"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Nothing in the database needs a transaction's id, so a transaction has one only once it asks. The id is a cluster
// time whose low bits are the node's, which makes it unique. It is returned only when that time has passed, so ids rise
// in real-time order, across nodes and restarts.

// nodeBits hold any node that can have an activity.PID.
const nodeBits = 15

type transactionIDs struct {
	mu   sync.Mutex
	last base.Timestamp
}

func (ids *transactionIDs) next(ctx context.Context, c Cluster) (base.Timestamp, error) {
	now, err := c.Jobs.Clock.Now()
	if err != nil {
		return 0, err
	}
	ids.mu.Lock()
	id := (max(ids.last, now.Latest)>>nodeBits+1)<<nodeBits | base.Timestamp(c.Plane.Self())
	ids.last = id
	ids.mu.Unlock()
	return id, c.Jobs.Clock.WaitPast(ctx, id)
}

func (c Cluster) transactionIDFunctions() []*expr.Func {
	ids := new(transactionIDs)
	current := func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
		own := sessionOf(env).TransactionID()
		if *own == 0 {
			id, err := ids.next(env.Context, c)
			if err != nil {
				return datum.Null, err
			}
			*own = id
		}
		return integer(*own), nil
	}
	return []*expr.Func{
		{Name: "pg_current_xact_id", Result: datum.XID8.Type(), Volatility: expr.Stable, Eval: current},
		{Name: "txid_current", Result: datum.Int8.Type(), Volatility: expr.Stable, Eval: current},
	}
}
