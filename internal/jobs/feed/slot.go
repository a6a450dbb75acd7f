package feed

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

const (
	slotPrefix = "feed/slots/"
	// A claim's holder stores its position and renews it at each interval. So its slot is free this many intervals after it has died.
	claimInterval, claimIntervals = time.Second, 8
	// A temporary slot outlasts its claim, since a holder that was only slow could not make it again.
	temporaryGrace = 5 * time.Minute
	releaseTimeout = 5 * time.Second
)

var validSlotName = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// A Slot is a consumer's position.
type Slot struct {
	Name      string
	Database  catalog.TableID
	Confirmed base.Timestamp // the consumer has all commits up to this
	Count     uint64         `json:",omitzero"` // of its transactions up to there (number.go); since wire.V7
	LastSent  base.Timestamp `json:",omitzero"` // none of them is later than this, unless it is 0; since wire.V7
	Temporary bool           `json:",omitzero"` // it ends with its first claim
	Holder    Holder         `json:",omitzero"`
}

// A Holder is the session that has claimed a slot.
type Holder struct {
	PID   uint32
	Token uint64
	Until base.Timestamp
}

// Slots returns them all, by name. A slot ends with its database, so it first removes those that have outlived theirs.
func (s *Service) Slots(ctx context.Context) ([]Slot, error) {
	slots, err := list[Slot](ctx, s, slotPrefix)
	schema := s.Leases.Latest()
	isOrphan := func(slot Slot) bool { return schema.Scope(slot.Database) == nil }
	if err != nil || !slices.ContainsFunc(slots, isOrphan) {
		return slots, err
	}
	if schema, err = s.Leases.Newest(ctx); err != nil { // the node may not know of the database yet
		return nil, err
	}
	for _, slot := range slots {
		if isOrphan(slot) {
			_ = update(ctx, s, slotPrefix, slot.Name, func(stored *Slot) (*Slot, error) { // or else the next time
				if stored != nil && stored.Database == slot.Database {
					return nil, nil
				}
				return stored, nil
			})
		}
	}
	return slices.DeleteFunc(slots, isOrphan), nil
}

// OldestNeeded returns the oldest position that a slot may keep, or 0. It also removes abandoned temporary slots.
func (s *Service) OldestNeeded(ctx context.Context, now base.Timestamp, policy txn.Policy) (oldest base.Timestamp, err error) {
	slots, err := s.Slots(ctx)
	for _, slot := range slots {
		switch {
		case slot.Temporary && slot.Holder.Until.Add(temporaryGrace) < now:
			_ = s.DropSlot(ctx, slot.Name, false) // or else the next time
		case slot.Confirmed < policy.SlotsFrom:
		case oldest == 0 || slot.Confirmed < oldest:
			oldest = slot.Confirmed
		}
	}
	return oldest, err
}

// changeSlot is update for a slot that must exist, and must have no holder.
func (s *Service) changeSlot(ctx context.Context, name string, change func(_ *Slot, now base.Timestamp) *Slot) error {
	return update(ctx, s, slotPrefix, name, func(slot *Slot) (*Slot, error) {
		switch now, err := s.Clock.Now(); {
		case err != nil:
			return nil, err
		case slot == nil:
			return nil, pgerr.New(pgerr.UndefinedObject, "replication slot %q does not exist", name)
		case slot.Holder.Until > now.Earliest:
			return nil, pgerr.New(pgerr.ObjectInUse, "replication slot %q is active for PID %d", name, slot.Holder.PID)
		default:
			return change(slot, now.Latest), nil
		}
	})
}

// DropSlot removes a slot. If that has a holder, it fails or waits.
func (s *Service) DropSlot(ctx context.Context, name string, wait bool) error {
	for {
		err := s.changeSlot(ctx, name, func(*Slot, base.Timestamp) *Slot { return nil })
		if !wait || !pgerr.Is(err, pgerr.ObjectInUse) {
			return err
		}
		if !async.Sleep(ctx, claimInterval/4) {
			return context.Cause(ctx)
		}
	}
}

// CreateSlot makes a slot whose position is above every acknowledged commit, and claims it.
func (s *Service) CreateSlot(ctx context.Context, name string, database catalog.TableID, temporary bool, pid uint32) (*Claim, error) {
	if err := checkSlotName(name); err != nil {
		return nil, err
	}
	if _, err := s.Slots(ctx); err != nil { // which may free the name
		return nil, err
	}
	start, err := s.startOfLogs(ctx)
	if err != nil {
		return nil, err
	}
	c := &Claim{service: s, Slot: Slot{Name: name, Database: database, Temporary: temporary}}
	err = update(ctx, s, slotPrefix, name, func(other *Slot) (*Slot, error) {
		if other != nil {
			return nil, pgerr.New(pgerr.DuplicateObject, "replication slot %q already exists", name)
		}
		now, err := s.Clock.Now()
		c.Confirmed, c.Holder = shardapi.GridCeiling(max(start, now.Latest)), newHolder(pid, now.Latest)
		return &c.Slot, err
	})
	if err != nil {
		if pgerr.Is(err, pgerr.CompletionUnknown) { // nobody would read it, and it would keep the history
			c.keep().Discard()
		}
		return nil, err
	}
	if err := c.keep().awaitDDL(ctx); err != nil {
		c.Discard()
		return nil, err
	}
	return c, nil
}

