package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"

	"ledgerline/internal/tools/replay"
)

// changesPart is the Part under which the marker has the batches of increments.
const changesPart = -1

// A replayer applies increments to the tables of their full backup. It always cuts them into the same batches.
type replayer struct {
	*restore
	batch   replay.Batch
	changes []pglogrepl.Message // of the batch
	next    batchID
	applied int64
}

func (r *restore) rollForward(ctx context.Context) error {
	defer r.board.Remove("changes")
	p := &replayer{restore: r, next: batchID{Part: changesPart}}
	p.batch.Resolve = func(relation *pglogrepl.RelationMessage) (*replay.Table, error) { return p.resolve(ctx, relation) }
	for _, increment := range r.increments {
		if err := p.replay(ctx, increment); err != nil {
			return fmt.Errorf("replaying %s: %w", increment.files.Path(increment.Parts[0].File), err)
		}
	}
	return p.commitChanges(ctx)
}

// resolve takes columns by their positions, since one may have had another name for a while.
func (p *replayer) resolve(ctx context.Context, relation *pglogrepl.RelationMessage) (*replay.Table, error) {
	name := p.tablesByID()[relation.RelationID]
	if name == "" || p.tables[quoted(name)].missing {
		return nil, nil
	}
	t := &replay.Table{Name: quoted(name), Truncate: "TRUNCATE " + quoted(name)}
	if parts := fullName.FindStringSubmatchIndex(name); parts != nil { // DDL cannot name another database's table
		t.Truncate = fmt.Sprintf("SET ledgerline.database = %s; %s; RESET ledgerline.database", name[:parts[3]], t.Truncate)
	}
	for position, column := range relation.Columns {
		if relation.ReplicaIdentity != 'f' && column.Flags != 0 {
			t.Key = append(t.Key, position)
		}
	}
	return t, p.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		t.Columns = nil // of an earlier try
		described, err := conn.PgConn().Prepare(ctx, "", "TABLE "+t.Name, nil)
		for i := 0; err == nil && i < len(described.Fields); i++ {
			if column := described.Fields[i].Name; !p.tables[t.Name].generates(column) {
				t.Columns = append(t.Columns, column)
			}
		}
		return err
	})
}

func (p *replayer) replay(ctx context.Context, increment link) error {
	file, err := increment.files.Open(ctx, increment.Parts[0].File)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacked.Close()
	for messages := bufio.NewReader(unpacked); ; {
		message, err := readMessage(messages)
		if begin, ok := message.(*pglogrepl.BeginMessage); err == io.EOF || ok && int64(begin.FinalLSN) > min(p.through, increment.Snapshot) {
			return nil
		}
		if err == nil {
			before := p.batch.Len()
			err = p.batch.Add(message)
			if p.batch.Len() > before {
				p.changes = append(p.changes, message)
			}
		}
		if err == nil && p.batch.Full() {
			err = p.commitChanges(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func readMessage(from *bufio.Reader) (pglogrepl.Message, error) {
	length, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(length, maxLineBytes))
	if _, err := io.ReadFull(from, data); err != nil {
		return nil, fmt.Errorf("a message is cut off: %w", err)
	}
	return replay.Parse(data)
}

func (p *replayer) commitChanges(ctx context.Context) error {
	id, total := p.next, p.increments.changes()
	p.next.Batch++
	p.applied += int64(p.batch.Len())
	changes := p.changes
	p.changes = nil
	defer p.batch.Reset()
	if len(changes) == 0 {
		return nil
	}
	p.board.Show("changes", p.applied, total, fmt.Sprintf("%s of %s changes", humanize.Comma(p.applied), humanize.Comma(total)))
	return p.commitPiece(ctx, id, 1, changes)
}

// commitPiece commits a batch, or else the decision to halve it, and then its halves. The pieces are numbered
// as in a heap. The marker has them under a Part of the batch's own, and a halved one under its negated number too.
func (p *replayer) commitPiece(ctx context.Context, whole batchID, number int, changes []pglogrepl.Message) (err error) {
	id, halved := whole, batchID{changesPart - 1 - whole.Batch, -number}
	if number > 1 {
		id = batchID{halved.Part, number}
	}
	isHalved := p.committed[halved]
	if !p.committed[id] {
		p.batch.Reset()
		for _, change := range changes {
			_ = p.batch.Add(change) // only a relation's description can fail
		}
		err = p.once(ctx, id, p.apply)
		if replay.IsTooLarge(err) && len(changes) > 1 {
			err = p.once(ctx, id, func(ctx context.Context, conn *pgx.Conn) error {
				return conn.PgConn().Exec(ctx, p.mark(halved)).Close()
			})
		} else if replay.RefusesRow(err) || errors.Is(err, replay.ErrDiverged) {
			err = p.sift(ctx, id)
		}
		if err == nil { // an earlier try may have decided
			err = p.scan(ctx, fmt.Sprintf("SELECT pg_catalog.count(*) > 0 FROM %s WHERE part = %d AND batch = %d", p.marker, halved.Part, halved.Batch), &isHalved)
		}
	}
	if err != nil || !isHalved {
		return err
	}
	if err := p.commitPiece(ctx, whole, 2*number, changes[:len(changes)/2]); err != nil {
		return err
	}
	return p.commitPiece(ctx, whole, 2*number+1, changes[len(changes)/2:])
}

// sift commits those of the batch's changes that the tables take, with a note about the others.
func (p *replayer) sift(ctx context.Context, id batchID) error {
	for _, t := range p.batch.Tables() {
		if err := p.relax(ctx, p.tables[t.Name]); err != nil && !isRefusal(err) {
			return err
		}
	}
	defer func() { p.batch.Refused = nil }()
	return p.once(ctx, id, func(ctx context.Context, conn *pgx.Conn) error {
		left := leftRows{file: "an increment"}
		p.batch.Refused = left.add
		if err := p.apply(ctx, conn); err != nil {
			return err
		}
		return p.record(ctx, conn, "", left.notes())
	})
}

func (p *replayer) apply(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SET LOCAL enable_indexscan = on")
	if err == nil {
		err = p.batch.Apply(ctx, conn)
	}
	if errors.Is(err, replay.ErrDiverged) || replay.IsTooLarge(err) && p.batch.Len() > 1 {
		return permanent{err}
	}
	return err
}

func (c chain) changes() (total int64) {
	for _, increment := range c {
		total += increment.summary().Rows
	}
	return total
}
