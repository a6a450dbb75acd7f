package sql

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"
	"unicode/utf8"

	"ledgerline/internal/admission"
	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/table"
)

// A Session is one client's connection. It serves one goroutine at a time.
//
// A method that returns an error has failed the transaction block. The context
// of a call is not kept. Cancel it with a cause: one with the code QueryCanceled
// also rolls back the schema change that is being waited for.
type Session struct {
	engine *Engine
	client Client
	user   string

	settings *settings.Values // in force
	lasting  *settings.Values // the same, but for SET LOCAL
	initial  *settings.Values // what RESET goes back to
	reported *settings.Values // what the client was last told

	block      block
	firstTxn   table.Txn // room for the block's first
	turn       admission.Turn
	lastCommit clock.Timestamp

	statements map[string]*Statement
	portals    map[string]*Portal // the named ones
	unnamed    Portal
	runs       uint64 // counts the portals that have started
	occupied   int64  // of the engine's room, during a call
}

// Connect starts a session with the parameters of a startup message.
func (e *Engine) Connect(params map[string]string, client Client) (*Session, error) {
	if database := cmp.Or(params["database"], plan.Database); database != plan.Database {
		return nil, pgerr.New(pgerr.InvalidCatalogName, "database %q does not exist", database).
			WithHint("The one database is called %q.", plan.Database)
	}
	values, err := startupSettings(params)
	if err != nil {
		return nil, err
	}
	s := &Session{
		engine: e, client: client, user: params["user"],
		settings: values, lasting: values, initial: values,
		statements: map[string]*Statement{}, portals: map[string]*Portal{},
	}
	s.reportSettings()
	return s, nil
}

func startupSettings(params map[string]string) (values *settings.Values, err error) {
	values = settings.Defaults.ForUser(params["user"])
	// options is a command line: -c name=value or --name=value, with spaces in a value escaped.
	const escapedSpace = "\x00"
	for option := range strings.FieldsSeq(strings.ReplaceAll(params["options"], `\ `, escapedSpace)) {
		if option = strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"); option == "" {
			continue
		}
		name, value, ok := strings.Cut(strings.ReplaceAll(option, escapedSpace, " "), "=")
		if !ok {
			return nil, pgerr.New(pgerr.SyntaxError, "invalid command-line argument for server process: %s", option)
		}
		if values, err = values.With(strings.ReplaceAll(name, "-", "_"), value); err != nil {
			return nil, err
		}
	}
	for name, value := range params {
		if name == "user" || name == "database" || name == "options" {
			continue
		}
		if values, err = values.With(name, value); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// Close rolls back what is open.
func (s *Session) Close() { s.rollback() }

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

// IdleTimeout returns how long the client may now stay silent, or 0 for ever.
func (s *Session) IdleTimeout() time.Duration {
	if s.block.kind == explicit {
		return s.settings.IdleInBlock
	}
	return s.settings.IdleOutOfBlock
}

// Location returns the session's time zone.
func (s *Session) Location() *time.Location { return s.settings.Planner.Zone }

// conclude is deferred by every method that runs SQL. A panic is a bug in one
// statement, and is no reason to stop a node that holds others' data.
func (s *Session) conclude(err *error) {
	if failure := recover(); failure != nil {
		*err = panicked(failure)
		s.block.savepoints = nil // its writes cannot be trusted
	}
	if *err != nil {
		shown := pgerr.From(*err)
		failures.WithLabelValues(string(shown.Code)).Inc()
		*err = shown
		s.Fail()
	}
	s.reportSettings()
}

func panicked(failure any) error {
	slog.Error("statement panicked", "panic", failure, "stack", string(debug.Stack()))
	return pgerr.New(pgerr.InternalError, "internal error: %v", failure)
}

func (s *Session) reportSettings() {
	if s.settings != s.reported {
		s.settings.Report(s.reported, s.client.ParameterStatus)
		s.reported = s.settings
	}
}

func (s *Session) notice(notice *pgerr.Error) {
	if !s.settings.NoNotices {
		s.client.Notice("NOTICE", notice)
	}
}

func (s *Session) noticef(format string, args ...any) {
	s.notice(pgerr.New(pgerr.SuccessfulCompletion, format, args...))
}

func (s *Session) warn(warning *pgerr.Error) {
	if !s.settings.NoWarnings {
		s.client.Notice("WARNING", warning)
	}
}

// schema returns the node's schema, for what needs no timestamp.
func (s *Session) schema(ctx context.Context) (*catalog.Schema, error) {
	hold, err := s.engine.Leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	return hold.Schema, nil
}

// locate turns an error's position from bytes within a statement into
// characters within the text, where the statement begins at offset.
func locate(err error, text string, offset int) error {
	failure, ok := errors.AsType[*pgerr.Error](err)
	if !ok || failure.Position == 0 {
		return err
	}
	located := *failure
	located.Position = int32(utf8.RuneCountInString(text[:min(len(text), offset+int(failure.Position)-1)]) + 1)
	return &located
}