// awaitDDL returns once every node has all the DDL that the feed puts before the slot's position. The time of a change
// is chosen before its version shows, so a first copy could otherwise lack a column whose values the feed has passed.
func (c *Claim) awaitDDL(ctx context.Context) error {
	leases := c.service.Leases
	if err := c.service.Clock.WaitPast(ctx, c.Confirmed); err != nil {
		return err
	}
	present, err := leases.Newest(ctx)
	if err != nil {
		return err
	}
	for jobs := present.Reservers(); slices.ContainsFunc(jobs, present.HasReservation); present = leases.Latest() {
		fault.Reach("feed.slot-awaits-ddl")
		if err := leases.AwaitVersion(ctx, present.Version+1); err != nil {
			return err
		}
	}
	return leases.AwaitEverywhere(ctx, present.Version)
}

// Hold puts a slot at a position that is still retained, and makes it if need be. The shards write no logs for it until it is read.
func (s *Service) Hold(ctx context.Context, name string, database catalog.TableID, position base.Timestamp) error {
	if err := checkSlotName(name); err != nil {
		return err
	}
	return update(ctx, s, slotPrefix, name, func(*Slot) (*Slot, error) {
		if position <= 0 || position < s.Txns.SafePoint() {
			return nil, pgerr.New(pgerr.SnapshotTooOld, "the changes since %d are no longer retained", position)
		}
		return &Slot{Name: name, Database: database, Confirmed: position}, nil // a holder loses its claim
	})
}

func checkSlotName(name string) error {
	if validSlotName.MatchString(name) {
		return nil
	}
	return pgerr.New(pgerr.InvalidName, "replication slot name %q is invalid", name).
		WithHint("Replication slot names may only contain lower case letters, numbers, and the underscore character.")
}

// startOfLogs has the shards write their change logs, and returns a time that has passed, and from which they all do.
func (s *Service) startOfLogs(ctx context.Context) (start base.Timestamp, err error) {
	covered := coverages{}
	for err = txn.ErrRetired; errors.Is(err, txn.ErrRetired); {
		err = covered.extend(ctx, s, s.Txns.Layout().Live())
	}
	for _, coverage := range covered {
		start = max(start, coverage.After)
	}
	if err == nil {
		err = s.Clock.WaitPast(ctx, start)
	}
	if err == nil {
		err = s.Leases.Confirm(ctx, false)
	}
	return start, err
}

func newHolder(pid uint32, now base.Timestamp) Holder {
	return Holder{PID: pid, Token: rand.Uint64(), Until: now.Add(claimIntervals * claimInterval)}
}

// A Claim is a session's sole use of a slot. It must be released.
type Claim struct {
	Slot     // as it was claimed
	service  *Service
	progress progress
	lost     atomic.Bool // another has taken or dropped the slot
	stop     func()
}

// Claim claims a slot.
func (s *Service) Claim(ctx context.Context, name string, pid uint32) (*Claim, error) {
	c := &Claim{service: s}
	err := s.changeSlot(ctx, name, func(slot *Slot, now base.Timestamp) *Slot {
		c.Slot = *slot
		c.Holder = newHolder(pid, now)
		return &c.Slot
	})
	if err != nil {
		return nil, err
	}
	return c.keep(), nil
}

func (c *Claim) keep() *Claim {
	c.progress.confirmed, c.progress.last = numbered{c.Confirmed, c.Count}, cmp.Or(c.LastSent, c.Confirmed)
	c.stop = async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, claimInterval) && !c.lost.Load() {
			c.store(ctx, func(slot *Slot) *Slot {
				now, _ := c.service.Clock.Now() // without it, the claim is not renewed
				slot.Holder.Until = max(slot.Holder.Until, now.Latest.Add(claimIntervals*claimInterval))
				return slot
			})
		}
	})
	return c
}

var errClaimLost = pgerr.New(pgerr.ObjectInUse, "another session has taken or dropped the replication slot")

// store may fail. The consumer then gets some transactions again, or has to wait for its slot.
func (c *Claim) store(ctx context.Context, change func(*Slot) *Slot) {
	defer contain.Catch(new(error))
	_ = update(ctx, c.service, slotPrefix, c.Name, func(slot *Slot) (*Slot, error) {
		if slot == nil || slot.Holder.Token != c.Holder.Token {
			c.lost.Store(true)
			return nil, errClaimLost
		}
		confirmed := c.progress.position()
		slot.Confirmed = confirmed.at
		if c.service.Plane.Version() >= wire.V7 {
			slot.Count, slot.LastSent = confirmed.number, min(c.progress.lastConfirmed(), confirmed.at)
		}
		return change(slot), nil
	})
}

// Confirm says that the consumer has all commits up to a time, which the claim's Reader has passed.
func (c *Claim) Confirm(through base.Timestamp) { c.progress.confirm(through) }

// Release frees the slot, or removes it if it is temporary.
func (c *Claim) Release() { c.end(c.Temporary) }

// Discard is Release for a slot whose making has failed, and removes it.
func (c *Claim) Discard() { c.end(true) }

func (c *Claim) end(removes bool) {
	c.stop()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	c.store(ctx, func(slot *Slot) *Slot {
		if removes {
			return nil
		}
		slot.Holder = Holder{}
		return slot
	})
}
