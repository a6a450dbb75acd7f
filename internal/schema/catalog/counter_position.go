package catalog

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control/etcdclient"
)

// A restore takes a counter from its first Former after the moment, or else from the next backup. That repeats no value
// if the counter has only gone forward in between. So each write that may do anything else stores the old Position:
//
//   - setval, in the transaction that sets the counter, or before the version that does;
//   - a version that gives the sequence other options, restarts it or drops it;
//   - a reservation from a sequence that cycles. To record only the wrap would leave a restore no value before it.

// A node records so many reservations of one cycling sequence at once, which covers the end of any lap, and then so
// many a second. A restore of a sequence that goes round faster is up to that interval late.
const cycleRecordsAtOnce, cycleRecordsPerSecond = 1024, 2

// A Position says how far a counter had come. No value that had been handed out is beyond it.
type Position struct {
	Sequence SequenceID
	Last     int64
	Called   bool `json:",omitzero"`
	// Revision is that of the counter's key. It orders the records of writers that have raced, where their times may not.
	Revision int64 `json:",omitzero"`
}

// mayRecordCycle reports whether the next reservation of a cycling sequence is to be recorded.
func (b *block) mayRecordCycle() bool {
	if b.cycleRecords == nil {
		b.cycleRecords = rate.NewLimiter(cycleRecordsPerSecond, cycleRecordsAtOnce)
	}
	return b.cycleRecords.Allow()
}

// passedTime returns a time above every commit that ended before the call, and below every one that begins after it.
func (s *Sequences) passedTime(ctx context.Context) (base.Timestamp, error) {
	if err := s.clock.Confirm(ctx); err != nil {
		return 0, err
	}
	now, err := s.clock.Now()
	if err != nil {
		return 0, err
	}
	return now.Latest, s.clock.WaitPast(ctx, now.Latest)
}

// Positions reads the counters of some sequences as etcd has them, with all that nodes have reserved.
func Positions(ctx context.Context, etcd clientv3.KV, sequences []*Sequence) (all []Position, err error) {
	for some := range slices.Chunk(sequences, etcdclient.MaxTxnOps) {
		var reads []clientv3.Op
		for _, sequence := range some {
			reads = append(reads, clientv3.OpGet(sequence.ID.key()))
		}
		reply, err := etcd.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return nil, err
		}
		for i, sequence := range some {
			c, revision, err := decodeCounter(sequence, reply.Responses[i].GetResponseRange().Kvs)
			if err != nil {
				return nil, err
			}
			all = append(all, Position{sequence.ID, c.Last, c.Called, revision})
		}
	}
	return all, nil
}

// Redirected returns the sequences of the schema before an edit that the edit sets, gives other options, restarts or drops.
func (e *Edit) Redirected(before *Schema) (sequences []*Sequence) {
	for _, id := range slices.Sorted(maps.Keys(e.setvals)) {
		if found, ok := before.SequenceWith(id); ok {
			sequences = append(sequences, found.Sequence)
		}
	}
	for _, id := range e.changed {
		options := map[SequenceID]string{}
		for next := range e.next.sequencesOf(e.next.tables[id]) {
			options[next.ID] = next.Options()
		}
		for old := range before.sequencesOf(before.tables[id]) {
			if options[old.ID] != old.Options() && e.setvals[old.ID] == nil && !before.IsTemporary(old.Record.Namespace) {
				sequences = append(sequences, old.Sequence)
			}
		}
	}
	return sequences
}
