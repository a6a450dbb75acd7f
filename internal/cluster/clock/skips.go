package clock

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
)

// A cold start follows the wall clock, and cannot tell a long outage from a clock that is fast. It also
// begins above the timestamp limit, as does a time quorum whose members have restarted. So etcd lists the time that
// may have been skipped, and it does not count toward how long old versions of rows are kept.

// skipPrefix is followed by the time to which a cold start skipped. The value is the one that it skipped from.
const skipPrefix = "clock/skips/"

type skip struct {
	from, to base.Timestamp
	revision int64 // of etcd, at which it was recorded
}

// Skips are the stretches of cluster time that may not have passed, the earliest first.
type Skips []skip

func skipKey(to base.Timestamp) string { return fmt.Sprintf("%s%019d", skipPrefix, to) }

// skipPast returns the skip to a time from the moment at which a timestamp limit was set.
func skipPast(limit, to base.Timestamp) skip {
	if limit == 0 {
		return skip{}
	}
	return skip{from: limit.Add(-atMost(sampleLifetime) - limitHeadroom), to: to}
}

// record returns the writes that must precede any use of the time after the skip.
func (s skip) record() []clientv3.Op {
	if s.from == 0 || s.to <= s.from+1 {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(skipKey(s.to), fmt.Sprint(int64(s.from)))}
}

// coldStartKey has the time at which the last cold start began. It outlasts that start's skip.
const coldStartKey = "clock/cold-start"

// recordColdStart is record for the skip of a new term, which is zero unless that has started cold.
func (s skip) recordColdStart() []clientv3.Op {
	if s.to == 0 {
		return nil
	}
	return append(s.record(), clientv3.OpPut(coldStartKey, fmt.Sprint(int64(s.to))))
}

// LastColdStart returns 0 if there has been none since the cluster was founded.
func LastColdStart(ctx context.Context, kv clientv3.KV) (at base.Timestamp, _ error) {
	reply, err := kv.Get(ctx, coldStartKey)
	if err == nil && len(reply.Kvs) > 0 {
		_, err = fmt.Sscanf(string(reply.Kvs[0].Value), "%d", &at)
	}
	return at, err
}

// LoadSkips returns all that precede a time which the caller has already.
func LoadSkips(ctx context.Context, kv clientv3.KV) (skips Skips, _ error) {
	reply, err := kv.Get(ctx, skipPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	for _, stored := range reply.Kvs {
		s := skip{revision: stored.ModRevision}
		if _, err := fmt.Sscanf(fmt.Sprintf("%s %s", stored.Key, stored.Value), skipPrefix+"%d %d", &s.to, &s.from); err != nil {
			return nil, fmt.Errorf("etcd key %s: %w", stored.Key, err)
		}
		skips = append(skips, s)
	}
	return skips, nil
}

// Forget deletes those that ended before a time.
func (skips Skips) Forget(ctx context.Context, kv clientv3.KV, before base.Timestamp) (err error) {
	if len(skips) > 0 && skips[0].to < before {
		_, err = kv.Delete(ctx, skipPrefix, clientv3.WithRange(skipKey(before)))
	}
	return err
}

// Since returns how much was skipped after a revision of etcd.
func (skips Skips) Since(revision int64) (sum time.Duration) {
	for _, s := range skips {
		if s.revision > revision {
			sum += s.to.Sub(s.from)
		}
	}
	return sum
}

// Rewind returns the time since which the cluster has run for a duration.
func (skips Skips) Rewind(now base.Timestamp, by time.Duration) base.Timestamp {
	then := now.Add(-by)
	for _, s := range slices.Backward(skips) {
		if then < s.to && s.to <= now {
			then -= s.to - s.from
		}
	}
	return then
}
