package pgimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/replay"
)

const (
	forever replay.LSN = math.MaxUint64
	// applyInterval is how long changes gather before they are applied, and reportInterval how often the lag is shown.
	applyInterval, reportInterval = 200 * time.Millisecond, time.Second
)

// A position is within a transaction of the source, which may be too large for one of the target.
type position struct {
	commit  replay.LSN
	changes int
}

func (p position) String() string { return fmt.Sprint(uint64(p.commit), p.changes) }

func (p position) isAfter(q position) bool {
	return p.commit > q.commit || p.commit == q.commit && p.changes > q.changes
}

// checkFollowable comes before any change to either side. PostgreSQL refuses to update a published table that has no replica identity.
func (r *run) checkFollowable(ctx context.Context) error {
	return errors.Join(r.checkLevel(ctx), r.checkLogged(ctx), r.checkIdentities(ctx))
}

func (r *run) checkLevel(ctx context.Context) error {
	var level string
	if err := r.source.QueryRow(ctx, "SHOW wal_level").Scan(&level); err != nil {
		return err
	}
	if level != "logical" {
		return refuse("--follow needs wal_level = logical at the source, which has %s", level)
	}
	return nil
}

func (r *run) checkLogged(context.Context) error {
	return r.refuseTables("--follow cannot follow an unlogged table", "SET LOGGED", func(t table) bool { return t.Unlogged })
}

func (r *run) checkIdentities(context.Context) error {
	return r.refuseTables("--follow needs each table's replica identity to be its primary key, or full", "REPLICA IDENTITY FULL", func(t table) bool { return !t.HasIdentity })
}

func (r *run) refuseTables(why, remedy string, unfit func(table) bool) error {
	var remedies []string
	for _, t := range r.tables {
		if unfit(t) {
			remedies = append(remedies, "ALTER TABLE "+t.Name+" "+remedy+";")
		}
	}
	if remedies != nil {
		return refuse("%s; run this at the source:\n%s", why, strings.Join(remedies, "\n"))
	}
	return nil
}

// createSlot makes the publication and the slot, unless some table has been copied. A slot that is gone by then has lost changes.
func (r *run) createSlot(ctx context.Context) error {
	name := r.state[slotKey]
	if name == "" || slices.ContainsFunc(r.tables, func(t table) bool { return r.state[t.Name] != "" }) {
		return nil
	}
	publication, separator := "CREATE PUBLICATION "+name, " FOR TABLE ONLY "
	for _, t := range r.tables {
		publication, separator = publication+separator+t.Name, ", ONLY "
	}
	options, err := r.publicationOptions(ctx)
	if err != nil {
		return err
	}
	for _, statement := range []string{publication + options, fmt.Sprintf("SELECT pg_catalog.pg_create_logical_replication_slot('%s', 'pgoutput')", name)} {
		if _, err := r.source.Exec(ctx, statement); err != nil && codeOf(err) != pgerr.DuplicateObject {
			return err
		}
	}
	return nil
}

// A follower applies a stream.
type follower struct {
	*run
	stream   *replay.Stream
	batch    replay.Batch
	began    replay.LSN            // where the tables' copies end, or this run has started
	copiedAt map[uint32]replay.LSN // by table
	streamed map[uint32][]column   // likewise: the columns that its changes have
	applied  position              // as recorded
	read     position
	within   bool // a transaction has been read in part
	changes  int64
}

// follow applies the transactions before a position, and returns how many changes they had.
func (r *run) follow(ctx context.Context, until replay.LSN) (changes int64, err error) {
	f := &follower{run: r, copiedAt: map[uint32]replay.LSN{}, streamed: map[uint32][]column{}}
	f.batch.Zone = r.zone
	f.batch.Resolve = func(relation *pglogrepl.RelationMessage) (*replay.Table, error) { return f.resolve(ctx, relation) }
	_, err = fmt.Sscan(r.state[appliedKey], (*uint64)(&f.applied.commit), &f.applied.changes)
	for i := 0; err == nil && i < len(r.tables); i++ {
		f.copiedAt[r.tables[i].OID], err = pglogrepl.ParseLSN(r.state[r.tables[i].Name])
	}
	if err != nil {
		return 0, refuse("%s is damaged: %v", stateTable, err)
	}
	slot := r.state[slotKey]
	if f.stream, err = replay.Start(ctx, &r.source.Config().Config, slot, f.applied.commit, "publication_names '"+slot+"'"); err != nil {
		return 0, err
	}
	defer f.stream.Close()
	f.began = slices.Max(append(slices.Collect(maps.Values(f.copiedAt)), f.applied.commit))
	defer r.board.Remove("following")
	for lastApplied, lastReport := time.Now(), time.Now(); err == nil && f.stream.Position < until && f.read.commit < until; {
		var message pglogrepl.Message
		message, _, err = f.stream.Next(ctx)
		if err == nil && f.wants(message) {
			f.adapt(message)
			err = f.batch.Add(message)
		}
		if err == nil && (f.batch.Full() || f.batchLimit > 0 && f.batch.Len() >= f.batchLimit || !f.within && time.Since(lastApplied) > applyInterval) {
			err, lastApplied = f.apply(ctx), time.Now()
		}
		if err == nil && time.Since(lastReport) > reportInterval {
			err, lastReport = f.report(ctx), time.Now()
		}
	}
	if err == nil {
		err = f.apply(ctx)
	}
	return f.changes, err
}

