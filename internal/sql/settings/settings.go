// Package settings holds what SET changes and SHOW shows.
//
// A Values never changes: With returns a new one. So a transaction or a
// savepoint remembers the settings by keeping a pointer, and sessions that have
// set nothing share Defaults.
//
// A setting is accepted only if it is obeyed, or if it is advice about machinery
// that Ledgerline lacks and cannot change an answer.
package settings

import (
	"maps"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
)

// The isolation levels, as SHOW gives them.
const (
	ReadUncommitted = "read uncommitted"
	ReadCommitted   = "read committed"
	RepeatableRead  = "repeatable read"
	Serializable    = "serializable"
)

// maxSettings bounds a session's settings, since a client can make up its own.
const maxSettings = 1000

// Values are the settings of a session. The fields are those that statements read.
type Values struct {
	Planner          plan.Options
	StatementTimeout time.Duration
	LockTimeout      time.Duration
	IdleInBlock      time.Duration
	IdleOutOfBlock   time.Duration
	Isolation        string // of new transactions
	ReadOnly         bool   // likewise
	Detach           bool
	CopyBatchRows    int64
	NoNotices        bool
	NoWarnings       bool

	text map[string]string // by name in lower case
}

// A setting checks a new value, sets the fields that follow from it, and returns it as SHOW gives it.
type setting struct {
	name     string
	initial  string
	apply    func(v *Values, value string) (string, error) // nil: it cannot be set
	reported bool                                          // the client is told of each change
}

var (
	byName = map[string]*setting{}
	// Defaults are the settings of a session that has set nothing.
	Defaults = &Values{text: map[string]string{}}
)

func init() {
	for i := range known {
		s := &known[i]
		byName[strings.ToLower(s.name)] = s
		Defaults.text[strings.ToLower(s.name)] = s.initial
		if s.apply == nil {
			continue
		}
		if _, err := s.apply(Defaults, s.initial); err != nil {
			panic(err)
		}
	}
}

func unrecognized(name string) error {
	return pgerr.New(pgerr.UndefinedObject, "unrecognized configuration parameter %q", name)
}

// isCustom reports whether name is one of the client's own, such as myapp.tenant.
func isCustom(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "ledgerline.")
}

// Get returns the value of a setting.
func (v *Values) Get(name string) (string, error) {
	value, ok := v.text[strings.ToLower(name)]
	if !ok {
		return "", unrecognized(name)
	}
	return value, nil
}

// With returns v with one setting changed.
func (v *Values) With(name, value string) (*Values, error) {
	name = strings.ToLower(name)
	changed := *v
	switch s := byName[name]; {
	case s == nil && !isCustom(name):
		return nil, unrecognized(name)
	case s == nil && len(v.text) >= maxSettings:
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "a session can have at most %d settings", maxSettings)
	case s == nil:
	case s.apply == nil:
		return nil, pgerr.New(pgerr.CantChangeRuntimeParam, "parameter %q cannot be changed", s.name)
	default:
		canonical, err := s.apply(&changed, value)
		if err == errInvalid {
			return nil, pgerr.New(pgerr.InvalidParameterValue, "invalid value for parameter %q: %q", s.name, value)
		} else if err == errUnsupported {
			return nil, pgerr.Unsupported("%s = %s", s.name, value)
		} else if err != nil {
			return nil, err
		}
		value = canonical
	}
	changed.text = maps.Clone(v.text)
	changed.text[name] = value
	return &changed, nil
}

// ForUser returns v for a session of the given user.
func (v *Values) ForUser(user string) *Values {
	changed := *v
	changed.text = maps.Clone(v.text)
	changed.text["session_authorization"] = user
	return &changed
}

// Report calls tell for each setting that a client is told of, if it differs
// from its value in before, which may be nil.
func (v *Values) Report(before *Values, tell func(name, value string)) {
	for _, s := range known {
		if key := strings.ToLower(s.name); s.reported && (before == nil || before.text[key] != v.text[key]) {
			tell(s.name, v.text[key])
		}
	}
}

// Name returns the name of a setting as SHOW heads its column.
func Name(name string) string {
	if s := byName[strings.ToLower(name)]; s != nil {
		return s.name
	}
	return name
}

// Names lists the known settings.
func Names() (names []string) {
	for _, key := range slices.Sorted(maps.Keys(byName)) {
		names = append(names, byName[key].name)
	}
	return names
}
