package control

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control/member"
	"ledgerline/internal/rawtime"
	"ledgerline/internal/transport"
)

// A leader rewrites its role's key several times a term. A candidate that sees
// the key unchanged for a whole term takes it over. Each times that on its own
// clock. etcd's leases would not do: they all start again when etcd's leader
// changes, which is just when a role's leader is most likely to have died too.
const (
	rolesPrefix = "roles/"

	// termLength counts from before the leader sends a renewal.
	termLength    = 1900 * time.Millisecond
	renewInterval = 400 * time.Millisecond
	// takeoverWait counts from after a candidate reads that renewal. The excess
	// over termLength is far more than two clocks can drift apart.
	takeoverWait = 2 * time.Second
	// abdicationWait is how long past its term a leader that cannot reach etcd
	// keeps its work going. It is often etcd that is down, and no rival can win.
	abdicationWait = 3 * time.Second

	// The first nodes, which embed etcd, and eagerCandidates more look at a role
	// every pollInterval, the next as many half as often, and so on. etcd's load
	// then grows only with the logarithm of the number of nodes.
	eagerCandidates = 5
	pollInterval    = 400 * time.Millisecond
)

// A tenure is the value of a role's key.
type tenure struct {
	Node   transport.NodeID // 0 once released
	Number uint64
}

// A Term is one node's spell as the leader of a role.
type Term struct {
	Number uint64 // rises with each term of the role

	key, value string
	until      *atomic.Int64 // a rawtime.Instant
}

// Guard holds, in an etcd transaction, only if no later term has begun.
func (t Term) Guard() clientv3.Cmp { return clientv3.Compare(clientv3.Value(t.key), "=", t.value) }

// Until returns the instant before which no later term can begin, as long as
// the function that was given the term has not returned. Renewals move it on.
func (t Term) Until() rawtime.Instant { return rawtime.Instant(t.until.Load()) }

// Lead campaigns for a role until ctx ends. For each term that it wins it calls
// lead, with a context that ends when the term is found to be lost. That may be
// late, so each of lead's writes must carry the term's Guard. If lead returns,
// the role is released at once.
func (p *Plane) Lead(ctx context.Context, role string, lead func(context.Context, Term)) {
	p.lead(ctx, role, false, lead)
}

func (p *Plane) lead(ctx context.Context, role string, burden bool, lead func(context.Context, Term)) {
	held := member.Roles.WithLabelValues(role)
	for {
		term, won := p.campaign(ctx, rolesPrefix+role, burden)
		if !won {
			return
		}
		slog.Info("leading", "role", role, "term", term.Number)
		held.Inc()
		p.serve(ctx, term, lead)
		if held.Dec(); burden {
			p.burdens.Add(-1)
		}
		// Longer than a rival's poll, in case the trouble is with this node.
		if !Sleep(ctx, 2*pollInterval) {
			return
		}
	}
}

// Leader returns the node that last won a role and has not released it, or 0.
// It asks only one member of etcd, so it may be a moment behind.
func (p *Plane) Leader(ctx context.Context, role string) (transport.NodeID, error) {
	var current tenure
	_, err := p.getJSON(ctx, rolesPrefix+role, &current, clientv3.WithSerializable())
	return current.Node, err
}

// campaign returns a new term, unless ctx ends first.
func (p *Plane) campaign(ctx context.Context, key string, burden bool) (term Term, won bool) {
	poll := pollInterval * time.Duration(max(1, p.rank/eagerCandidates))
	var seen int64 // the key's revision
	seenAt := rawtime.Now()
	// The eager look first, or all would find a new cluster's roles free at once.
	for pause := poll - pollInterval; Sleep(ctx, pause); {
		pause = poll
		// A stale answer is harmless, as the takeover compares revisions.
		reply, err := p.Get(ctx, key, clientv3.WithSerializable())
		if err != nil {
			continue
		}
		var current tenure
		if len(reply.Kvs) > 0 {
			if kv := reply.Kvs[0]; json.Unmarshal(kv.Value, &current) != nil {
				continue
			} else if kv.ModRevision != seen {
				if seen, seenAt = kv.ModRevision, rawtime.Now(); current.Node != 0 {
					continue // it is alive: no reason to look again sooner than usual
				}
			}
		}
		free := rawtime.Now().Sub(seenAt)
		if current.Node != 0 {
			free -= takeoverWait
		}
		if free < 0 {
			pause = min(poll, -free)
			continue
		}
		if burden && !p.shoulder(free) {
			pause = standBack - free
			continue
		}
		next := tenure{Node: p.self.ID, Number: current.Number + 1}
		term = Term{Number: next.Number, key: key, value: encode(next), until: new(atomic.Int64)}
		if won, _ := p.extend(ctx, term, clientv3.Compare(clientv3.ModRevision(key), "=", seen)); won {
			return term, true
		} else if burden {
			p.burdens.Add(-1)
		}
	}
	return Term{}, false
}

// extend writes the term's key if the condition holds, and moves its end on.
func (p *Plane) extend(ctx context.Context, term Term, condition clientv3.Cmp) (held bool, err error) {
	sent := rawtime.Now()
	reply, err := p.Txn(ctx).If(condition).Then(clientv3.OpPut(term.key, term.value)).Commit()
	if err != nil || !reply.Succeeded {
		return false, err
	}
	term.until.Store(int64(sent.Add(termLength)))
	return true, nil
}

// serve runs lead, and renews the term until lead returns or the term is lost.
func (p *Plane) serve(ctx context.Context, term Term, lead func(context.Context, Term)) {
	ctx, end := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		defer end()
		p.renew(ctx, term)
	})
	lead(ctx, term)
	end()
	renewing.Wait()

	farewell, cancel := context.WithTimeout(context.Background(), farewellTimeout)
	defer cancel()
	p.Txn(farewell).If(term.Guard()).Then(putJSON(term.key, tenure{Number: term.Number})).Commit()
}

func (p *Plane) renew(ctx context.Context, term Term) {
	for pause := renewInterval; Sleep(ctx, pause); {
		attempt, cancel := context.WithTimeout(ctx, abdicationWait)
		held, err := p.extend(attempt, term, term.Guard())
		cancel()
		switch {
		case held:
			pause = renewInterval
		case err == nil || rawtime.Now().Sub(term.Until()) > abdicationWait:
			return
		default:
			pause = retryInterval
		}
	}
}
