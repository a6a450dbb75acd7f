// Package pgwire speaks version 3.0 of PostgreSQL's protocol. It frames and
// decodes messages, converts values to and from their text and binary forms,
// and leaves all meaning to a sql.Session.
//
// A connection is one goroutine, which reads, executes and writes in turn: a
// request costs one read, one write and no hand-off. What a second goroutine
// would be for, cancel requests and noticing that a client has gone, is done
// from outside by cancelling the connection's context.
//
// Invariants:
//
//   - However a connection ends, its session is closed, which rolls back its
//     transaction.
//   - A large message is read only once there is room for it, whatever length
//     a client claims and however many do.
//   - A message that cannot be decoded is an error like any other. Only one
//     that cannot be framed ends the connection.
package pgwire

import (
	"crypto/subtle"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/admission"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/socket"
	"ledgerline/internal/sql"
)

const (
	// MaxSessions bounds the clients of one node, however much memory it has.
	MaxSessions = 2000
	// sessionBytes is what a busy session takes: its buffers, its stack, and
	// the stacks of the calls that it makes.
	sessionBytes = 64 << 10

	// maxSockets leaves room beyond the sessions, so that a full node can
	// still say that it is full, and take cancel requests.
	maxSockets = 2 * MaxSessions

	// patrolInterval is how long a statement may go on after its client has gone.
	patrolInterval = 500 * time.Millisecond

	// drainTimeout is how long a stopping node waits for its clients.
	drainTimeout = 3 * time.Second

	// acceptPause is the wait after a failed accept, as when no descriptor is free.
	acceptPause = 100 * time.Millisecond
)

var openSessions = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_sql_connections", Help: "Client connections that are open.",
})

// A Server serves SQL clients.
type Server struct {
	engine   *sql.Engine
	listener net.Listener
	capacity int           // in sessions
	room     chan struct{} // holds a token for each socket
	messages *admission.Room
	closing  chan struct{}
	running  sync.WaitGroup

	mu       sync.Mutex
	conns    map[uint32]*conn // by the id in their BackendKeyData
	lastID   uint32
	sessions int
}

// Serve serves the listener's clients until Close, as many as memoryBytes can hold.
// Their large messages share messageBytes.
func Serve(listener net.Listener, engine *sql.Engine, memoryBytes, messageBytes int64) *Server {
	s := &Server{
		capacity: int(min(memoryBytes/sessionBytes, MaxSessions)),
		engine:   engine,
		messages: admission.NewRoom("message", messageBytes),
		listener: listener,
		room:     make(chan struct{}, maxSockets),
		closing:  make(chan struct{}),
		conns:    make(map[uint32]*conn),
	}
	s.running.Go(s.accept)
	s.running.Go(s.patrol)
	return s
}

// Close ends every connection with an error that says why, and returns once
// their transactions are rolled back. Requests and transactions that are under
// way have drainTimeout to finish first.
func (s *Server) Close() {
	_ = s.listener.Close()
	close(s.closing)
	s.eachConn((*conn).dismiss)
	if !fault.On("pgwire.patient") {
		defer time.AfterFunc(drainTimeout, func() { s.eachConn(func(c *conn) { c.terminate(errShutdown) }) }).Stop()
	}
	s.running.Wait()
}

func (s *Server) eachConn(visit func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		visit(c)
	}
}

func (s *Server) accept() {
	for {
		s.room <- struct{}{}
		client, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accepting a SQL client", "error", err)
			<-s.room
			time.Sleep(acceptPause)
			continue
		}
		s.running.Go(func() {
			defer func() { <-s.room }()
			defer client.Close()
			if c := newConn(s, socket.Wrap(client)); s.register(c) {
				defer s.unregister(c)
				c.serve()
			}
		})
	}
}

func (s *Server) register(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.closing:
		return false
	default:
	}
	// Clients keep the id in a signed integer, and take zero for none.
	for c.id == 0 || s.conns[c.id] != nil {
		s.lastID = (s.lastID + 1) % (1 << 31)
		c.id = s.lastID
	}
	s.conns[c.id] = c
	return true
}

func (s *Server) unregister(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c.id)
}

// admit counts a new session, if there is room for it. Call leave when it ends.
func (s *Server) admit() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sessions == s.capacity {
		return pgerr.New(pgerr.TooManyConnections, "sorry, too many clients already").
			WithDetail("This node serves at most %d connections.", s.capacity)
	}
	s.sessions++
	openSessions.Inc()
	return nil
}

func (s *Server) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions--
	openSessions.Dec()
}

// cancel serves a cancel request. As in PostgreSQL, a wrong one gets no answer.
func (s *Server) cancel(id uint32, secret []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.conns[id]; c != nil && subtle.ConstantTimeCompare(secret, c.secret[:]) == 1 {
		c.work.interrupt(pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request"))
	}
}

// patrol ends the statements whose clients have gone. One that waits for a
// lock neither reads nor writes, and would hold its own locks meanwhile.
func (s *Server) patrol() {
	ticker := time.NewTicker(patrolInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.closing:
			return
		case <-ticker.C:
		}
		s.eachConn(func(c *conn) {
			if c.work.lingers() && c.socket.HungUp() {
				c.terminate(errConnectionLost)
			}
		})
	}
}
