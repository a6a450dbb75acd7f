package change

import (
	"cmp"
	"context"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
)

const (
	// maxActiveJobs bounds the owner's memory and its rereading of the records.
	maxActiveJobs = 256
	// queueBytes lowers that bound for a job with a large definition, to the number
	// of jobs of its size that would fit.
	queueBytes = 8 << 20
	// maxTextBytes bounds each text in a job's record: its statement, its profile,
	// what it waits for, and each field of its error. Any of them can quote a value.
	maxTextBytes = 2048
	// batchBytes is the size at which a catalog version takes no further job's transition. The
	// largest transition then still fits in the same request to etcd.
	batchBytes = etcdclient.MaxRequestBytes - etcdclient.MaxValueBytes

	// maxEndedJobs is how much history ledgerline.jobs shows.
	maxEndedJobs = 1000
	// maxDuplicateLists is how many failed builds keep their lists of duplicates.
	maxDuplicateLists = 100
)

// putAt returns the write that stores the job under a prefix. Every write of a record
// comes from here and has its texts clipped, so a job that was small enough to be
// recorded stays small enough to be failed, rolled back and ended.
func (j *job) putAt(prefix string) clientv3.Op {
	stored := *j
	texts := []*string{&stored.Statement, &stored.Profile}
	if j.Error != nil {
		e := *j.Error
		stored.Error = &e
		texts = append(texts, &e.Message, &e.Detail, &e.Hint, &e.Where, &e.Table, &e.Column, &e.Constraint)
	}
	for _, text := range texts {
		*text = clip(*text, maxTextBytes)
	}
	return putJSON(j.ID.key(prefix), stored)
}

// clip shortens text to at most limit bytes and an ellipsis.
func clip(text string, limit int) string {
	const ellipsis = "..."
	if len(text) <= limit+len(ellipsis) {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + ellipsis
}

// transitionBytes estimates what the job's next transition writes: its record and its table.
func (j *job) transitionBytes(s *catalog.Schema) int {
	indexed, _ := s.Index(j.indexName())
	size := len(j.put().ValueBytes())
	if t := cmp.Or(s.TableByID(j.Table), s.Table(j.indexName()), indexed); t != nil {
		size += s.StoredBytes(t.ID)
	}
	return size + j.rules().extraBytes(s)
}

// transitionOps bounds the writes of the job's next transition.
func (j *job) transitionOps() int {
	return 2 + 3*j.rules().objects()
}

// Restricted returns Jobs for a user that is no superuser, whose TRUNCATEs and changes of password may
// fill only a part of the queue. If they could fill it all, they would keep out the REVOKE that stops them.
func (js *Jobs) Restricted() *Jobs {
	restricted := *js
	restricted.restricted = true
	return &restricted
}

// queueLimit returns how many jobs may be active, this one included. Drops have a higher limit, so
// that other jobs cannot keep them out.
func (js *Jobs) queueLimit(j *job) int64 {
	switch {
	case j.Kind == noteLoss: // the others may all be waiting for the shard that waits for this one
		return 3 * maxActiveJobs
	case js.restricted:
		return maxActiveJobs / 2
	case j.rules().removes():
		return 2 * maxActiveJobs
	}
	return int64(max(1, min(maxActiveJobs, queueBytes/len(j.put().ValueBytes()))))
}

func errQueueFull(limit int64) error {
	return pgerr.New(pgerr.ProgramLimitExceeded, "too many schema changes are under way: the limit for this one is %d", limit).
		WithHint("Wait for some of those in ledgerline.jobs, or cancel them.")
}

// trimHistory keeps the records of ended jobs within their bounds, until ctx ends. It
// runs apart from the removal of dropped indexes, which can wait long for a shard.
func (o *owner) trimHistory(ctx context.Context) {
	for async.Sleep(ctx, gcInterval) {
		o.trim(ctx, endedPrefix, maxEndedJobs)
		o.trim(ctx, duplicatesPrefix, maxDuplicateLists)
	}
}

// trim deletes the oldest keys under a prefix until keep are left. If etcd fails,
// the rest waits for the next call.
func (o *owner) trim(ctx context.Context, prefix string, keep int64) {
	reply, err := o.Plane.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil || reply.Count < keep+maxDeletesPerTxn {
		return
	}
	reply, err = o.Plane.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend), clientv3.WithLimit(reply.Count-keep))
	if err != nil {
		return
	}
	for some := range slices.Chunk(reply.Kvs, maxDeletesPerTxn) {
		var ops []clientv3.Op
		for _, kv := range some {
			ops = append(ops, clientv3.OpDelete(string(kv.Key)))
		}
		if _, err := o.write(ctx, nil, ops...); err != nil {
			return
		}
	}
}
