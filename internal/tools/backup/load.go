package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/replay"
)

// A batch is some rows of a part.
type batch struct {
	batchID
	table *table
	data  []byte
	rows  int64
}

// load reads several files at once. The batches of one are committed side by side too, so the speed
// does not depend on how many shards the backup came from.
func (r *restore) load(ctx context.Context) error {
	total, streams := r.summary().Rows, r.streams(restoreStreamsPerNode)
	defer r.board.Remove("restore")
	defer report(func() {
		r.board.Show("restore", r.rowsLoaded.Load(), total, fmt.Sprintf("%s of %s rows", humanize.Comma(r.rowsLoaded.Load()), humanize.Comma(total)))
	})()
	all, ctx := errgroup.WithContext(ctx)
	batches := make(chan batch)
	for range streams {
		all.Go(func() error {
			for b := range batches {
				if err := r.commit(ctx, b); err != nil {
					return fmt.Errorf("restoring the rows of %q: %w", b.table.Name, err)
				}
			}
			return nil
		})
	}
	all.Go(func() error {
		defer close(batches)
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(streams)
		for i := range r.Parts {
			readers.Go(func() error { return r.cut(ctx, i, batches) })
		}
		return readers.Wait()
	})
	return all.Wait()
}

// cut sends the batches of one part.
func (r *restore) cut(ctx context.Context, index int, to chan<- batch) error {
	p := r.Parts[index]
	t := r.tables[quoted(p.Table)]
	if t == nil || t.missing {
		return nil
	}
	file, err := r.files.Open(ctx, p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxLineBytes)
	for id := (batchID{Part: index}); ; id.Batch++ {
		b := batch{batchID: id, table: t}
		for b.rows < batchRows && len(b.data) < batchBytes && lines.Scan() {
			b.data, b.rows = append(append(b.data, lines.Bytes()...), '\n'), b.rows+1
		}
		if lines.Err() != nil {
			return fmt.Errorf("reading %s: %w", r.files.Path(p.File), lines.Err())
		} else if b.rows == 0 {
			return nil
		}
		select {
		case to <- b:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// commit sends a batch until it has committed, in this try or an earlier one. If the cluster refuses it, the table
// gives way as far as it can. Only then are rows left out.
func (r *restore) commit(ctx context.Context, b batch) error {
	defer r.rowsLoaded.Add(b.rows)
	if r.committed[b.batchID] {
		return nil
	}
	r.repairing.RLock()
	err := r.send(ctx, b)
	r.repairing.RUnlock()
	if !replay.RefusesRow(err) {
		return err
	}
	r.repairing.Lock()
	defer r.repairing.Unlock()
	for retyped := map[string]bool{}; ; {
		err = r.send(ctx, b)
		if !replay.RefusesRow(err) {
			return err
		}
		failure, _ := errors.AsType[*pgconn.PgError](err)
		switch retype := retypeZeroBased(failure); {
		case retype != "" && !retyped[retype] && r.Table == "": // that statement names a table in public
			retyped[retype], err = true, r.exec(ctx, retype)
		case !b.table.relaxed && !b.table.isDuplicateKey(failure):
			err = r.relax(ctx, b.table)
		default:
			return r.sift(ctx, b)
		}
		if err != nil && !isRefusal(err) {
			return err
		}
	}
}

func (b batch) statement() string { return "COPY " + quoted(b.table.Name) + " FROM STDIN" }

// send tries a whole batch. Without a primary key, only the marker keeps it from committing twice, and so must be in its
// transaction. With one, the COPY goes alone, because it then takes no locks and is much faster.
func (r *restore) send(ctx context.Context, b batch) error {
	copyRows := func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(b.data), b.statement())
		return err
	}
	if !b.table.HasPrimaryKey {
		return r.once(ctx, b.batchID, copyRows)
	}
	if err := r.do(ctx, 0, copyRows); err != nil {
		return err
	}
	return r.exec(ctx, r.mark(b.batchID)+" ON CONFLICT DO NOTHING")
}

func (r *restore) mark(id batchID) string {
	return fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", r.marker, id.Part, id.Batch)
}

// once commits a step together with a batch's marker, unless an earlier try has.
func (r *restore) once(ctx context.Context, id batchID, s step) error {
	return r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		err := conn.PgConn().Exec(ctx, "BEGIN; "+r.mark(id)).Close()
		if err == nil {
			err = s(ctx, conn)
		}
		if err == nil {
			err = conn.PgConn().Exec(ctx, "COMMIT").Close()
		}
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.ConstraintName == r.marker+"_pkey" {
			return conn.PgConn().Exec(ctx, "ROLLBACK").Close()
		}
		return err
	})
}

// sift commits those rows of a batch that the table takes, with a note about the others. If the keys at both of
// its ends are taken, an earlier try has committed it, and only its marker is missing. Were those keys
// someone else's instead, countRows would notice.
func (r *restore) sift(ctx context.Context, b batch) error {
	if err := r.postpone(ctx, b.table.Name); err != nil {
		return err
	}
	lines := slices.Collect(strings.Lines(string(b.data)))
	return r.once(ctx, b.batchID, func(ctx context.Context, conn *pgx.Conn) error {
		taken := 0
		for _, line := range []string{lines[0], lines[len(lines)-1]} {
			if err := tryCopy(ctx, conn, b.statement(), line); hasCode(err, pgerr.UniqueViolation) {
				taken++
			} else if err != nil && !replay.RefusesRow(err) {
				return err
			}
		}
		if taken == 2 {
			return nil
		}
		left := leftRows{file: r.files.Path(r.Parts[b.Part].File)}
		if err := replay.CopyWhatFits(ctx, conn, b.statement(), lines, func(line string, err error) { left.add(quoted(b.table.Name), line, err) }); err != nil {
			return err
		}
		return r.record(ctx, conn, b.table.Name, left.notes())
	})
}

// tryCopy returns the error that a row gets, and leaves the transaction as it was.
func tryCopy(ctx context.Context, conn *pgx.Conn, statement, line string) error {
	if _, err := conn.Exec(ctx, "SAVEPOINT trial"); err != nil {
		return err
	}
	_, refusal := conn.PgConn().CopyFrom(ctx, strings.NewReader(line), statement)
	_, err := conn.Exec(ctx, "ROLLBACK TO trial; RELEASE trial")
	return cmp.Or(err, refusal)
}

func (r *restore) countRows(ctx context.Context) error {
	want := map[*table]int64{}
	for _, p := range r.Parts {
		if t := r.tables[quoted(p.Table)]; t != nil && !t.missing {
			want[t] += p.Rows
		}
	}
	for t, rows := range want {
		var got int64
		err := r.scan(ctx, "SELECT pg_catalog.count(*) FROM "+quoted(t.Name), &got)
		if err == nil && got != rows {
			err = r.postpone(ctx, t.Name, note("the table %q has %d rows, and the backup has %d", t.Name, got, rows))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
