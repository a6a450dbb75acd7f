package pgwire

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/admission"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/socket"
	"ledgerline/internal/sql"
)

// discardsPerYield pieces of COPY data take under a millisecond to read.
const discardsPerYield = 64

// A conn is one client. It is the session's sql.Client.
type conn struct {
	server *Server
	socket *socket.Conn
	id     uint32
	secret [4]byte
	work   work

	// The rest belongs to the connection's goroutine.
	in          frameReader
	out         []byte // responses not yet written
	waitLimited bool
	atRest      bool  // the last message was answered in full, and left no transaction open
	held        int64 // of the server's room for messages
	session     *sql.Session
	discarded   uint          // counts the pieces of COPY data that nobody wanted
	skipping    bool          // an error has voided the messages up to the next Sync
	columns     []sql.Column  // of the rows being sent
	formats     formats       // of those columns
	binding     bindMessage   // reused by each Bind
	arguments   []datum.Datum // likewise
}

func newConn(server *Server, socket *socket.Conn) *conn {
	c := &conn{server: server, socket: socket, in: frameReader{Reader: bufio.NewReaderSize(socket, readBufferBytes)}}
	_, _ = rand.Read(c.secret[:]) // It never fails.
	return c
}

func (c *conn) serve() {
	if err := c.converse(); err != nil {
		c.sendError("FATAL", pgerr.From(err))
		_ = c.flush()
	}
}

// converse returns the error that ends the connection, or nil if the client ends it.
func (c *conn) converse() (err error) {
	defer func() {
		// Nothing that a client sends may take the node's shards down.
		if bug := recover(); bug != nil {
			slog.Error("panic in a SQL connection", "panic", bug, "stack", string(debug.Stack()))
			c.out, err = nil, pgerr.New(pgerr.InternalError, "internal error: %v", bug)
		}
	}()
	parameters, err := c.greet()
	if parameters == nil {
		return err
	}
	if err := c.server.admit(); err != nil {
		return err
	}
	defer c.server.leave()
	c.send(&pgproto3.AuthenticationOk{})
	if c.session, err = c.server.engine.Connect(parameters, c); err != nil {
		return err
	}
	defer c.session.Close()
	defer c.vacate()
	c.send(&pgproto3.BackendKeyData{ProcessID: c.id, SecretKey: c.secret[:]})
	c.ready()

	for {
		f, err := c.in.next()
		if err != nil {
			return c.readFailed(err)
		}
		if f.kind == typeTerminate {
			return nil
		}
		c.limitWait(0)
		c.atRest = false
		c.handle(c.work.begin(), f)
		c.endWork()
		if c.skipping || f.kind != typeBind && f.kind != typeDescribe { // else arguments wait for Execute
			c.vacate()
		}
		if fatal := c.work.doom(); fatal != nil {
			return fatal
		}
	}
}

// readFailed ends the connection, and returns why.
func (c *conn) readFailed(err error) error {
	if failure, ok := errors.AsType[*pgerr.Error](err); ok {
		return c.terminate(failure)
	}
	switch {
	case !errors.Is(err, os.ErrDeadlineExceeded):
		return c.terminate(errConnectionLost)
	case c.session == nil:
		return c.terminate(violation("no startup packet within %v", startupTimeout))
	case c.session.Status() == 'I':
		return c.terminate(pgerr.New(pgerr.IdleSessionTimeout, "terminating connection due to idle-session timeout"))
	}
	return c.terminate(pgerr.New(pgerr.IdleInTransactionTimeout, "terminating connection due to idle-in-transaction timeout"))
}

func (c *conn) handle(ctx context.Context, f frame) {
	if c.skipping && f.kind != typeSync {
		return
	}
	if c.in.unread > 0 {
		f.refusal = c.fetch(ctx, &f)
	}
	switch f.kind {
	case typeQuery:
		c.conclude(c.query(ctx, f))
	case typeSync:
		c.skipping = false
		c.conclude(c.session.Sync(ctx))
	case typeFunctionCall:
		c.conclude(c.reject(pgerr.Unsupported("the function call protocol")))
	case typeFlush:
		_ = c.flush()
	case typeCopyData, typeCopyDone, typeCopyFail:
		// These are left over from a COPY that has failed. A client may send
		// all the rest of its data, faster than it can be thrown away.
		if c.discarded++; c.discarded%discardsPerYield == 0 {
			_ = admission.Yield(ctx) // the loop looks for the end of the connection
		}
	default:
		if err := c.extended(ctx, f); err != nil {
			c.skipping = true
			if c.report(err) {
				_ = c.flush()
			}
		}
	}
}

func (c *conn) query(ctx context.Context, f frame) error {
	var query pgproto3.Query
	if err := f.check(query.Decode(f.body)); err != nil {
		return c.reject(err)
	}
	if !utf8.ValidString(query.String) {
		return c.reject(errNotUTF8)
	}
	return c.session.Query(ctx, query.String)
}

var errNotUTF8 = pgerr.New(pgerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)

// reject fails the transaction for an error that the session has not seen.
func (c *conn) reject(err error) error {
	c.session.Fail()
	return err
}

// conclude answers a message after which the client waits for ReadyForQuery.
func (c *conn) conclude(err error) {
	if err == nil || c.report(err) {
		c.ready()
	}
}

// report sends an error, unless it is the one that ends the connection, which
// is sent last. It reports whether the conversation goes on.
func (c *conn) report(err error) bool {
	failure := pgerr.From(err)
	if fatal := c.work.doom(); fatal != nil && fatal.Code == failure.Code {
		return false
	}
	if failure.Code == pgerr.InternalError {
		slog.Error("a statement failed on a bug", "error", err)
	}
	c.sendError("ERROR", failure)
	return true
}

func (c *conn) ready() {
	c.atRest = c.session.Status() == 'I'
	c.out, _ = (&pgproto3.ReadyForQuery{TxStatus: c.session.Status()}).Encode(c.out)
	_ = c.flush()
	c.limitWait(c.session.IdleTimeout())
}
