package settings

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// ServerVersion is the PostgreSQL version that Ledgerline reports. Drivers choose their SQL by it.
const ServerVersion = "15.0"

var known = []setting{
	{name: "server_version", initial: ServerVersion, reported: true},
	{name: "server_version_num", initial: "150000"},
	{name: "server_encoding", initial: "UTF8", reported: true},
	{name: "integer_datetimes", initial: "on", reported: true},
	{name: "is_superuser", initial: "on", reported: true},
	{name: "in_hot_standby", initial: "off", reported: true},
	{name: "session_authorization", apply: ownName, reported: true},
	{name: "max_identifier_length", initial: "63"},
	{name: "max_connections", initial: "2000"}, // of a node that has the memory for them
	{name: "max_index_keys", initial: "32"},
	{name: "max_function_args", initial: "100"},
	{name: "max_prepared_transactions", initial: "0"},
	{name: "wal_level", initial: "logical"},
	{name: "max_replication_slots", initial: "64"},
	{name: "data_directory_mode", initial: "0700"},
	{name: "block_size", initial: "8192"},
	{name: "lc_collate", initial: "C"},
	{name: "lc_ctype", initial: "C.UTF-8"}, // upper and lower follow Unicode
	{name: "lc_monetary", initial: "C", apply: plainLocale},
	{name: "lc_numeric", initial: "C", apply: plainLocale},
	{name: "lc_time", initial: "C", apply: plainLocale},

	{name: "application_name", apply: applicationName, reported: true},
	{name: "TimeZone", initial: "UTC", apply: timeZone, reported: true},
	{name: "search_path", initial: `"$user", public`, apply: searchPath},
	{name: "ledgerline.database", initial: catalog.MainDatabaseName, apply: database},
	{name: "client_min_messages", initial: "notice", apply: minMessages},
	{name: "statement_timeout", initial: "0", apply: duration(func(v *Values) *time.Duration { return &v.StatementTimeout })},
	{name: "lock_timeout", initial: "0", apply: duration(func(v *Values) *time.Duration { return &v.LockTimeout })},
	{name: "idle_in_transaction_session_timeout", initial: "0", apply: duration(func(v *Values) *time.Duration { return &v.IdleInBlock })},
	{name: "idle_session_timeout", initial: "0", apply: duration(func(v *Values) *time.Duration { return &v.IdleOutOfBlock })},
	{name: "temp_file_limit", initial: "-1", apply: tempFileLimit},
	{name: LogMinDuration, initial: "-1", apply: logMinDuration},
	{name: "default_transaction_isolation", initial: ReadCommitted, apply: isolation},
	{name: "default_transaction_read_only", initial: "off", apply: flag(func(v *Values, on bool) { v.ReadOnly = on }), reported: true},
	{name: "enable_seqscan", initial: "on", apply: flag(func(v *Values, on bool) { v.Planner.NoSeqScan = !on })},
	{name: "enable_indexscan", initial: "on", apply: flag(func(v *Values, on bool) { v.Planner.NoIndexScan = !on })},
	{name: "enable_indexonlyscan", initial: "on", apply: flag(func(v *Values, on bool) { v.Planner.NoIndexOnlyScan = !on })},
	{name: "default_text_search_config", initial: "pg_catalog.english", apply: searchConfig},
	{name: "pg_trgm.similarity_threshold", initial: "0.3", apply: fraction},
	{name: "pg_trgm.word_similarity_threshold", initial: "0.6", apply: fraction},
	{name: "pg_trgm.strict_word_similarity_threshold", initial: "0.5", apply: fraction},
	{name: "ledgerline.detach", initial: "off", apply: flag(func(v *Values, on bool) { v.Detach = on })},
	{name: "ledgerline.new_index_grace", initial: "1d", apply: duration(func(v *Values) *time.Duration { return &v.NewIndexGrace })},
	{name: "ledgerline.copy_batch_rows", initial: "0", apply: copyBatchRows},
	{name: "ledgerline.copy_shard", apply: copyShard},
	{name: "ledgerline.unseen_routines", apply: unseenRoutines},
	{name: "ledgerline.implied_extensions", initial: "off", apply: impliedExtensions},
	{name: "ledgerline.wide_rows", initial: "off", apply: wideRows},
	{name: "ledgerline.no_default_privileges", initial: "off", apply: flag(func(v *Values, on bool) { v.Planner.NoDefaultPrivileges = on })},
	{name: "ledgerline.past_definitions", initial: "off", apply: flag(func(v *Values, on bool) { v.PastDefinitions = on })},
	{name: "ledgerline.copy_paced", initial: "off", apply: flag(func(v *Values, on bool) { v.CopyPaced = on })},

	// These have one supported behaviour. They exist because drivers set them.
	{name: "client_encoding", initial: "UTF8", apply: clientEncoding, reported: true},
	{name: "DateStyle", initial: "ISO, MDY", apply: dateStyle, reported: true},
	{name: "IntervalStyle", initial: "postgres", apply: intervalStyle, reported: true},
	{name: "standard_conforming_strings", initial: "on", apply: only("on", "true"), reported: true},
	{name: "extra_float_digits", initial: "1", apply: only("1", "2", "3")},
	{name: "bytea_output", initial: "hex", apply: byteaOutput},
	{name: "transaction_timeout", initial: "0", apply: only("0")},
	{name: "backslash_quote", initial: "safe_encoding", apply: only("safe_encoding")},
	{name: "default_tablespace", apply: only("")},
	{name: "default_table_access_method", initial: "heap", apply: only("heap")},
	{name: "password_encryption", initial: "scram-sha-256", apply: only("scram-sha-256")},
	{name: "session_replication_role", initial: "origin", apply: only("origin")},
	{name: "default_with_oids", initial: "off", apply: only("off", "false")},
	{name: "array_nulls", initial: "on", apply: only("on", "true")},
	{name: "transform_null_equals", initial: "off", apply: only("off", "false")},
	{name: "quote_all_identifiers", initial: "off", apply: only("off", "false")},
	{name: "lc_messages", initial: "C", apply: anything}, // there are no translations
	{name: "role", initial: "none", apply: role},

	// These tune parts of PostgreSQL that Ledgerline lacks. They are accepted and ignored.
	{name: "enable_bitmapscan", initial: "on", apply: advisoryFlag},
	{name: "enable_sort", initial: "on", apply: advisoryFlag},
	{name: "enable_incremental_sort", initial: "on", apply: advisoryFlag},
	{name: "enable_hashagg", initial: "on", apply: advisoryFlag},
	{name: "enable_tidscan", initial: "on", apply: advisoryFlag},
	{name: "enable_nestloop", initial: "on", apply: advisoryFlag},
	{name: "enable_hashjoin", initial: "on", apply: advisoryFlag},
	{name: "enable_mergejoin", initial: "on", apply: advisoryFlag},
	{name: "enable_material", initial: "on", apply: advisoryFlag},
	{name: "synchronize_seqscans", initial: "on", apply: advisoryFlag},
	{name: "default_transaction_deferrable", initial: "off", apply: advisoryFlag}, // a read-only transaction is never refused
	{name: "jit", initial: "off", apply: advisoryFlag},
	{name: "check_function_bodies", initial: "on", apply: flag(func(v *Values, on bool) { v.Planner.ForwardReferences = !on })},
	{name: "escape_string_warning", initial: "on", apply: advisoryFlag},
	{name: "row_security", initial: "on", apply: advisoryFlag},
	{name: "synchronous_commit", initial: "on", apply: anything}, // every commit is synchronous and replicated
	{name: "plan_cache_mode", initial: "auto", apply: anything},
	{name: "random_page_cost", initial: "4", apply: anything},
	{name: "deadlock_timeout", initial: "1s", apply: anything},
	{name: "work_mem", initial: "4MB", apply: anything},
	{name: "maintenance_work_mem", initial: "64MB", apply: anything},
	{name: "max_parallel_workers_per_gather", initial: "0", apply: anything},
	{name: "max_parallel_maintenance_workers", initial: "0", apply: anything},
	{name: "temp_buffers", initial: "8MB", apply: anything},
	{name: "effective_cache_size", initial: "4GB", apply: anything},
	{name: "seq_page_cost", initial: "1", apply: anything},
	{name: "default_statistics_target", initial: "100", apply: anything},
	{name: "default_toast_compression", initial: "pglz", apply: anything},
	{name: "constraint_exclusion", initial: "partition", apply: anything},
	{name: "log_statement", initial: "none", apply: anything},
	{name: "tcp_keepalives_idle", initial: "0", apply: anything},
	{name: "tcp_keepalives_interval", initial: "0", apply: anything},
	{name: "tcp_keepalives_count", initial: "0", apply: anything},
	{name: "xmloption", initial: "content", apply: anything},
}

