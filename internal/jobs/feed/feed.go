// Package feed is the change feed: the rows that transactions have changed, in the order of their commits.
//
// A publication says which tables (publication.go), and a slot how far a consumer has come (slot.go). Both are
// records in etcd, so any node can serve any consumer. A Reader takes one period after another. It gathers the
// period's changes from all shards (gather.go), and sorts them by time (order.go).
//
// Invariants:
//
//  1. A position is a timestamp. What follows it depends only on the stored versions, the catalog's history and
//     the publications. So a consumer can go on from any position, on any node.
//  2. The commits of one timestamp are one transaction of the feed.
//  3. A slot keeps the GC safe point at its position, within limits. Once that has passed it, reading fails.
//  4. Each table has one definition throughout a period. If its rows then move to another primary index,
//     as in a TRUNCATE, the period ends with the removal of the old rows and the insertion of the new (replace.go).
//  5. A consumer gets every write. Where a commit's outcome would hide one, the commit has also stored a transcript,
//     which is sent in its place (transcript.go). A backup needs only the outcomes, and ignores that.
package feed

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/storage/spool"
)

// MaxRecords bounds the slots, and likewise the publications.
const MaxRecords = 64

// A Service is one node's access to the change feed.
type Service struct {
	Plane  *control.Plane
	Clock  *clock.Clock
	Leases *lease.Holder
	Txns   *txn.DB
	Memory *quota.Quota
	Spill  *spool.Space

	known knownPublications
}

// list returns the records under a prefix.
func list[R any](ctx context.Context, s *Service, prefix string) ([]R, error) {
	reply, err := control.RetryIdempotent(s.Plane.Txn(ctx).Then(clientv3.OpGet(prefix, clientv3.WithPrefix())).Commit)
	if err != nil {
		return nil, err
	}
	stored := reply.Responses[0].GetResponseRange().Kvs
	records := make([]R, len(stored))
	for i, kv := range stored {
		if err := json.Unmarshal(kv.Value, &records[i]); err != nil {
			return nil, fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
	}
	return records, nil
}

// update replaces a record by what change makes of it. Nil stands for none, and change may be called several times.
func update[R any](ctx context.Context, s *Service, prefix, name string, change func(*R) (*R, error)) error {
	for key := prefix + name; ; {
		read, err := control.RetryIdempotent(s.Plane.Txn(ctx).Then(clientv3.OpGet(key), clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Commit)
		if err != nil {
			return err
		}
		var record *R
		var revision int64
		for _, kv := range read.Responses[0].GetResponseRange().Kvs {
			revision, err = kv.ModRevision, json.Unmarshal(kv.Value, &record)
		}
		if err == nil {
			record, err = change(record)
		}
		write := clientv3.OpDelete(key)
		switch {
		case err != nil:
			return err
		case record != nil && revision == 0 && read.Responses[1].GetResponseRange().Count >= MaxRecords:
			return pgerr.New(pgerr.ProgramLimitExceeded, "there can be at most %d replication slots, and as many publications", MaxRecords)
		case record != nil:
			value, _ := json.Marshal(record) // it has only plain fields
			write = clientv3.OpPut(key, string(value))
		}
		fault.Reach("feed.updating")
		reply, err := s.Plane.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(write).Commit()
		if err != nil && (ctx.Err() != nil || pgerr.Is(err, pgerr.CannotConnectNow)) { // either code would say that nothing was done
			return pgerr.New(pgerr.CompletionUnknown, "the replication slot or publication may have changed: %v", err)
		}
		if err != nil || reply.Succeeded {
			return err
		}
	}
}