// wants notes a message's position, and reports whether the target has yet to get it.
func (f *follower) wants(message pglogrepl.Message) bool {
	isCopied := func(table uint32) bool { return f.read.commit < f.copiedAt[table] }
	var table uint32
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		f.read, f.within = position{commit: m.FinalLSN}, true
		return false
	case *pglogrepl.CommitMessage:
		f.within = false
		return false
	case *pglogrepl.InsertMessage:
		table = m.RelationID
	case *pglogrepl.UpdateMessage:
		table = m.RelationID
	case *pglogrepl.DeleteMessage:
		table = m.RelationID
	case *pglogrepl.TruncateMessage:
		m.RelationIDs = slices.DeleteFunc(m.RelationIDs, isCopied)
	default:
		return true
	}
	f.read.changes++
	return f.read.isAfter(f.applied) && !isCopied(table)
}

func (f *follower) resolve(ctx context.Context, relation *pglogrepl.RelationMessage) (*replay.Table, error) {
	t := &replay.Table{Name: pgx.Identifier{relation.Namespace, relation.RelationName}.Sanitize()}
	t.Truncate = "TRUNCATE " + t.Name
	columns, err := f.columnsOf(ctx, relation.RelationID)
	var streamed []column
	for _, sent := range relation.Columns {
		c := column{Name: sent.Name, Type: sent.DataType}
		if i := slices.IndexFunc(columns, func(c column) bool { return c.Name == sent.Name }); i >= 0 {
			c.Generated, c.InKey = columns[i].Generated, columns[i].InKey
		}
		if c.InKey {
			t.Key = append(t.Key, len(t.Columns))
		}
		streamed = append(streamed, c)
		if !c.Generated {
			t.Columns = append(t.Columns, c.Name)
		}
	}
	f.streamed[relation.RelationID] = streamed
	return t, err
}

var errOvertaken = errors.New("another run has applied changes meanwhile")

func (f *follower) apply(ctx context.Context) error {
	if f.batch.Len() > 0 {
		err := pgx.BeginFunc(ctx, f.target, func(pgx.Tx) error {
			tag, err := f.target.Exec(ctx, "UPDATE "+stateTable+" SET value = $1 WHERE key = $2 AND value = $3", f.read.String(), appliedKey, f.applied.String())
			if err == nil && tag.RowsAffected() == 0 {
				err = errOvertaken
			}
			if err != nil {
				return err
			}
			return f.batch.Apply(ctx, f.target)
		})
		if replay.IsTooLarge(err) && f.batch.Len() > 1 && f.batchLimit != 1 {
			f.batchLimit, f.advanced = f.batch.Len()/2, true
			return errors.New(err.Error()) // which is transient
		} else if err != nil {
			return err
		} else if f.batchLimit > 0 {
			f.batchLimit++
		}
		f.applied, f.state[appliedKey], f.changes = f.read, f.read.String(), f.changes+int64(f.batch.Len())
		f.batch.Reset()
	}
	f.stream.Confirm(f.stream.Position)
	f.advanced = true
	return nil
}

func (f *follower) report(ctx context.Context) error {
	var behind int64
	if err := f.source.QueryRow(ctx, "SELECT greatest(pg_catalog.pg_current_wal_lsn() - $1::text::pg_lsn, 0)::int8", f.stream.Position.String()).Scan(&behind); err != nil {
		return err
	}
	read := max(int64(f.stream.Position-f.began), 0)
	f.board.Show("following", read+1, read+1+behind, fmt.Sprintf("%s changes applied; %s of WAL behind", humanize.Comma(f.changes), humanize.Bytes(uint64(behind))))
	return nil
}
