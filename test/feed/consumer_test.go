package feed

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A change has its rows as testcluster.Conn.Rows gives them.
type change struct{ kind, table, before, after string }

// A consumer reads one publication through the slot of the same name.
type consumer struct {
	t         *testing.T
	name      string
	position  pglogrepl.LSN // it has all commits before this
	conn      *pgconn.PgConn
	tables    map[uint32]string
	watch     func(pglogrepl.LSN, pglogrepl.Message) // if set, it is shown each message
	forgetful bool                                   // it confirms nothing
	committed time.Time                              // the last transaction
}

func (c *consumer) tryStart(n *testcluster.Node) error { return c.tryConnect(n.DSN) }

func (c *consumer) tryConnect(dsn string) (err error) {
	if c.conn, err = pgconn.Connect(c.t.Context(), dsn+"&replication=database"); err != nil {
		return err
	}
	socket := c.conn.Conn()
	c.t.Cleanup(func() { _ = socket.Close() })
	c.tables = map[uint32]string{}
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + c.name + "'"}}
	if err = pglogrepl.StartReplication(c.t.Context(), c.conn, c.name, c.position, options); err != nil {
		_ = socket.Close()
		return err
	}
	// The node hangs up on a silent consumer, and the test may take long between two reads.
	alive := must((&pgproto3.CopyData{Data: append([]byte{'r'}, make([]byte, 33)...)}).Encode(nil))
	c.t.Cleanup(async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, time.Second) {
			_, _ = socket.Write(alive)
		}
	}))
	return nil
}

// start waits for the slot to be free.
func (c *consumer) start(n *testcluster.Node) {
	c.t.Helper()
	testcluster.Eventually(c.t, "the slot", func() error {
		err := c.tryStart(n)
		if code := testcluster.Code(err); err != nil && code != pgerr.ObjectInUse && code != pgerr.CannotConnectNow {
			c.t.Fatal(err)
		}
		return err
	})
}

// catchUp shows visit each transaction, at least up to the last that has been acknowledged, and confirms them.
func (c *consumer) catchUp(sql *testcluster.Conn, visit func([]change)) {
	c.t.Helper()
	c.readUpTo(sql.Text("SELECT pg_current_wal_lsn()"), visit)
}

func (c *consumer) readUpTo(lsn string, visit func([]change)) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	var changes []change
	for goal := must(pglogrepl.ParseLSN(lsn)); c.position < goal; {
		message, err := c.conn.ReceiveMessage(ctx)
		data, ok := message.(*pgproto3.CopyData)
		if !ok {
			c.t.Fatalf("the stream has %+v, %v", message, err)
		}
		if data.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			c.position = max(c.position, must(pglogrepl.ParsePrimaryKeepaliveMessage(data.Data[1:])).ServerWALEnd)
			c.confirm()
			continue
		}
		wal := must(pglogrepl.ParseXLogData(data.Data[1:]))
		parsed := must(pglogrepl.Parse(wal.WALData))
		if c.watch != nil {
			c.watch(wal.WALStart, parsed)
		}
		switch m := parsed.(type) {
		case *pglogrepl.BeginMessage:
			if m.FinalLSN < c.position || changes != nil {
				c.t.Fatalf("a transaction begins at %v, after the position %v and the changes %v", m.FinalLSN, c.position, changes)
			}
		case *pglogrepl.RelationMessage:
			c.tables[m.RelationID] = m.RelationName
		case *pglogrepl.InsertMessage:
			changes = append(changes, change{"insert", c.tables[m.RelationID], "", text(m.Tuple)})
		case *pglogrepl.UpdateMessage:
			changes = append(changes, change{"update", c.tables[m.RelationID], text(m.OldTuple), text(m.NewTuple)})
		case *pglogrepl.DeleteMessage:
			changes = append(changes, change{"delete", c.tables[m.RelationID], text(m.OldTuple), ""})
		case *pglogrepl.TruncateMessage:
			for _, id := range m.RelationIDs {
				changes = append(changes, change{kind: "truncate", table: c.tables[id]})
			}
		case *pglogrepl.CommitMessage:
			c.committed = m.CommitTime
			visit(changes)
			c.position, changes = m.TransactionEndLSN, nil
		}
	}
	c.confirm()
}

func (c *consumer) confirm() {
	if c.forgetful {
		return
	}
	must(0, pglogrepl.SendStandbyStatusUpdate(c.t.Context(), c.conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: c.position}))
}

// expect catches up, and compares the changes.
func (c *consumer) expect(sql *testcluster.Conn, want string) {
	c.t.Helper()
	var got []string
	c.catchUp(sql, func(changes []change) {
		for _, x := range changes {
			got = append(got, strings.Join(strings.Fields(fmt.Sprintln(x.kind, x.table, x.before, x.after)), " "))
		}
	})
	if strings.Join(got, ", ") != want {
		c.t.Errorf("got  %s\nwant %s", strings.Join(got, ", "), want)
	}
}

// expectFailure reads until the stream fails, which it must do before it has any change.
func (c *consumer) expectFailure(code pgerr.Code) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	for {
		message, err := c.conn.ReceiveMessage(ctx)
		if testcluster.Code(err) == code {
			return
		}
		if data, ok := message.(*pgproto3.CopyData); !ok || data.Data[0] != pglogrepl.PrimaryKeepaliveMessageByteID {
			c.t.Fatalf("the stream has %+v, %v", message, err)
		}
	}
}

func text(tuple *pglogrepl.TupleData) string {
	var values []string
	for i := 0; tuple != nil && i < len(tuple.Columns); i++ {
		values = append(values, string(tuple.Columns[i].Data))
		if tuple.Columns[i].DataType == pglogrepl.TupleDataTypeNull {
			values[i] = "NULL"
		}
	}
	return strings.Join(values, "|")
}
