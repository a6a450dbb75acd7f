package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/workload/report"
)

// A change whose node has died is followed through the others, as long as one
// of them answers within followAttempts.
const (
	followInterval = 100 * time.Millisecond
	followAttempts = 600
)

const progressInterval = time.Second

func (c *coordinator) build(ctx context.Context) (err error) {
	index := variants[c.Variant]
	c.result.Statement = index.create("CONCURRENTLY ")
	if c.Variant == Duplicates {
		c.result.BuildSeconds, c.result.BuildError, err = c.mustFail(ctx, index)
		return err
	}
	var others errgroup.Group
	began := time.Now()
	if c.Variant == Three {
		for _, i := range companions {
			others.Go(func() error { return execute(ctx, c.DSNs, i.create("CONCURRENTLY ")) })
		}
	}
	c.result.BuildSeconds, err = c.change(ctx, index, c.result.Statement)
	err = errors.Join(err, others.Wait())
	if c.Variant == Three {
		c.result.BuildSeconds = time.Since(began).Seconds()
	}
	if err != nil {
		c.result.BuildError = err.Error()
		return err
	}
	c.byBuyer = c.byBuyer || index.covers != nil
	return nil
}

func (c *coordinator) drop(ctx context.Context) (err error) {
	c.result.DropSeconds, err = c.change(ctx, promoIndex, "DROP INDEX CONCURRENTLY "+promoIndex.name)
	return err
}

func (c *coordinator) fail(ctx context.Context) error {
	_, _, err := c.mustFail(ctx, variants[Duplicates])
	return err
}

// mustFail builds a unique index over a duplicate, and returns how it failed.
func (c *coordinator) mustFail(ctx context.Context, index index) (seconds float64, failure string, err error) {
	seconds, err = c.change(ctx, index, index.create("CONCURRENTLY "))
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		c.result.Errors = append(c.result.Errors, "a unique index was built over a duplicate")
	case refused && sqlState(err) == pgerr.UniqueViolation:
		failure = refusal.Message
		fmt.Fprintf(c.out, "  It failed after %.2f s, as it should: %s\n  %s\n", seconds, refusal.Message, refusal.Detail)
	default:
		return 0, "", err
	}
	if c.server.nodes == nil {
		// PostgreSQL leaves an invalid index behind.
		return seconds, failure, execute(ctx, c.DSNs, index.drop())
	}
	// If nothing is left of the index, its name is free.
	if err := execute(ctx, c.DSNs, "DROP INDEX "+index.name); sqlState(err) != pgerr.UndefinedObject {
		c.result.Errors = append(c.result.Errors, fmt.Sprintf("dropping the failed index gave %v", err))
	}
	return seconds, failure, nil
}

// change runs a statement that changes an index, showing its progress, and
// returns how long it took.
func (c *coordinator) change(ctx context.Context, index index, statement string) (seconds float64, err error) {
	conn, err := connect(ctx, c.DSNs, 0)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	fmt.Fprintf(c.out, "%s;\n", statement)

	var earlier int64
	if c.server.nodes != nil {
		if err := conn.QueryRow(ctx, "SELECT coalesce(max(id), 0) FROM ledgerline.jobs").Scan(&earlier); err != nil {
			return 0, err
		}
	}
	var watcher sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	if c.server.nodes != nil {
		// The bar is only for show, so its errors are of no interest.
		watcher.Go(func() { _ = admin.Watch(watching, c.DSNs, c.out, admin.Forever) })
		watcher.Go(func() { c.recordProgress(watching, earlier) })
	}
	began := time.Now()
	_, err = conn.Exec(ctx, statement)
	if err != nil && conn.IsClosed() && c.server.nodes != nil {
		err = c.follow(ctx, index, earlier)
	}
	seconds = time.Since(began).Seconds()
	stopWatching()
	watcher.Wait()
	if c.server.nodes != nil {
		profiles, _ := column[string](ctx, c.DSNs, fmt.Sprintf("SELECT profile FROM ledgerline.jobs WHERE id > %d AND profile IS NOT NULL", earlier))
		c.result.JobProfiles = append(c.result.JobProfiles, profiles...)
	}
	if err != nil {
		return seconds, fmt.Errorf("%s: %w", statement, err)
	}
	fmt.Fprintf(c.out, "  Done in %.2f s.\n", seconds)
	return seconds, nil
}

// recordProgress records a job's states and progress, to help explain a slow one.
func (c *coordinator) recordProgress(ctx context.Context, earlier int64) {
	for began := time.Now(); sleep(ctx, progressInterval) == nil; {
		jobs, _ := admin.Jobs(ctx, c.DSNs)
		if n := len(jobs); n > 0 && jobs[n-1].ID > earlier {
			job := jobs[n-1]
			c.result.Progress = append(c.result.Progress, report.Moment{
				Seconds: time.Since(began).Seconds(), State: job.IndexName + " " + job.IndexState, RowsDone: job.RowsDone, WaitingFor: job.WaitingFor,
			})
		}
	}
}

// follow waits for a job on an index, which outlives the connection that
// started it. Jobs up to the id earlier are not the one.
func (c *coordinator) follow(ctx context.Context, index index, earlier int64) (err error) {
	for attempt := 0; attempt < followAttempts && sleep(ctx, followInterval) == nil; attempt++ {
		var jobs []admin.Job
		if jobs, err = admin.Jobs(ctx, c.DSNs); err != nil {
			continue
		}
		var latest admin.Job
		for _, job := range jobs {
			if job.ID > earlier && job.IndexName == index.name {
				latest = job
			}
		}
		switch {
		case latest.ID == 0:
			return errors.New("the connection was lost before the job began")
		case latest.Active():
			attempt = 0
		case latest.Status == "done":
			return nil
		case latest.Status == "failed" && index.unique:
			return &pgconn.PgError{Code: string(pgerr.UniqueViolation), Message: latest.Error}
		default:
			return fmt.Errorf("the connection was lost, and the job is %q: %s", latest.Status, latest.Error)
		}
	}
	return errors.Join(err, context.Cause(ctx))
}
