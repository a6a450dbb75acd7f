package control

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control/member"
)

// A role's leader holds a lease, which it renews by rewriting the role's key several times a term.
// A candidate that sees the key unchanged for a whole term takes the role over. Each measures that
// time on its own raw clock. etcd's own leases are not used, because they all restart when etcd's
// leader changes, and that is just when a role's leader is most likely to have died too.
const (
	rolesPrefix = "roles/"

	// termLength counts from before the leader sends a renewal.
	termLength    = 1900 * time.Millisecond
	renewInterval = 400 * time.Millisecond
	// takeoverWait counts from after a candidate reads that renewal. The excess
	// over termLength is far more than two clocks can drift apart.
	takeoverWait = 2 * time.Second
	// stepDownWait is how long past its term a leader that cannot reach etcd keeps working. Often
	// it is etcd that is down, and then no other candidate can win.
	stepDownWait = 3 * time.Second

	// The first nodes, which embed etcd, and eagerCandidates more poll a role every pollInterval.
	// The next eagerCandidates poll half as often, the next a third as often, and so on. etcd's
	// load then grows only with the logarithm of the number of nodes.
	eagerCandidates = 5
	pollInterval    = 400 * time.Millisecond
)

// A roleRecord is the value of a role's key.
type roleRecord struct {
	Node   base.NodeID // 0 once released
	Number uint64
}

// A Term is one node's period as the leader of a role.
type Term struct {
	Number uint64 // rises with each term of the role

	key, value string
	until      *atomic.Int64 // a rawtime.Instant
}

// Guard holds, in an etcd transaction, only if no later term has begun.
func (t Term) Guard() clientv3.Cmp { return clientv3.Compare(clientv3.Value(t.key), "=", t.value) }

// Until returns the instant before which no later term can begin, as long as
// the function that was given the term has not returned. Renewals extend it.
func (t Term) Until() rawtime.Instant { return rawtime.Instant(t.until.Load()) }

// Lead campaigns for a role until ctx ends. For each term that it wins it calls
// lead, with a context that ends when the term is found to be lost. That may be
// late, so each of lead's writes must carry the term's Guard. If lead returns,
// the role is released at once.
func (p *Plane) Lead(ctx context.Context, role string, lead func(context.Context, Term)) {
	held := member.Roles.WithLabelValues(role)
	for {
		term, won := p.campaign(ctx, rolesPrefix+role)
		if !won {
			return
		}
		slog.Info("leading", "role", role, "term", term.Number)
		held.Inc()
		p.serve(ctx, term, lead)
		held.Dec()
		// Pause for longer than another candidate's poll, in case this node is at fault.
		if !async.Sleep(ctx, 2*pollInterval) {
			return
		}
	}
}

// Leader returns the node that last won a role and has not released it, or 0.
// It asks only one member of etcd, so it may be a moment behind.
func (p *Plane) Leader(ctx context.Context, role string) (base.NodeID, error) {
	var current roleRecord
	_, err := p.getJSON(ctx, rolesPrefix+role, &current, clientv3.WithSerializable())
	return current.Node, err
}

// campaign returns a new term, unless ctx ends first.
func (p *Plane) campaign(ctx context.Context, key string) (term Term, won bool) {
	poll := pollInterval * time.Duration(max(1, p.rank/eagerCandidates))
	var seen int64 // the key's revision
	seenAt := rawtime.Now()
	// Eager candidates poll first, or all nodes would try to take a new cluster's roles at once.
	for pause := poll - pollInterval; async.Sleep(ctx, pause); {
		pause = poll
		// A stale answer is harmless, as the takeover compares revisions.
		reply, err := p.Get(ctx, key, clientv3.WithSerializable())
		if err != nil {
			continue
		}
		// The record and its revision must come from one answer. A member that is still fetching the
		// log may say that there is no record, and then the revision to compare with is 0.
		var current roleRecord
		var revision int64
		if len(reply.Kvs) > 0 {
			revision = reply.Kvs[0].ModRevision
			if json.Unmarshal(reply.Kvs[0].Value, &current) != nil {
				continue
			}
		}
		if revision != seen {
			seen, seenAt = revision, rawtime.Now()
			if current.Node != 0 {
				continue // the leader has just renewed, so the next poll need not come early
			}
		}
		if left := takeoverWait - rawtime.Now().Sub(seenAt); current.Node != 0 && left > 0 {
			pause = min(poll, left)
			continue
		}
		next := roleRecord{Node: p.self.ID, Number: current.Number + 1}
		term = Term{Number: next.Number, key: key, value: encode(next), until: new(atomic.Int64)}
		won, _ = p.extend(ctx, term, clientv3.Compare(clientv3.ModRevision(key), "=", seen))
		if won {
			return term, true
		}
	}
	return Term{}, false
}

// extend writes the term's key if the condition holds, and extends the term.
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

	shutdown, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	p.Txn(shutdown).If(term.Guard()).Then(putJSON(term.key, roleRecord{Number: term.Number})).Commit()
}

func (p *Plane) renew(ctx context.Context, term Term) {
	for pause := renewInterval; async.Sleep(ctx, pause); {
		sent := time.Now()
		attempt, cancel := context.WithTimeout(ctx, stepDownWait)
		held, err := p.extend(attempt, term, term.Guard())
		cancel()
		switch {
		case held:
			pause = renewInterval - time.Since(sent) // the term counts from then too
		case err == nil || rawtime.Now().Sub(term.Until()) > stepDownWait:
			return
		default:
			pause = retryInterval
		}
	}
}
