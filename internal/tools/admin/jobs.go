package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/async"
	"ledgerline/internal/tools/progress"
)

const (
	watchInterval  = 250 * time.Millisecond // how often a progress bar moves
	statementWidth = 72
	splitCall      = "SELECT ledgerline.split_shards("
)

// A Job is a row of ledgerline.jobs.
type Job struct {
	ID          int64      `json:"id"`
	Statement   string     `json:"statement"`
	IndexName   string     `json:"index_name"`
	Status      string     `json:"status"`
	IndexState  string     `json:"index_state"`
	RowsDone    int64      `json:"rows_done"`
	RowsTotal   int64      `json:"rows_total"`
	SecondsLeft *float64   `json:"seconds_left"`
	WaitingFor  string     `json:"waiting_for"`
	Error       string     `json:"error"`
	StartedAt   time.Time  `json:"started_at"`
	FinishedAt  *time.Time `json:"finished_at"`
}

const jobsQuery = `
	SELECT id, statement, coalesce(index_name, ''), status, coalesce(index_state, ''),
		coalesce(rows_done, 0), coalesce(rows_total, 0), seconds_left,
		coalesce(waiting_for, ''), coalesce(error, ''), started_at, finished_at
	FROM ledgerline.jobs ORDER BY id`

// Active reports whether the job has yet to end.
func (j Job) Active() bool { return j.Status == "running" || j.Status == "paused" }

// Jobs returns the cluster's jobs, the oldest first.
func Jobs(ctx context.Context, dsns []string) (jobs []Job, err error) {
	err = ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) (err error) {
		jobs, err = query[Job](ctx, conn, jobsQuery)
		return err
	})
	return jobs, err
}

// ReadJob returns one job.
func ReadJob(ctx context.Context, dsns []string, id int64) (Job, error) {
	jobs, err := Jobs(ctx, dsns)
	if err != nil {
		return Job{}, err
	}
	if i := slices.IndexFunc(jobs, func(j Job) bool { return j.ID == id }); i >= 0 {
		return jobs[i], nil
	}
	return Job{}, fmt.Errorf("there is no job %d", id)
}

// SteerJob calls one of the functions that take a job's id, such as pause_job.
func SteerJob(ctx context.Context, dsns []string, function string, id int64, more ...string) error {
	call, args := "$1", []any{id}
	for _, arg := range more {
		args = append(args, arg)
		call += fmt.Sprint(", $", len(args))
	}
	return ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("SELECT ledgerline.%s(%s)", function, call), args...)
		return err
	})
}

// SplitShards begins a job that raises the number of shards, and returns its id.
func SplitShards(ctx context.Context, dsns []string, to int) (id int64, err error) {
	err = ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, splitCall+"$1)", to).Scan(&id)
	})
	return id, err
}

// AwaitJob shows a job's progress until it has ended, and returns its error. Once it has seen the
// job it waits out any outage, as the job does.
func AwaitJob(ctx context.Context, dsns []string, id int64, out io.Writer) error {
	board := progress.NewBoard(out)
	defer board.Close()
	for seen := false; ; seen = true {
		switch job, err := ReadJob(ctx, dsns, id); {
		case seen && errors.Is(err, errNoAnswer):
		case err != nil:
			return err
		case job.Active():
			board.Show(job.label(), job.RowsDone, job.RowsTotal, job.describe())
		case job.Error != "":
			return fmt.Errorf("job %d has not succeeded: %s", id, job.Error)
		default:
			return nil
		}
		if !async.Sleep(ctx, watchInterval) {
			return context.Cause(ctx)
		}
	}
}

func (j Job) label() string { return strings.TrimSpace(fmt.Sprintf("job %d %s", j.ID, j.IndexName)) }

// PrintJobs prints a table of jobs.
func PrintJobs(w io.Writer, jobs []Job) {
	if len(jobs) == 0 {
		fmt.Fprintln(w, "There are no jobs.")
		return
	}
	printTable(w, "JOB\tSTATUS\tSTARTED\tSTATEMENT\tPROGRESS", jobs, func(j Job) []any {
		return []any{j.ID, j.Status, j.StartedAt.Local().Format(time.DateTime), abridge(j.Statement), j.describe()}
	})
}

// abridge fits a statement into a table's cell.
func abridge(statement string) string {
	text := []rune(strings.Join(strings.Fields(statement), " "))
	if len(text) > statementWidth {
		return string(text[:statementWidth-3]) + "..."
	}
	return string(text)
}

func (j Job) describe() string {
	switch {
	case j.Error != "" && j.Active():
		return "rolling back"
	case j.Error != "":
		return j.Error
	case j.FinishedAt != nil:
		return "took " + j.FinishedAt.Sub(j.StartedAt).Round(10*time.Millisecond).String()
	}
	text := j.IndexState
	if strings.HasPrefix(j.Statement, splitCall) {
		text = fmt.Sprintf("%d of %d shards", j.RowsDone, j.RowsTotal)
	} else if j.RowsTotal > 0 {
		text += fmt.Sprintf(", %s of %s rows", humanize.Comma(j.RowsDone), humanize.Comma(j.RowsTotal))
	}
	if j.Status == "paused" {
		text += ", paused"
	} else if j.SecondsLeft != nil {
		text += fmt.Sprintf(", %.0f s left", *j.SecondsLeft)
	}
	if j.WaitingFor != "" {
		text += ", waiting for " + j.WaitingFor
	}
	return text
}

// Until says when Watch returns.
type Until bool

// Watch returns once no job is active, or only when its context ends.
const (
	Idle    Until = true
	Forever Until = false
)

// Watch shows a progress bar for each active job.
func Watch(ctx context.Context, dsns []string, out io.Writer, until Until) error {
	board := progress.NewBoard(out)
	defer board.Close()
	for {
		// A job that is over in a moment is not worth a bar.
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(watchInterval):
		}
		jobs, err := Jobs(ctx, dsns)
		if err != nil && ctx.Err() == nil {
			return err
		}
		idle := true
		for _, job := range jobs {
			name := job.label()
			if job.Active() {
				idle = false
				board.Show(name, job.RowsDone, job.RowsTotal, job.describe())
			} else {
				board.Remove(name)
			}
		}
		if idle && until == Idle {
			return nil
		}
	}
}
