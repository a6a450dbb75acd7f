package change

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/schema/catalog"
)

// Rows expire through bulk jobs, which the owner begins: one as soon as it learns of a table's policy, and then one in
// each interval. It remembers the last only in memory, so a new owner begins one early. Such a job runs as the table's
// owner, since it may fire that user's triggers. It passes over a row that cannot be deleted, or that stays locked.

// maxExpiryJobs leaves the queue of jobs to the clients.
const maxExpiryJobs = 8

// maxExpiryPatience bounds how long a task waits for locked rows, in all. It then leaves them to the next job.
// The least is a few turns, so that ledgerline.jobs can show the wait before it ends.
const minExpiryPatience, maxExpiryPatience = 3 * time.Second, time.Minute

// patienceOfExpiry is shorter if the job would otherwise keep the next one waiting.
func (r *run) patienceOfExpiry() time.Duration {
	if t := r.Leases.Latest().TableByID(r.current().Table); t != nil && t.Expiry != nil {
		return min(max(t.Expiry.Period(), minExpiryPatience), maxExpiryPatience)
	}
	return maxExpiryPatience
}

// An expiryRun is the last job that an owner has begun for a table.
type expiryRun struct {
	condition string
	primary   base.IndexID // a rewrite ends the job
	began     time.Time
}

// dueAt returns when a table's next job is due, which is the zero time if the last was for another policy or other rows.
func (last expiryRun) dueAt(t *catalog.Table) time.Time {
	if last.condition != t.ExpiredCondition() || last.primary != t.Primary().ID {
		return time.Time{}
	}
	return last.began.Add(t.Expiry.Period())
}

// expireRows begins the jobs that are due, until ctx ends.
func (o *owner) expireRows(ctx context.Context) {
	var schema *catalog.Schema
	var tables []*catalog.Table
	last := map[catalog.TableID]expiryRun{}
	for async.Sleep(ctx, gcInterval) {
		if latest := o.Leases.Latest(); latest != schema {
			kept := map[catalog.TableID]expiryRun{}
			schema, tables = latest, latest.ExpiringTables()
			for _, t := range tables {
				kept[t.ID] = last[t.ID]
			}
			last = kept
		}
		running := o.expiring()
		for _, t := range longestDueFirst(tables, last, time.Now()) {
			if running[t.ID] || len(running) >= maxExpiryJobs {
				continue
			}
			run := expiryRun{t.ExpiredCondition(), t.Primary().ID, time.Now()}
			if err := o.beginExpiry(ctx, schema, t); err != nil {
				slog.Warn("could not begin to delete expired rows yet", "table", t.Name, "error", err)
				continue
			}
			last[t.ID], running[t.ID] = run, true
		}
	}
}

// longestDueFirst returns the tables whose job is due. In a fixed order, the first few could take all places for ever.
func longestDueFirst(tables []*catalog.Table, last map[catalog.TableID]expiryRun, now time.Time) (due []*catalog.Table) {
	since := map[*catalog.Table]time.Time{}
	for _, t := range tables {
		if at := last[t.ID].dueAt(t); !at.After(now) {
			due, since[t] = append(due, t), at
		}
	}
	slices.SortStableFunc(due, func(a, b *catalog.Table) int { return since[a].Compare(since[b]) })
	return due
}

// expiring returns the tables whose expired rows a job is deleting.
func (o *owner) expiring() map[catalog.TableID]bool {
	tables := map[catalog.TableID]bool{}
	o.findRun(func(r *run) bool {
		if j := r.current(); j.Expiry != "" {
			tables[j.Table] = true
		}
		return false
	})
	return tables
}

func (o *owner) beginExpiry(ctx context.Context, schema *catalog.Schema, t *catalog.Table) error {
	if err := o.Leases.AwaitEverywhere(ctx, schema.Version); err != nil { // a node that had another policy would end the job
		return err
	}
	now, err := o.Clock.Now()
	if err != nil {
		return err
	}
	role, condition := schema.OwnerOf(t), t.ExpiredCondition()
	settings := schema.ValueSettings(role, t) // for the table's triggers
	settings["timezone"] = "UTC"              // in which the condition is judged
	_, err = o.recordBulk(ctx, &Statement{
		Text: fmt.Sprintf("DELETE FROM %s WHERE %s", schema.Qualified(t.FullName()), condition),
		User: role.Name, UserID: role.ID, Now: o.Clock.RecentTimeline(ctx).TimeAt(now.Earliest),
		Settings: settings,
	}, t, Footprint{}, condition)
	return err
}
