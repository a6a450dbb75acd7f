// Package split carries out the splits that the shard map lists. A job begins them (package change).
//
// A split copies a shard, the parent, into new and empty Raft groups on the same nodes, its children, and
// then retires it. The copy is made as an index is built: a snapshot, and then the changes since, from the
// side log. The parent's leader drives it, from the map's record and the parent's replicated state alone,
// so a new leader goes on where its predecessor stopped:
//
//  1. The nodes found the children (replica/lifetime.go). Once each has a leader, the map says Copying.
//  2. The parent holds its GC safe point, opens its side log and picks a snapshot (shard/split.go).
//  3. Its history up to the snapshot goes to the children as SST files, at the pace of a build (snapshot.go).
//  4. The changes since follow through their Raft logs, until few are left.
//  5. The parent waits for its write intents, and is sealed. From here on requests wait.
//  6. The last changes are copied, and the children are activated with the parent's watermarks and locks.
//  7. The map says Switched, and the gateways send the waiting requests to the children.
//  8. Once every attempt that the parent took part in is resolved everywhere, it stops. Each node
//     erases it when it finds that the shards which have taken over serve (parents.go, refill.go).
//
// Invariants:
//
//   - The map's record decides. It goes either to Switched, after every child is active, or to Abandoned.
//   - No request reaches a child before Switched, and a parent is unsealed only after Abandoned. So at
//     most one shard ever serves a key, and a split can be rolled back at any point before step 7.
//   - A child has every version of its range that a read at or above the parent's GC safe point could see.
package split

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/storage/store"
)

// pollInterval is how often a node looks for splits to drive, and how long it pauses after an error.
const pollInterval = 100 * time.Millisecond

// Config holds a Service's dependencies.
type Config struct {
	Placement   *placement.Map
	Transport   *transport.Transport
	Replicas    *replica.Host
	Shards      *shard.Host
	Txns        *txn.DB
	Store       *store.Store
	Dir         string // on the store's file system
	Definitions func(context.Context) (Definitions, error)
	NewWorker   func() *pace.Worker
}

// A Service drives the splits of the shards that one node leads.
type Service struct {
	Config
	driving sync.Map // the set of parents
}

// Run drives splits until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var drivers sync.WaitGroup
	defer drivers.Wait()
	s.handleRequests()
	start := func(parent base.ShardID, drive func() error) {
		if _, busy := s.driving.LoadOrStore(parent, nil); !busy {
			drivers.Go(func() {
				defer s.driving.Delete(parent)
				if err := contain.Run(drive); err != nil {
					slog.Debug("a split will be taken up again", "shard", parent, "error", err)
				}
			})
		}
	}
	drivers.Go(func() { contain.Keep(ctx, func(ctx context.Context) { s.watchParents(ctx, start) }) })
	for range ticker.Every(ctx, pollInterval) {
		splits := s.Placement.Splits()
		if len(splits) == 0 {
			continue
		}
		for parent, firstChild := range s.Shards.SplitsLed() {
			if s.Placement.Gone(firstChild) && !s.Placement.Layout().IsRetired(parent) {
				start(parent, func() error { return s.rollBack(ctx, parent) })
			}
		}
		for _, record := range splits {
			if record.UnderWay() && s.Shards.Leads(record.Parent) {
				start(record.Parent, func() error { return s.drive(ctx, record) })
			}
		}
	}
}

// rollBack lets a parent go on as it was, if the map has abandoned its split.
func (s *Service) rollBack(ctx context.Context, id base.ShardID) error {
	parent, err := s.Shards.OpenParent(ctx, id)
	if err != nil {
		return err
	}
	if record, found := s.Placement.SplitInto(parent.State.FirstChild); !found || record.Phase != placement.Abandoned {
		return nil
	}
	return parent.Abandon(ctx)
}

// drive takes a split on for as long as it is under way, and this node leads its parent.
func (s *Service) drive(ctx context.Context, record placement.Split) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	d := s.newDriver(record.Split, record.Children())
	go func() {
		defer stop()
		for d.record().UnderWay() && s.Shards.Leads(d.Parent) && async.Sleep(ctx, pollInterval) {
		}
	}()
	for ctx.Err() == nil {
		err := contain.Run(func() error { return d.try(ctx) })
		if cause := contain.Panic(err); cause != nil { // a split that is past its copying cannot be abandoned, and tries again
			err = failure{cause}
		}
		if failure, ok := errors.AsType[failure](err); ok {
			slog.Warn("a split is rolled back", "shard", d.Parent, "error", failure.cause)
			err = s.Placement.AbandonSplit(ctx, d.FirstChild, failure.cause)
		} else if errors.Is(err, shard.ErrTooManyLocks) && s.holdsUpABuild(ctx) {
			slog.Info("a split that waits for a transaction is rolled back, and begins again after a build", "shard", d.Parent)
			err = s.Placement.AbandonSplit(ctx, d.FirstChild, nil)
		}
		if err == nil {
			return nil
		}
		slog.Debug("a step of a split has failed", "shard", d.Parent, "error", err)
		async.Sleep(ctx, pollInterval)
	}
	return context.Cause(ctx)
}

// holdsUpABuild reports whether a build is waiting for the splits that are under way. It must not wait for a client.
func (s *Service) holdsUpABuild(ctx context.Context) bool {
	definitions, err := s.Definitions(ctx)
	return err == nil && definitions.Schema.UnpublishedIndex() != nil
}