// With turns these into errors that name the setting.
var (
	errInvalid     = errors.New("invalid value")
	errUnsupported = errors.New("unsupported value")
)

type applier = func(v *Values, value string) (string, error)

func anything(_ *Values, value string) (string, error) { return value, nil }

func only(allowed ...string) applier {
	return func(_ *Values, value string) (string, error) {
		value = strings.ToLower(value)
		if !slices.Contains(allowed, value) {
			return "", errUnsupported
		}
		return strings.Replace(strings.Replace(value, "true", "on", 1), "false", "off", 1), nil
	}
}

func plainLocale(v *Values, value string) (string, error) {
	_, err := only("c", "posix")(v, value)
	return "C", err
}

// OnOff prints a Boolean as SHOW does.
func OnOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func flag(set func(v *Values, on bool)) applier {
	return func(v *Values, value string) (string, error) {
		on, err := datum.ParseText(datum.Bool.Type(), value, nil)
		if err != nil {
			return "", errInvalid
		}
		set(v, on.Bool())
		return OnOff(on.Bool()), nil
	}
}

var advisoryFlag = flag(func(*Values, bool) {})

// A unit's size is in those in which a setting is kept.
type unit struct {
	name string
	size float64
}

var (
	milliseconds = []unit{{"d", 24 * 3600e3}, {"h", 3600e3}, {"min", 60e3}, {"s", 1e3}, {"ms", 1}, {"us", 1e-3}, {"", 1}}
	kilobytes    = []unit{{"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"B", 1.0 / (1 << 10)}, {"", 1}}
)

// amountForm has an integer as C spells it, which may be octal or hexadecimal, or else a real number; and then a unit.
var amountForm = regexp.MustCompile(`^\s*(?:([+-]?(?:0[xX][[:xdigit:]]+|\d+))|([+-]?(?:0[xX][[:xdigit:].]+(?:[pP][+-]?\d+)?|[\d.]+(?:[eE][+-]?\d+)?)))\s*([[:alpha:]]*)\s*$`)

// parseAmount reads a number with a unit. It also returns it as SHOW gives it, in the largest unit that divides it.
func parseAmount(value string, units []unit, least float64) (_ int64, shown string, _ error) {
	m := amountForm.FindStringSubmatch(value)
	if m == nil {
		return 0, "", errInvalid
	}
	if whole, err := strconv.ParseInt(m[1], 0, 64); err == nil {
		m[2] = fmt.Sprint(whole)
	}
	number, err := datum.ParseText(datum.Float8.Type(), m[2], nil)
	given := slices.IndexFunc(units, func(u unit) bool { return u.name == m[3] })
	if err != nil || given < 0 {
		return 0, "", errInvalid
	}
	amount := math.Round(number.Float() * units[given].size)
	switch {
	case !(amount >= least && amount <= math.MaxInt32):
		return 0, "", errInvalid
	case amount <= 0:
		return int64(amount), fmt.Sprint(int64(amount)), nil
	}
	largest := units[slices.IndexFunc(units, func(u unit) bool { return math.Mod(amount, u.size) == 0 })]
	return int64(amount), fmt.Sprintf("%d%s", int64(amount/largest.size), largest.name), nil
}

func duration(field func(*Values) *time.Duration) applier {
	return func(v *Values, value string) (string, error) {
		amount, shown, err := parseAmount(value, milliseconds, 0)
		*field(v) = time.Duration(amount) * time.Millisecond
		return shown, err
	}
}

func tempFileLimit(v *Values, value string) (string, error) {
	amount, shown, err := parseAmount(value, kilobytes, -1)
	v.TempFileBytes = amount << 10
	return shown, err
}

// LogMinDuration is the name of the setting for the log of slow statements.
const LogMinDuration = "log_min_duration_statement"

// logMinDuration is for superusers, as in PostgreSQL. Anyone else could fill the log, or keep out of it.
func logMinDuration(v *Values, value string) (string, error) {
	if !v.isSuperuser() {
		return "", pgerr.New(pgerr.InsufficientPrivilege, "permission denied to set parameter %q", LogMinDuration)
	}
	if strings.TrimSpace(value) == "-1" {
		v.LogMinDuration = -1
		return "-1", nil
	}
	return duration(func(v *Values) *time.Duration { return &v.LogMinDuration })(v, value)
}

func isolation(v *Values, value string) (string, error) {
	v.Isolation = strings.ToLower(value)
	if !slices.Contains([]string{ReadUncommitted, ReadCommitted, RepeatableRead, Serializable}, v.Isolation) {
		return "", errInvalid
	}
	return v.Isolation, nil
}

// applicationName keeps as much of the name for pg_stat_activity as PostgreSQL does.
func applicationName(v *Values, value string) (string, error) {
	const maxShownBytes = 63
	v.Application = value[:min(len(value), maxShownBytes)]
	return value, nil
}

// copyShard takes "SHARD/SHARDS", or nothing for all shards. With their number in it, a client that
// copies shard after shard cannot miss rows because that number has changed meanwhile.
func copyShard(v *Values, value string) (string, error) {
	v.CopyShard, v.CopyShards = 0, 0
	if value == "" {
		return "", nil
	}
	if _, err := fmt.Sscanf(value, "%d/%d", &v.CopyShard, &v.CopyShards); err != nil || v.CopyShard < 0 || v.CopyShard >= v.CopyShards {
		return "", errInvalid
	}
	return fmt.Sprintf("%d/%d", v.CopyShard, v.CopyShards), nil
}

func copyBatchRows(v *Values, value string) (_ string, err error) {
	v.CopyBatchRows, err = strconv.ParseInt(strings.TrimSpace(value), 10, 64)
	if err != nil || v.CopyBatchRows < 0 {
		return "", errInvalid
	}
	return strconv.FormatInt(v.CopyBatchRows, 10), nil
}

func searchConfig(_ *Values, value string) (string, error) {
	config, err := datum.ParseText(datum.RegConfig.Type(), value, nil)
	if pgerr.Is(err, pgerr.FeatureNotSupported) {
		return "", err
	} else if err != nil {
		return "", errInvalid
	}
	return "pg_catalog." + config.Text(), nil
}

func fraction(_ *Values, value string) (string, error) {
	number, err := datum.ParseText(datum.Float8.Type(), value, nil)
	if err != nil || !(0 <= number.Float() && number.Float() <= 1) {
		return "", errInvalid
	}
	return strconv.FormatFloat(number.Float(), 'g', -1, 64), nil
}

func timeZone(v *Values, value string) (string, error) {
	zone, err := datum.LoadZone(value)
	if err != nil {
		return "", err
	}
	v.Planner.Zone = datetime.WithOrder(zone, datetime.IsDayFirst(v.Planner.Zone))
	return zone.String(), nil
}

func minMessages(v *Values, value string) (string, error) {
	value = strings.ToLower(value)
	levels := []string{"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error"}
	if !slices.Contains(levels, value) {
		return "", errInvalid
	}
	v.NoNotices, v.NoWarnings = value == "warning" || value == "error", value == "error"
	return value, nil
}

func listItems(value string) []string {
	return strings.FieldsFunc(strings.ToLower(value), func(r rune) bool { return r == ',' || r == '"' || unicode.IsSpace(r) })
}

func searchPath(v *Values, value string) (string, error) {
	const maxItems = 256 // each name in a statement may be looked for in all
	items, err := syntax.SplitList(value)
	if err != nil {
		return "", errInvalid
	}
	if len(items) > maxItems {
		return "", pgerr.New(pgerr.ProgramLimitExceeded, "search_path can have at most %d schemas", maxItems)
	}
	v.Planner.Path.Search = catalog.NewSearchList(items)
	return value, nil
}

// database is for superusers. Another user could make the names in a SECURITY DEFINER function mean tables of its own.
func database(v *Values, value string) (string, error) {
	if value == "" {
		return "", errInvalid
	}
	if value != v.Planner.Path.DatabaseName() && !v.isSuperuser() {
		return "", pgerr.New(pgerr.InsufficientPrivilege, `permission denied to set parameter "ledgerline.database"`)
	}
	v.Planner.Path.Database = value
	return value, nil
}

// unseenRoutines is for superusers, for the same reason.
func unseenRoutines(v *Values, value string) (string, error) {
	if value != "" && !v.isSuperuser() {
		return "", pgerr.New(pgerr.InsufficientPrivilege, `permission denied to set parameter "ledgerline.unseen_routines"`)
	}
	v.Planner.Path.Unseen = value
	return value, nil
}

// impliedExtensions is for a restore, and so for superusers.
func impliedExtensions(v *Values, value string) (string, error) {
	value, err := flag(func(v *Values, on bool) { v.Planner.ImpliedExtensions = on })(v, value)
	if v.Planner.ImpliedExtensions && !v.isSuperuser() {
		return "", pgerr.New(pgerr.InsufficientPrivilege, `permission denied to set parameter "ledgerline.implied_extensions"`)
	}
	return value, err
}

// wideRows is for a restore, and so for superusers.
func wideRows(v *Values, value string) (string, error) {
	value, err := flag(func(v *Values, on bool) { v.WideRows = on })(v, value)
	if v.WideRows && !v.isSuperuser() {
		return "", pgerr.New(pgerr.InsufficientPrivilege, `permission denied to set parameter "ledgerline.wide_rows"`)
	}
	return value, err
}

// dateStyle keeps the order of the fields unless the value names one. Dates are always printed in the ISO style.
func dateStyle(v *Values, value string) (string, error) {
	orders := map[string]string{"mdy": "MDY", "us": "MDY", "noneuro": "MDY", "noneuropean": "MDY", "dmy": "DMY", "euro": "DMY", "european": "DMY"}
	var named string
	for _, item := range listItems(value) {
		switch order := orders[item]; {
		case item == "iso":
		case order == "":
			return "", errUnsupported
		case named != "" && named != order:
			return "", errInvalid
		default:
			named = order
		}
	}
	if named != "" {
		v.Planner.Zone = datetime.WithOrder(v.Planner.Zone, named == "DMY")
	}
	if datetime.IsDayFirst(v.Planner.Zone) {
		return "ISO, DMY", nil
	}
	return "ISO, MDY", nil
}

// ownName lets a session become the user that it is already, as tools do to undo what a script may have set.
func ownName(v *Values, value string) (string, error) {
	if value != v.text["session_authorization"] {
		return "", errUnsupported
	}
	return value, nil
}

func role(v *Values, value string) (string, error) {
	if value == "none" {
		return value, nil
	}
	return ownName(v, value)
}

func intervalStyle(v *Values, value string) (string, error) {
	value, err := only("postgres", "iso_8601")(v, value)
	v.Planner.Styles.ISOIntervals = value == "iso_8601"
	return value, err
}

func byteaOutput(v *Values, value string) (string, error) {
	value, err := only("hex", "escape")(v, value)
	v.Planner.Styles.EscapedBytes = value == "escape"
	return value, err
}

func clientEncoding(v *Values, value string) (string, error) {
	encoding, known := charset.Named(value)
	v.Planner.Encoding = encoding
	switch {
	case encoding != nil:
		return encoding.Name, nil
	case known:
		return "UTF8", nil
	case strings.EqualFold(strings.NewReplacer("-", "", "_", "", "'", "").Replace(value), "SQLASCII"): // which asks for no conversion
		return "SQL_ASCII", nil
	}
	return "", errUnsupported
}
