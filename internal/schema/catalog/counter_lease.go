package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
)

const (
	// servingLease is how long the sequences of a node that has died are without a server.
	servingLease = 1500 * time.Millisecond
	// renewAfter leaves the rest of the lease for an election in etcd.
	renewAfter = 300 * time.Millisecond
)

// leaseKey has the end of a node's lease, which covers all the sequences that it serves.
func leaseKey(node base.NodeID) string { return fmt.Sprint("sequence-leases/", node) }

// A serverLease is renewed only while requests come.
type serverLease struct {
	etcd clientv3.KV
	key  string

	mu       sync.Mutex
	until    base.Timestamp
	served   base.Timestamp // the latest time that it has covered
	revision int64          // of the key, as this process last wrote it
	term     uint64         // rises when another has written the key, so that the node may have been deposed
	renewal  *renewal       // the one under way
	closed   bool
}

type renewal struct {
	done chan struct{}
	err  error
}

var errStopping = errors.New("the node is stopping")

// cover returns once the lease ends after a time. An assignment that is read afterwards holds for as long as the term stays the same.
func (l *serverLease) cover(ctx context.Context, t base.Timestamp) (term uint64, err error) {
	for {
		l.mu.Lock()
		if l.closed {
			l.mu.Unlock()
			return 0, errStopping
		}
		if l.renewal == nil && t.Add(servingLease-renewAfter) > l.until {
			l.renewal = &renewal{done: make(chan struct{})}
			go l.renew(l.renewal, l.revision, t.Add(servingLease))
		}
		term, covered, renewal := l.term, t < l.until, l.renewal
		if covered {
			l.served = max(l.served, t)
		}
		l.mu.Unlock()
		if covered {
			return term, nil
		}
		select {
		case <-renewal.done:
			if renewal.err != nil {
				return 0, renewal.err
			}
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (l *serverLease) renew(r *renewal, known int64, until base.Timestamp) {
	ctx, cancel := context.WithTimeout(context.Background(), serverTimeout)
	defer cancel()
	revision, err := l.write(ctx, known, until)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		if revision.interrupted || l.term == 0 {
			l.term++
		}
		l.until, l.revision = until, revision.number
	}
	l.renewal, r.err = nil, err
	close(r.done)
}

type leaseWrite struct {
	number      int64
	interrupted bool // the key had another revision than the known one
}

// write never shortens the lease: a write that etcd applies late fails its comparison.
func (l *serverLease) write(ctx context.Context, known int64, until base.Timestamp) (w leaseWrite, err error) {
	for {
		reply, err := l.etcd.Txn(ctx).If(unchanged(l.key, known)).Then(putRecord(l.key, until)).Else(clientv3.OpGet(l.key)).Commit()
		if err != nil {
			return w, err
		}
		if reply.Succeeded {
			w.number = reply.Header.Revision
			return w, nil
		}
		w.interrupted, known = true, 0
		for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
			var stored base.Timestamp
			if err := json.Unmarshal(kv.Value, &stored); err != nil {
				return w, err
			}
			known, until = kv.ModRevision, max(until, stored)
		}
	}
}

// Close ends the node's lease, so that others can serve its sequences at once.
func (s *Sequences) Close() {
	l := &s.lease
	l.mu.Lock()
	l.closed = true
	revision, served := l.revision, l.served
	l.mu.Unlock()
	if revision != 0 {
		ctx, cancel := context.WithTimeout(context.Background(), renewAfter)
		defer cancel()
		_, _ = l.etcd.Txn(ctx).If(unchanged(l.key, revision)).Then(putRecord(l.key, served)).Commit() // otherwise it ends by itself
	}
}
