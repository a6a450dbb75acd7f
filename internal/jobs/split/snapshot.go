package split

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/storage/store"
)

const (
	// A driver reads pageBytes at a time. It saves its progress after each partBytes, which bounds the work that a change
	// of the parent's leader wastes.
	pageBytes, partBytes = 64 << 10, 64 << 20
	// copyTimeout is how long a part waits for a replica that does not fail. One that misses it gets it from its peers.
	copyTimeout = 10 * time.Second
)

// copySnapshot gives the children the parent's history up to its snapshot.
func (d *driver) copySnapshot(ctx context.Context) error {
	if err := d.parent.Begin(ctx, d.FirstChild); err != nil {
		return err
	}
	fault.Reach("split.begun")
	d.paced = !d.refills
	for d.parent.State.Resume != nil {
		send := d.sendFiles
		// A replica may ingest a part that is never logged. That is harmless only if the parent has lost nothing since.
		if d.refills {
			send = d.sendReplays
		}
		next, err := send(ctx)
		if err == nil {
			err = d.save(ctx, d.parent.State.CaughtUp, next)
		}
		if err != nil {
			return err
		}
	}
	fault.Reach("split.copied")
	return nil
}

// readPart shows visit the next part of the snapshot, and returns where that ends: before a key, or with nil at the end.
func (d *driver) readPart(visit func([]shard.Copied) error) (next *store.Position, err error) {
	page, left := pageBytes, partBytes
	if fault.On("split.small-pages") {
		page, left = 200, 2000
	}
	for next = d.parent.State.Resume; err == nil && next != nil && (left > 0 || !next.BeginsKey()); {
		var versions []shard.Copied
		if versions, next, err = d.parent.ReadSnapshot(*next, page); err == nil {
			err = visit(versions)
		}
		left -= max(page, sizeOf(versions))
	}
	return next, err
}

func sizeOf(versions []shard.Copied) (bytes int) {
	for i := range versions {
		bytes += len(versions[i].Key) + len(versions[i].Value)
	}
	return bytes
}

func (d *driver) sendReplays(ctx context.Context) (next *store.Position, err error) {
	return d.readPart(func(versions []shard.Copied) error { return d.add(ctx, versions) })
}

func (d *driver) sendFiles(ctx context.Context) (next *store.Position, err error) {
	writers := make([]*shard.PartWriter, len(d.targets))
	for i, child := range d.targets {
		writers[i] = d.parent.NewPartWriter(child)
		defer writers[i].Close()
	}
	bytes := 0
	next, err = d.readPart(func(versions []shard.Copied) error {
		bytes += sizeOf(versions)
		return d.route(ctx, versions, func(target int, v *shard.Copied) error { return writers[target].Add(v) })
	})
	if err == nil {
		deliveries := contain.NewGroup()
		for _, w := range writers {
			deliveries.Go(func() error { return d.deliver(ctx, w, next) })
		}
		d.worker.Idle(func() { err = deliveries.Wait() })
	}
	if err != nil {
		return nil, d.explain(ctx, err)
	}
	d.noteCopied(bytes)
	return next, nil
}

// deliver has all of a child's replicas copy a part at once, and then its leader log it.
func (d *driver) deliver(ctx context.Context, w *shard.PartWriter, to *store.Position) error {
	part, err := w.Offer(to, func(bytes int) {
		d.NewWorker().Account(ctx, pace.Use{Written: int64(bytes), Copied: int64(bytes)}, d.record().FullPace)
	})
	if part == nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, node := range d.holders(part.Shard) {
		copies.Go(func() {
			if err := d.Shards.CopyPart(limited, node, part); err != nil {
				slog.Debug("a replica has missed some files of a split", "shard", part.Shard, "node", node, "error", err)
			}
		})
	}
	copies.Wait()
	fault.Reach("split.delivered")
	return d.Txns.LogPart(ctx, part)
}
