package settings

import (
	"cmp"
	"context"
	"maps"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// A Session tracks the settings of one connection.
type Session struct {
	*Values          // those in force
	lasting  *Values // those in force, without the effects of SET LOCAL
	initial  *Values // what RESET restores
	reported *Values // what the client was last told

	temporary string          // see SetTemporary
	named     map[string]bool // the client's own settings that it has ever set
}

// NewSession applies the parameters of a startup message to a node's settings, or with nil to the defaults.
func NewSession(node *Values, params map[string]string, superuser bool) (s Session, err error) {
	values := new(*cmp.Or(node, defaults))
	values.text = maps.Clone(values.text)
	values.text["session_authorization"] = params["user"]
	values.Planner.Path.User, values.Planner.Path.Database = params["user"], cmp.Or(params["database"], catalog.MainDatabaseName)
	values.text["ledgerline.database"] = values.Planner.Path.Database
	values.text["is_superuser"], values.isSuperuser = OnOff(superuser), func() bool { return superuser }

	// options is a command line: -c name=value or --name=value, with spaces in a value escaped.
	const escapedSpace = "\x00"
	for option := range strings.FieldsSeq(strings.ReplaceAll(params["options"], `\ `, escapedSpace)) {
		option = strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--")
		if option == "" {
			continue
		}
		name, value, ok := strings.Cut(strings.ReplaceAll(option, escapedSpace, " "), "=")
		if !ok {
			return s, pgerr.New(pgerr.SyntaxError, "invalid command-line argument for server process: %s", option)
		}
		if values, err = values.With(strings.ReplaceAll(name, "-", "_"), value); err != nil {
			return s, err
		}
	}
	for name, value := range params {
		if name == "user" || name == "database" || name == "options" {
			continue
		}
		if values, err = values.With(name, value); err != nil {
			return s, err
		}
	}
	return Session{Values: values, lasting: values, initial: values}, nil
}

// FollowRole has a new session ask, whenever it changes a setting for superusers, whether its user is one by then.
func (s *Session) FollowRole(isSuperuser func() bool) { s.isSuperuser = isSuperuser }

// Set changes a setting. If local is true, the change lasts only until DropLocal.
func (s *Session) Set(name, value string, local bool) error {
	changed, err := s.With(name, value)
	switch {
	case err != nil:
		return err
	case local:
	case s.lasting == s.Values:
		s.lasting = changed
	default:
		lasting, err := s.lasting.With(name, value)
		if err != nil {
			return err
		}
		s.lasting = lasting
	}
	s.Values = changed
	const maxNameBytes = 128 // so that the names take no more than the values may
	name = strings.ToLower(name)
	if byName[name] == nil && !s.named[name] && len(s.named) < maxSettings && len(name) <= maxNameBytes {
		if s.named == nil {
			s.named = map[string]bool{}
		}
		s.named[strings.Clone(name)] = true
	}
	return nil
}

// Get returns the value of a setting. As in PostgreSQL, one of the client's own is empty once its SET has been undone.
func (s *Session) Get(name string) (string, error) {
	value, err := s.Values.Get(name)
	if err != nil && s.named[strings.ToLower(name)] {
		return "", nil
	}
	return value, err
}

// Override sets some values, each given as name=value, until restore is called. As in PostgreSQL, a SET that comes meanwhile lasts.
func (s *Session) Override(settings []string) (restore func(), err error) {
	before, during := s.Snapshot(), s.Values
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if during, err = during.With(name, value); err != nil {
			return nil, err
		}
	}
	s.Values = during
	return func() {
		if s.Values == during {
			s.Values = before.current
			return
		}
		for _, setting := range settings {
			name, _, _ := strings.Cut(setting, "=")
			value := before.current.text[name]
			if s.lasting.text[name] != before.lasting.text[name] {
				value = s.lasting.text[name]
			}
			_ = s.Set(name, value, true) // it has had that value before
		}
	}, nil
}

// SearchAs changes the user for whom search_path is read.
func (s *Session) SearchAs(user string) { s.change(func(v *Values) { v.Planner.Path.User = user }) }

// SearchIn changes the database in which it is.
func (s *Session) SearchIn(database string) {
	s.change(func(v *Values) { v.Planner.Path.Database = database })
}

func (s *Session) change(apply func(*Values)) {
	same := s.lasting == s.Values
	s.Values, s.lasting = new(*s.Values), new(*s.lasting)
	apply(s.Values)
	apply(s.lasting)
	if same {
		s.lasting = s.Values
	}
}

// Shows reports whether client_min_messages lets a message of some severity through.
func (v *Values) Shows(severity string) bool {
	switch level := v.text["client_min_messages"]; severity {
	case "DEBUG":
		return strings.HasPrefix(level, "debug")
	case "LOG":
		return strings.HasPrefix(level, "debug") || level == "log"
	}
	return severity == "INFO" || !v.NoWarnings && (severity == "WARNING" || !v.NoNotices)
}

// Initial returns the value that RESET gives a setting. It is "" if the setting
// did not exist when the session began.
func (s *Session) Initial(name string) string { return s.initial.text[name] }

// ResetAll restores the settings with which the session began.
func (s *Session) ResetAll() { s.Values, s.lasting = s.initial, s.initial }

// DropLocal undoes SET LOCAL, as the end of a transaction must.
func (s *Session) DropLocal() { s.Values = s.lasting }

// A Snapshot holds the settings at the start of a transaction or at a savepoint.
type Snapshot struct{ current, lasting *Values }

// Snapshot returns the settings as they are now.
func (s *Session) Snapshot() Snapshot { return Snapshot{s.Values, s.lasting} }

// BytesBeyond returns about how much memory a snapshot keeps that an earlier one does not.
func (s Snapshot) BytesBeyond(earlier Snapshot) (bytes int) {
	const entryBytes = 64 // in a map
	if s.current != earlier.current {
		bytes += s.current.bytes() + entryBytes*len(s.current.text)
	}
	if s.lasting != earlier.lasting && s.lasting != s.current {
		bytes += s.lasting.bytes() + entryBytes*len(s.lasting.text)
	}
	return bytes
}

// Restore undoes every change since the snapshot was taken.
func (s *Session) Restore(to Snapshot) {
	s.Values, s.lasting = to.current, to.lasting
	if s.temporary != "" {
		s.SetTemporary(s.temporary)
	}
}

// SetTemporary names the session's temporary namespace in its Path. Nothing undoes that.
func (s *Session) SetTemporary(name string) {
	s.temporary = name
	for _, values := range []**Values{&s.Values, &s.lasting, &s.initial} {
		if (*values).Planner.Path.Temporary != name {
			*values = new(**values)
			(*values).Planner.Path.Temporary = name
		}
	}
}

// Report tells a client of each reported setting that has changed since the last call.
func (s *Session) Report(client interface{ ParameterStatus(name, value string) }) {
	if s.Values == s.reported {
		return
	}
	for _, setting := range known {
		key := strings.ToLower(setting.name)
		if setting.reported && (s.reported == nil || s.reported.text[key] != s.text[key]) {
			client.ParameterStatus(setting.name, s.text[key])
		}
	}
	s.reported = s.Values
}

var errStatementTimeout = pgerr.New(pgerr.QueryCanceled, "canceling statement due to statement timeout")

// WithStatementTimeout applies what is left of statement_timeout to a context.
func (v *Values) WithStatementTimeout(ctx context.Context, spent time.Duration) (context.Context, context.CancelFunc) {
	if v.StatementTimeout > 0 {
		return context.WithTimeoutCause(ctx, v.StatementTimeout-spent, errStatementTimeout)
	}
	return ctx, func() {}
}
