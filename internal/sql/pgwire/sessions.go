package pgwire

import (
	"context"
	"crypto/subtle"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/syntax"
)

// maxShownBytes is PostgreSQL's track_activity_query_size.
const maxShownBytes = 1024

// shown is what pg_stat_activity shows of a connection. control.mu guards it.
type shown struct {
	user                                          access.User // it has no name before the login
	database                                      string
	application, query                            string
	status                                        byte // as in ReadyForQuery, or 0 during a request
	started, transactionStarted, queried, changed time.Time
}

// noteQuery is called as a statement begins.
func (c *conn) noteQuery(text string) {
	if len(text) > maxShownBytes {
		text = strings.Clone(text[:maxShownBytes])
	}
	now := time.Now()
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	s := &c.control.shown
	s.query, s.status, s.queried, s.changed = text, 0, now, now
	if s.transactionStarted.IsZero() {
		s.transactionStarted = now
	}
}

// noteReady is called as the client is told that its request has ended.
func (c *conn) noteReady(status byte) {
	now := time.Now()
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	s := &c.control.shown
	s.user, s.application = c.session.Names()
	s.database = c.session.OtherDatabase()
	s.status, s.changed = status, now
	if status == 'I' {
		s.transactionStarted = time.Time{}
	}
}

var stateNames = map[byte]string{0: "active", 'I': "idle", 'T': "idle in transaction", 'E': "idle in transaction (aborted)"}

// ownerName returns "" for a user that has been dropped, whose sessions are not those of a later user of its name.
func (s *Server) ownerName(user access.User) string {
	if user.CheckExists(s.Engine.Leases.Latest()) != nil {
		return ""
	}
	return user.Name
}

// Sessions implements activity.Local.
func (s *Server) Sessions() (sessions []activity.Session) {
	micros := func(t time.Time) int64 { return max(t.UnixMicro(), 0) }
	s.eachConn(func(c *conn) {
		c.control.mu.Lock()
		defer c.control.mu.Unlock()
		if now := c.control.shown; now.user.Name != "" {
			sessions = append(sessions, activity.Session{
				PID: c.pid, Database: now.database, User: s.ownerName(now.user), Application: now.application, Client: c.socket.RemoteAddr().String(), State: stateNames[now.status], Query: now.query,
				Started: micros(now.started), TransactionStarted: micros(now.transactionStarted), QueryStarted: micros(now.queried), Changed: micros(now.changed),
			})
		}
	})
	for i := range sessions {
		query := printable(sessions[i].Query)
		if before, found := syntax.BeforeSecret(query); found {
			query = before + " ..."
		}
		sessions[i].Query, sessions[i].Application, sessions[i].User = query, printable(sessions[i].Application), printable(sessions[i].User)
	}
	return sessions
}

var errCancelled = pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")

// Signal implements activity.Local.
func (s *Server) Signal(signal *activity.Signal) (found bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.conns[signal.PID]
	if c == nil {
		return false, nil
	}
	c.control.mu.Lock()
	user := c.control.shown.user
	c.control.mu.Unlock()
	switch {
	case user.Name == "":
		return false, nil
	case !signal.Superuser && (signal.User == "" || signal.User != s.ownerName(user)) && subtle.ConstantTimeCompare(signal.Secret, c.secret[:]) != 1:
		return true, pgerr.New(pgerr.InsufficientPrivilege, "only a superuser may signal another user's session")
	case signal.Terminate:
		c.terminate(errShutdown)
	default:
		c.control.interrupt(errCancelled)
	}
	return true, nil
}

// cancel serves a cancel request, for a session of any node. As in PostgreSQL, it gets no answer.
func (s *Server) cancel(pid activity.PID, secret []byte) {
	signal := &activity.Signal{PID: pid, Secret: secret}
	if found, _ := s.Signal(signal); found || s.Engine == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.open, maxCancelDelay)
	defer cancel()
	waits := s.strayCancels.Tokens() < 1
	if waits && s.strayCancels.Wait(ctx) != nil {
		return
	}
	found, _ := s.Engine.Activity.Send(s.open, signal)
	if !found && !waits {
		s.strayCancels.Reserve()
	}
}
