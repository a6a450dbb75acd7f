package replay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/async"
)

// statusInterval is how often the server is told what is confirmed, and asked how far it has come.
const statusInterval = 500 * time.Millisecond

// An LSN is a position in a stream.
type LSN = pglogrepl.LSN

// Connect opens a replication connection.
func Connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	config = config.Copy()
	config.RuntimeParams["replication"], config.RuntimeParams["client_encoding"] = "database", "UTF8"
	return pgconn.ConnectConfig(ctx, config)
}

// A Stream is the messages of pgoutput from one slot. It must be closed.
type Stream struct {
	// Position is one before which Next has returned every transaction.
	Position LSN

	conn *pgconn.PgConn
	stop func()

	mu        sync.Mutex
	confirmed LSN
}

// Start begins with the first transaction that commits at or after a position. option is one of pgoutput's.
func Start(ctx context.Context, config *pgconn.Config, slot string, from LSN, option string) (*Stream, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := pglogrepl.StartReplication(ctx, conn, slot, from, pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", option}}); err != nil {
		conn.Conn().Close()
		return nil, err
	}
	s := &Stream{Position: from, conn: conn}
	s.stop = async.Spawn(func(ctx context.Context) { // so that the server keeps the connection however slow the reader is
		for async.Sleep(ctx, statusInterval) {
			s.mu.Lock()
			status := pglogrepl.StandbyStatusUpdate{WALWritePosition: s.confirmed, ReplyRequested: true}
			s.mu.Unlock()
			_ = pglogrepl.SendStandbyStatusUpdate(ctx, conn, status) // which only writes; if that fails, so does Next
		}
	})
	return s, nil
}

// Close ends the connection.
func (s *Stream) Close() {
	s.conn.Conn().Close()
	s.stop()
}

// Confirm lets the server forget the transactions before a position.
func (s *Stream) Confirm(position LSN) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.confirmed = position
}

// Next returns a message, also as it was sent. Both are nil if the server has only said how far it has come.
func (s *Stream) Next(ctx context.Context) (pglogrepl.Message, []byte, error) {
	received, err := s.conn.ReceiveMessage(ctx)
	if refusal, ok := received.(*pgproto3.ErrorResponse); ok {
		err = pgconn.ErrorResponseToPgError(refusal)
	}
	data, ok := received.(*pgproto3.CopyData)
	if !ok || len(data.Data) == 0 {
		return nil, nil, err
	}
	if data.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data.Data[1:])
		s.Position = max(s.Position, keepalive.ServerWALEnd)
		return nil, nil, err
	}
	wal, err := pglogrepl.ParseXLogData(data.Data[1:])
	if err != nil {
		return nil, nil, err
	}
	message, err := Parse(wal.WALData)
	if commit, ok := message.(*pglogrepl.CommitMessage); ok {
		s.Position = commit.TransactionEndLSN
	}
	return message, wal.WALData, err
}

// Parse decodes a message of pgoutput, which may alias data.
func Parse(data []byte) (message pglogrepl.Message, err error) {
	defer func() { // the library trusts the lengths in a message
		if failure := recover(); failure != nil {
			message, err = nil, fmt.Errorf("malformed message of pgoutput: %v", failure)
		}
	}()
	const withoutColumns = 8 // the library wants a byte more of an insertion
	if len(data) == withoutColumns && data[0] == byte(pglogrepl.MessageTypeInsert) {
		data = append(data[:withoutColumns:withoutColumns], 0)
	}
	return pglogrepl.Parse(data)
}
