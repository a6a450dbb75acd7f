package txn

import (
	"context"
	"fmt"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/shard"
)

// These keys exist since wire.V6. Each holds a number.
const (
	periodKey   = limitsKey + "/period"   // the retention period, if it is no longer the founders'
	shortageKey = limitsKey + "/shortage" // the time until which some node counts as short of space
)

const (
	minPeriod = time.Second
	// MaxSlotAge is how much history the slot of a change feed can keep.
	MaxSlotAge = 24 * time.Hour
	// keptInShortage is the history that does not give way, unless the cluster was founded with less.
	keptInShortage = time.Minute
	// ShortageInterval is how often a node says that it is short of space. That lasts for shortageIntervals.
	ShortageInterval, shortageIntervals = 2 * time.Second, 8
)

// A Policy says how much history the cluster keeps for those who have not asked for it yet.
type Policy struct {
	Period time.Duration
	// ShortOfSpace says that some node is, or etcd, so that history gives way.
	ShortOfSpace bool
	// From is the oldest time that it keeps readable, and SlotsFrom the oldest that a slot can keep so.
	From, SlotsFrom base.Timestamp
	// SafePoint is the last that was published.
	SafePoint base.Timestamp
}

// Policy reads the present policy from etcd.
func (r Retention) Policy(ctx context.Context) (Policy, error) {
	now, err := r.DB.clock.Now()
	if err != nil {
		return Policy{}, err
	}
	reply, err := r.Plane.Get(ctx, limitsKey, clientv3.WithPrefix())
	if err != nil {
		return Policy{}, err
	}
	skips, err := clock.LoadSkips(ctx, r.Plane)
	if err != nil {
		return Policy{}, err
	}
	founded := r.Plane.Cluster().Retention
	p := Policy{Period: founded}
	for _, kv := range reply.Kvs {
		var limits shard.GCLimits
		switch number, _ := strconv.ParseInt(string(kv.Value), 10, 64); string(kv.Key) {
		case periodKey:
			p.Period = time.Duration(number)
		case shortageKey:
			p.ShortOfSpace = base.Timestamp(number) > now.Earliest
		case limitsKey:
			_ = wire.Unmarshal(kv.Value, &limits) // or else they are about to be replaced
			p.SafePoint = limits.SafePoint
		}
	}
	p.ShortOfSpace = p.ShortOfSpace || pgerr.Is(r.Plane.CheckQuota(ctx), pgerr.ProgramLimitExceeded)
	kept, forSlots := p.Period, MaxSlotAge
	if p.ShortOfSpace {
		kept, forSlots = min(kept, founded, keptInShortage), 0
	}
	// A longer period brings nothing back.
	p.From, p.SlotsFrom = max(skips.Rewind(now.Earliest, kept), p.SafePoint), max(skips.Rewind(now.Earliest, forSlots), p.SafePoint)
	return p, nil
}

// SetPeriod changes how long old versions are kept.
func (r Retention) SetPeriod(ctx context.Context, period time.Duration) error {
	if period < minPeriod || period > maxRetentionDuration {
		return pgerr.New(pgerr.InvalidParameterValue, "the retention must be between %v and %v", minPeriod, maxRetentionDuration)
	}
	_, err := r.Plane.Put(ctx, periodKey, fmt.Sprint(int64(period)))
	return err
}

// NoteShortage makes history give way for a while. Snapshots that are open or retained do not.
func (r Retention) NoteShortage(ctx context.Context) error {
	now, err := r.DB.clock.Now()
	if err != nil {
		return err
	}
	lasts := r.Plane.ScaleInterval(shortageIntervals * ShortageInterval)
	_, err = r.Plane.Put(ctx, shortageKey, fmt.Sprint(int64(now.Latest.Add(lasts))))
	return err
}
