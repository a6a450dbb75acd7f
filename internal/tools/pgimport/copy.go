package pgimport

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/replay"
)

// A batch of rows must fit a transaction on the smallest node.
const batchBytes, batchRows = 1 << 20, 8192

// beginSnapshot opens a transaction at the source. If the import follows, it sees exactly the commits before the position that it returns.
func (r *run) beginSnapshot(ctx context.Context) (replay.LSN, error) {
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
	if r.state[slotKey] == "" {
		_, err := r.source.Exec(ctx, begin)
		return 0, err
	}
	conn, err := replay.Connect(ctx, &r.source.Config().Config)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, fmt.Sprintf("%s_%x", r.state[slotKey], rand.Uint32()), "pgoutput", options)
	if err != nil {
		return 0, err
	}
	if _, err := r.source.Exec(ctx, fmt.Sprintf("%s; SET TRANSACTION SNAPSHOT '%s'", begin, slot.SnapshotName)); err != nil {
		return 0, err
	}
	return pglogrepl.ParseLSN(slot.ConsistentPoint)
}

// copyTables copies those that have no position yet. Without a slot they all need one snapshot, which stays open for the comparison.
func (r *run) copyTables(ctx context.Context) error {
	follows := r.state[slotKey] != ""
	due := slices.DeleteFunc(slices.Clone(r.tables), func(t table) bool { return follows && r.state[t.Name] != "" })
	if len(due) == 0 || r.state[comparedKey] != "" {
		return nil
	}
	if follows && r.state[string(afterRows)] != "" {
		return refuse("the source has had the table %s only since the import began; begin again", due[0].Name)
	}
	at, err := r.beginSnapshot(ctx)
	if err != nil {
		return err
	}
	idle := make(chan *pgx.Conn, r.Streams)
	for i := range r.Streams {
		conn, err := r.connectInZone(ctx, r.DSNs[i%len(r.DSNs)])
		if err != nil {
			conn, err = r.connectInZone(ctx, r.target.Config().ConnString())
		}
		if err != nil {
			return err
		}
		defer hangUp(conn)
		idle <- conn
	}
	defer r.board.Remove("rows")
	var copied, total int64
	for _, t := range due {
		total += t.Rows
	}
	for _, t := range due {
		err := r.copyTable(ctx, t, idle, func(rows int) {
			copied += int64(rows)
			r.board.Show("rows", copied, max(total, copied+1), fmt.Sprintf("%s rows; now %s", humanize.Comma(copied), t.Name))
		})
		if err == nil && follows {
			err = r.compareGenerated(ctx, t)
		}
		if err == nil {
			err = r.record(ctx, t.Name, at.String())
		}
		if err != nil {
			return fmt.Errorf("copying %s: %w", t.Name, err)
		}
	}
	if follows {
		_, err = r.source.Exec(ctx, "COMMIT")
	}
	return err
}

func (r *run) copyTable(ctx context.Context, t table, idle chan *pgx.Conn, sent func(rows int)) error {
	var begun bool
	err := r.target.QueryRow(ctx, "SELECT EXISTS (SELECT 1 FROM "+t.Name+")").Scan(&begun)
	if begun {
		_, err = r.target.Exec(ctx, "TRUNCATE "+t.Name)
	}
	if err != nil {
		return err
	}
	writes, writing := errgroup.WithContext(ctx)
	var batch []byte
	var rows int
	send := func() {
		conn, data := <-idle, batch
		writes.Go(func() error {
			defer func() { idle <- conn }()
			_, err := conn.PgConn().CopyFrom(writing, bytes.NewReader(data), "COPY "+t.Name+" FROM STDIN")
			return err
		})
		sent(rows)
		batch, rows = nil, 0
	}
	writes.Go(func() error {
		err := readRows(writing, r.source, t.Name, func(line []byte) {
			batch, rows = append(batch, line...), rows+1
			if len(batch) >= batchBytes || rows == batchRows {
				send()
			}
		})
		if err == nil {
			send()
		}
		return err
	})
	return writes.Wait()
}

// readRows shows visit each row of a table or a query, as a line of COPY's text format.
func readRows(ctx context.Context, conn *pgx.Conn, from string, visit func(line []byte)) error {
	_, err := conn.PgConn().CopyTo(ctx, rowWriter(visit), "COPY "+from+" TO STDOUT")
	return err
}

// A rowWriter relies on the protocol, in which each row is one message.
type rowWriter func(line []byte)

func (w rowWriter) Write(line []byte) (int, error) {
	w(line)
	return len(line), nil
}
