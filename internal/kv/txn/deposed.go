package txn

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// deposedPoll is how often a job's call to a leader looks whether that still leads.
const deposedPoll = 2 * time.Second

var errDeposed = fmt.Errorf("%w: another node leads the shard now", transport.ErrLost)

// untilDeposed is a method whose call counts as lost once its node names another leader. A job's step may
// take any time, so no timeout fits. But a node that is held by its disk would never end the call.
type untilDeposed[Req, Rep any] struct {
	method method[Req, Rep]
	shard  base.ShardID
}

func whileLeading[Req, Rep any](id base.ShardID, m method[Req, Rep]) method[Req, Rep] {
	return untilDeposed[Req, Rep]{m, id}
}

func (m untilDeposed[Req, Rep]) Call(ctx context.Context, t *transport.Transport, node base.NodeID, req *Req) (*Rep, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reply *Rep
	ended := make(chan error, 1)
	go func() { // a call to this node runs on its caller's goroutine
		var err error
		reply, err = m.method.Call(ctx, t, node, req)
		ended <- err
	}()
	for {
		select {
		case err := <-ended:
			return reply, err
		case <-time.After(deposedPoll):
		}
		answer, err := shardapi.IsLeaderMethod.Call(ctx, t, node, &shardapi.Reference{Shard: m.shard})
		if err == nil && answer.Redirected && answer.Leader != 0 && answer.Leader != node {
			return nil, errDeposed
		}
	}
}

// askForJob is ask for a step of a job.
func askForJob[Req, Rep any, P shardapi.Reply[Rep]](ctx context.Context, db *DB, id base.ShardID, m method[Req, Rep], req *Req) (*Rep, error) {
	return ask[Req, Rep, P](ctx, db, id, whileLeading(id, m), req)
}
