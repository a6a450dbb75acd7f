package change

import (
	"context"
	"encoding/json"
	"errors"

	"ledgerline/internal/backfill"
	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
)

// The duplicates of one build are one value in etcd.
const (
	maxValueBytes      = 200
	maxDuplicatesBytes = 256 << 10
)

// A candidate is a backfilled unique index on trial in a real cluster.
type candidate struct {
	run      *run
	table    *catalog.Table
	index    *catalog.Index
	version  uint64          // in which it became backfilled
	snapshot clock.Timestamp // the highest that it has been scanned at
}

func (c *candidate) waivers(ctx context.Context) (map[store.ShardID]clock.Timestamp, int64, error) {
	return c.run.readWaivers(ctx, c.index.ID)
}

func (c *candidate) outwait(ctx context.Context, end clock.Timestamp) error {
	c.run.waiting.say("writes that clash in the new index")
	defer c.run.waiting.set(nil)
	return c.run.Clock.WaitPast(ctx, end)
}

func (c *candidate) drain(ctx context.Context, shards []store.ShardID) (clock.Timestamp, error) {
	// The version before is the newest that the cluster is sure to have settled on.
	return c.run.fence(ctx, shards, c.version-1, &c.run.waiting)
}

func (c *candidate) scan(ctx context.Context, shards []store.ShardID, snapshot clock.Timestamp) (bool, error) {
	c.snapshot = max(c.snapshot, snapshot)
	clashes, err := c.run.Backfill.Duplicates(ctx, c.table, c.index, shards, snapshot)
	c.run.laps.end("unique")
	if cause, ok := errors.AsType[*pgerr.Error](err); ok && cause.Code == pgerr.DiskFull {
		return false, c.run.fail(ctx, cause)
	}
	if err != nil || len(clashes) == 0 {
		return err == nil, err
	}
	cause, rows := c.describe(clashes)
	return false, c.run.fail(ctx, cause, putJSON(c.run.current().ID.key(duplicatesPrefix), rows))
}

func (c *candidate) publish(ctx context.Context, revision int64) (bool, error) {
	fault.Reach("change.publishing")
	j := c.run.current()
	if ctx.Err() != nil {
		return false, errStale
	}
	j.ReadableAt = c.snapshot
	err := c.run.propose(ctx, j, noWaiverSince(c.index.ID, revision))
	if errors.Is(err, errStale) {
		return false, c.run.reload(ctx)
	}
	return err == nil, err
}

// A Duplicate is a row whose value another row has too.
type Duplicate struct{ Value, PrimaryKey string }

func (c *candidate) describe(clashes []backfill.Clash) (*pgerr.Error, []Duplicate) {
	index := codec.NewTable(c.table).Index(c.index.ID)
	var rows []Duplicate
	seen, size := map[string]bool{}, 0
	for _, clash := range clashes {
		for _, key := range [][]byte{clash.First, clash.Second} {
			if !seen[string(key)] {
				d := index.Describe(key)
				row := Duplicate{clip(d.Values, maxValueBytes), clip(d.PrimaryKey, maxValueBytes)}
				rows, seen[string(key)], size = append(rows, row), true, size+len(encode(row))
			}
		}
		if size > maxDuplicatesBytes {
			break
		}
	}
	names := index.Describe(clashes[0].First)
	cause := pgerr.New(pgerr.UniqueViolation, "could not create unique index %q", c.index.Name).
		WithDetail("Key (%s)=(%s) is duplicated. It is in the rows (%s)=(%s) and (%[3]s)=(%[5]s).",
			names.Columns, rows[0].Value, names.PrimaryColumns, rows[0].PrimaryKey, rows[1].PrimaryKey).
		WithHint("SELECT * FROM ledgerline.duplicates(%d) lists the rows that clash.", c.run.current().ID)
	cause.Table, cause.Constraint = c.table.Name, c.index.Name
	return cause, rows
}

// Duplicates returns the clashing rows that made a unique build fail.
func (js *Jobs) Duplicates(ctx context.Context, id JobID) ([]Duplicate, error) {
	if _, err := js.load(ctx, id); err != nil {
		return nil, err
	}
	reply, err := js.Plane.Get(ctx, id.key(duplicatesPrefix))
	if err != nil || len(reply.Kvs) == 0 {
		return nil, err
	}
	var rows []Duplicate
	err = json.Unmarshal(reply.Kvs[0].Value, &rows)
	return rows, err
}
