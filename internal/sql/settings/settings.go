// Package settings holds a session's configuration parameters, which SET changes and SHOW shows.
//
// A Values is immutable: With returns a changed copy. So a Session can save its
// settings for a transaction or a savepoint by keeping a pointer.
//
// A setting is accepted only if Ledgerline obeys it, or if it tunes a part of
// PostgreSQL that Ledgerline lacks and so cannot change a result.
package settings

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum/datetime"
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
	NewIndexGrace time.Duration // for which an index that has been built, and never read, does not count as unused

	Planner               plan.Options
	StatementTimeout      time.Duration
	LockTimeout           time.Duration
	LogMinDuration        time.Duration // negative: no statement is logged
	IdleInBlock           time.Duration
	IdleOutOfBlock        time.Duration
	TempFileBytes         int64  // of one statement; negative for no limit
	Isolation             string // of new transactions
	ReadOnly              bool   // likewise
	Detach                bool
	CopyBatchRows         int64
	CopyShard, CopyShards int // COPY TO gives only this one of so many equal ranges of hashes, unless that is 0
	Application           string
	PastDefinitions       bool
	CopyPaced             bool
	WideRows              bool
	NoNotices             bool
	NoWarnings            bool

	text        map[string]string // by name in lower case
	isSuperuser func() bool       // whether the user that changes a setting is one
}

// A setting checks a new value, sets the fields that follow from it, and returns it as SHOW gives it.
type setting struct {
	name     string
	initial  string
	apply    func(v *Values, value string) (string, error) // nil: it cannot be set
	reported bool                                          // the client is told of each change
}

var (
	byName   = map[string]*setting{}
	defaults = &Values{text: map[string]string{}, isSuperuser: func() bool { return true }}
)

func init() {
	for i := range known {
		s := &known[i]
		byName[strings.ToLower(s.name)] = s
		defaults.text[strings.ToLower(s.name)] = s.initial
		if s.apply == nil {
			continue
		}
		if _, err := s.apply(defaults, s.initial); err != nil {
			panic(err)
		}
	}
}

// Defaults returns the settings of a session that has set nothing, on a node that has set nothing.
func Defaults() *Values { return defaults }

func unrecognized(name string) error {
	return pgnames.Setting.Missing(strings.ToLower(name), pgerr.New(pgerr.UndefinedObject, "unrecognized configuration parameter %q", name))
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

// Portable returns the settings on which a statement's meaning may depend, as the parameters of a startup message.
func (v *Values) Portable() map[string]string {
	params := map[string]string{"database": v.Planner.Path.Database}
	for name, value := range v.text {
		if isCustom(name) || slices.Contains([]string{"timezone", "search_path", "datestyle", "intervalstyle", "bytea_output", "default_text_search_config"}, name) {
			params[name] = value
		}
	}
	return params
}

// Differing returns the first name of a setting that has another value in other, or "". One that is missing counts as empty.
func (v *Values) Differing(other *Values) (first string) {
	if v == other {
		return ""
	}
	for _, text := range []map[string]string{v.text, other.text} {
		for name := range text {
			if v.text[name] != other.text[name] && (first == "" || name < first) {
				first = name
			}
		}
	}
	return first
}

// maxSettingBytes bounds the names and values of one session's settings.
const maxSettingBytes = 128 << 10

func (v *Values) bytes() (n int) {
	for name, value := range v.text {
		n += len(name) + len(value)
	}
	return n
}

// With returns v with one setting changed.
func (v *Values) With(name, value string) (*Values, error) {
	name = strings.ToLower(name)
	changed := *v
	switch s := byName[name]; {
	case v.bytes()-len(v.text[name])+len(name)+len(value) > maxSettingBytes:
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "the settings of a session can take at most %d KB", maxSettingBytes>>10)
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

// CheckDefault returns why sessions cannot begin with a setting, if they cannot.
func CheckDefault(s catalog.Setting, cluster wire.Version) error {
	if s.Name == "ledgerline.database" || s.Name == "ledgerline.unseen_routines" || s.Name == "ledgerline.wide_rows" ||
		s.Name == "ledgerline.implied_extensions" || s.Name == "session_authorization" {
		return pgerr.New(pgerr.CantChangeRuntimeParam, "parameter %q cannot have a default", s.Name)
	}
	v, err := defaults.With(s.Name, s.Value)
	if err == nil && cluster < wire.V7 && (v.Planner.Encoding != nil || datetime.IsDayFirst(v.Planner.Zone)) { // an older node would ignore it
		return pgerr.Unsupported("the default %s = %s before every node has been upgraded", s.Name, s.Value).WithHint("Finish the upgrade.")
	}
	return err
}

// CheckOpenToAll returns an error if only a superuser may give a setting its value.
func CheckOpenToAll(s catalog.Setting) error {
	plain := *defaults
	plain.isSuperuser = func() bool { return false }
	if _, err := plain.With(s.Name, s.Value); pgerr.Is(err, pgerr.InsufficientPrivilege) {
		return err
	}
	return nil
}

// Name returns the name of a setting as SHOW heads its column.
func Name(name string) string {
	if s := byName[strings.ToLower(name)]; s != nil {
		return s.name
	}
	return name
}

// A Description is what pg_settings says of a setting.
type Description struct {
	Value, Default string // in Unit, if there is one
	Unit, Type     string
	Fixed          bool
}

// Describe describes a known setting that has the given value.
func Describe(name, value string) Description {
	s := byName[strings.ToLower(name)]
	d := Description{Value: value, Default: s.initial, Type: "string", Fixed: s.apply == nil}
	_, notNumber := strconv.Atoi(s.initial)
	switch {
	case s.initial == "on" || s.initial == "off":
		d.Type = "bool"
	case notNumber == nil:
		d.Type = "integer"
	}
	if length, _, err := parseAmount(value, milliseconds, 0); err == nil && s.initial == "0" && strings.HasSuffix(s.name, "_timeout") {
		d.Value, d.Unit = strconv.FormatInt(length, 10), "ms"
	} else if size, _, err := parseAmount(value, kilobytes, -1); err == nil && s.name == "temp_file_limit" {
		d.Value, d.Unit = strconv.FormatInt(size, 10), "kB"
	}
	return d
}

// Names lists the known settings.
func Names() (names []string) {
	for _, key := range slices.Sorted(maps.Keys(byName)) {
		names = append(names, byName[key].name)
	}
	return names
}
