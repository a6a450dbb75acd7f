package sql

import (
	"context"
	"errors"
	"time"
	"unicode/utf8"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Session is one client's connection. It serves one goroutine at a time.
//
// A method that runs SQL and returns an error has failed the transaction block. No
// method keeps its context. Cancel a context with a cause: one with the
// code QueryCanceled also rolls back the schema change that is being waited for.
type Session struct {
	engine  *Engine
	client  Client
	notices notifier

	settings   settings.Session
	block      txnBlock
	variables  variables
	planner    planner
	statements statementSet
	portals    portalSet
	memory     preparedMemory // shared by statements and portals
	large      largeReservation
	tally      querystats.Tally
	calls      callStack
	running    []*Portal      // the client's, and then those of the routines that it has called
	begun      []change.JobID // the jobs that the client's statement has begun before its commit: see called_jobs.go
	began      time.Time      // see statementTime
	spent      time.Duration  // on the next statement, by earlier calls: see statementTimer

	countsAs     uint32          // the role under which its statements are recorded
	restrictedBy *catalog.Schema // the schema of the last statement, unless the user was a superuser in it
}

// Connect starts a session for a client that has logged in, with the parameters of a startup message.
func (e *Engine) Connect(login Login, params map[string]string, client Client) (_ *Session, err error) {
	s := &Session{engine: e, client: client, countsAs: login.User.ID}
	if s.settings, err = e.startingSettings(login, params); err != nil {
		return nil, err
	}
	s.settings.FollowRole(s.isSuperuser)
	s.notices = notifier{client, &s.settings}
	s.memory = preparedMemory{e.preparedQuota.Account(preparedAllowance), e.preparedQuota}
	s.statements = statementSet{byName: map[string]*Statement{}, memory: &s.memory}
	s.portals = portalSet{named: map[string]*Portal{}, memory: &s.memory}
	s.block = txnBlock{engine: e, user: login.User, internal: login.Internal, pid: login.PID, settings: &s.settings, portals: &s.portals, memory: &s.memory, notices: s.notices, jobs: s.jobs}
	s.block.advisory = e.Advisory.Session(login.PID, client.Terminate)
	s.block.advisory.MayHoldRows = func() bool { return s.block.txn != nil && s.block.txn.MayHoldLocks() }
	s.block.locks.Session = e.TableLocks.Session(login.PID)
	s.variables = variables{session: s, login: login.User.Name, user: login.User, pid: login.PID, settings: &s.settings, block: &s.block, notices: s.notices}
	s.planner = planner{engine: e, settings: &s.settings, block: &s.block}
	s.large = largeReservation{quota: e.largeQuota}
	s.settings.Report(client)
	return s, nil
}

// Close rolls back the open transaction, and releases the session's advisory locks and its memory.
func (s *Session) Close() {
	_ = s.block.rollback(nil) // there is no client left to tell
	s.block.advisory.UnlockAll()
	s.block.locks.Close()
	s.releaseTemporary()
	s.stopListening()
	s.portals.closeAllBut(nil)
	s.statements.closeAll()
	s.dropEnded()
	leaked := s.memory.Used()
	s.memory.Close()
	if leaked != 0 {
		invariant.Violated("a closed session is still charged %d bytes", leaked)
	}
}

// Status returns 'I' if the session is idle, 'T' in a transaction, and 'E' in a failed one.
func (s *Session) Status() byte {
	switch {
	case s.block.failed:
		return 'E'
	case s.block.kind == explicit:
		return 'T'
	}
	return 'I'
}

// MayHoldLocks reports whether the session's transaction has run a statement on a table.
func (s *Session) MayHoldLocks() bool { return s.block.admitted }

// IdleTimeout returns how long the client may now stay silent. Zero means no limit.
func (s *Session) IdleTimeout() time.Duration {
	if s.block.kind == explicit {
		return s.settings.IdleInBlock
	}
	return s.settings.IdleOutOfBlock
}

// Names returns the session's user, and the name of its application.
func (s *Session) Names() (user access.User, application string) {
	return s.variables.user, s.settings.Application
}

// Location returns the session's time zone.
func (s *Session) Location() *time.Location { return s.settings.Planner.Zone }

// TransactionTime returns the value of now(). It begins an implicit transaction, unless one is open.
func (s *Session) TransactionTime() time.Time {
	s.block.enter()
	if s.block.began.IsZero() {
		s.block.began = s.block.messageTime(time.Now())
	}
	return s.block.began
}

// statementTime returns statement_timestamp(), which all that is done for one of the client's statements shares. The first to ask sets it.
func (s *Session) statementTime(now time.Time) time.Time {
	if s.calls.env != nil {
		return s.calls.env.StatementTime
	} else if s.began.IsZero() {
		s.began = s.block.messageTime(now)
	}
	return s.began
}

// setTimes gives an Env the times of the transaction and of the statement. For a transaction's first statement they are equal.
func (s *Session) setTimes(env *expr.Env) {
	now := time.Now()
	if s.block.began.IsZero() {
		s.block.began = s.block.messageTime(now)
	}
	env.TransactionTime, env.StatementTime = s.block.began, s.statementTime(now)
}

// ParseText reads a parameter in the session's time zone, and a word such as "now" at its transaction's time.
func (s *Session) ParseText(t datum.Type, text string) (datum.Datum, error) {
	if datum.IsRelative(t, text) {
		return datum.ParseTextAt(t, text, s.Location(), s.TransactionTime())
	}
	return datum.ParseText(t, text, s.Location())
}

// Encoding returns the client's, or nil for UTF-8.
func (s *Session) Encoding() *charset.Charset { return s.settings.Planner.Encoding }

// Styles returns those of the session's results.
func (s *Session) Styles() datum.Styles { return s.settings.Planner.Styles }

// Sync commits the implicit transaction, if there is one.
func (s *Session) Sync(ctx context.Context) (err error) {
	defer s.finishCall(&err)
	ctx, timer := s.startTimer(ctx)
	defer timer.stop()
	if s.block.kind == explicit {
		return s.beforeAnswer(ctx)
	}
	s.block.period++
	return s.block.endImplicit(ctx)
}

// Fail fails the transaction block for an error, and returns the error to send the client.
func (s *Session) Fail(err error) error {
	s.spent = 0 // the statement has ended
	return s.block.fail(err)
}

// finishCall is deferred by every method that runs SQL. It fails the block on an
// error, and reports changed settings. It also turns a panic into an error: a bug
// in one statement is no reason to stop a node that holds other clients' data.
func (s *Session) finishCall(err *error) {
	if failure := recover(); failure != nil {
		*err = s.block.afterPanic(contain.Error(failure))
	}
	s.block.mayHaveCommitted = false
	if *err != nil {
		shown := pgerr.From(s.Fail(s.engine.doubtCatalogError(*err)))
		if s.restrictedBy != nil {
			shown = s.variables.user.Redact(shown, s.restrictedBy, s.settings.Planner.Path)
		}
		failures.WithLabelValues(string(shown.Code)).Inc()
		*err = shown
	}
	s.variables.giveBack()
	s.dropEnded()
	s.settings.Report(s.client)
}

// A statementTimer applies statement_timeout to one call, or to one statement of a simple query. As in
// PostgreSQL, a statement's time includes the calls that lead up to its Execute.
type statementTimer struct {
	session *Session
	began   time.Time // zero if there is no timeout
	cancel  context.CancelFunc
}

func (s *Session) startTimer(ctx context.Context) (context.Context, statementTimer) {
	timer := statementTimer{session: s}
	if s.settings.StatementTimeout > 0 {
		timer.began = time.Now()
	}
	ctx, timer.cancel = s.settings.WithStatementTimeout(ctx, s.spent)
	return ctx, timer
}

// Await runs a wait that comes before the next statement's own work. It counts toward statement_timeout, which also ends it.
func (s *Session) Await(ctx context.Context, wait func(context.Context) error) error {
	ctx, timer := s.startTimer(ctx)
	defer timer.pause()
	return wait(ctx)
}

// pause leaves the rest of the time to the next call.
func (t statementTimer) pause() {
	t.cancel()
	if !t.began.IsZero() {
		t.session.spent += time.Since(t.began)
	}
}

// stop ends the statement.
func (t statementTimer) stop() {
	t.cancel()
	t.session.spent = 0
}

// A notifier sends a client the notices and warnings that client_min_messages allows.
type notifier struct {
	client   Client
	settings *settings.Session
}

func (n notifier) notice(notice *pgerr.Error) {
	if !n.settings.NoNotices {
		n.client.Notice("NOTICE", notice)
	}
}

func (n notifier) warn(warning *pgerr.Error) {
	if !n.settings.NoWarnings {
		n.client.Notice("WARNING", warning)
	}
}

// locate converts an error's position from bytes within a statement to
// characters within the whole text, in which the statement begins at offset.
func locate(err error, text string, offset int) error {
	failure, ok := errors.AsType[*pgerr.Error](err)
	if !ok || failure.Position == 0 {
		return err
	}
	located := *failure
	located.Position = int32(utf8.RuneCountInString(text[:min(len(text), offset+int(failure.Position)-1)]) + 1)
	return &located
}
