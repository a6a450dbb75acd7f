package sql

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// The modes of a transaction are read and set like settings, but belong to the
// block. Each has a setting for its default, named with the prefix "default_".
const (
	modeIsolation  = "transaction_isolation"
	modeReadOnly   = "transaction_read_only"
	modeDeferrable = "transaction_deferrable"
)

func isMode(name string) bool {
	return name == modeIsolation || name == modeReadOnly || name == modeDeferrable
}

// variables presents a session's settings and its transaction's modes as one set
// of names, for SET, RESET and SHOW. It implements system.Session, through which
// functions such as current_setting() see the session.
type variables struct {
	session  *Session
	login    string // session_user
	user     access.User
	pid      activity.PID
	waits    system.Waits
	drawn    system.Drawn
	effects  uint64 // counts the lasting ones: see attempt.go
	settings *settings.Session
	block    *txnBlock
	notices  notifier
}

func (v *variables) User() access.User           { return v.user }
func (v *variables) Login() string               { return v.login }
func (v *variables) PID() activity.PID           { return v.pid }
func (v *variables) Waits() *system.Waits        { return &v.waits }
func (v *variables) Statement() *table.Statement { return v.block.statement }
func (v *variables) Schema() *catalog.Schema     { return v.block.statement.Schema() }
func (v *variables) LastCommit() base.Timestamp  { return v.block.lastCommit }
func (v *variables) Path() catalog.Path          { return v.settings.Planner.Path }

func (v *variables) Location() *time.Location           { return v.settings.Planner.Zone }
func (v *variables) Styles() datum.Styles               { return v.settings.Planner.Styles }
func (v *variables) NewIndexGrace() time.Duration       { return v.settings.NewIndexGrace }
func (v *variables) TransactionID() *base.Timestamp     { return &v.block.id }
func (v *variables) Drawn() *system.Drawn               { return &v.drawn }
func (v *variables) CheckWritable(command string) error { return v.block.checkWritable(command) }

func (v *variables) AdvisoryLocks() *advisory.Session { return &v.block.advisory }
func (v *variables) LockTimeout() time.Duration       { return v.settings.LockTimeout }
func (v *variables) Notice(notice *pgerr.Error)       { v.notices.notice(notice) }
func (v *variables) Warn(warning *pgerr.Error)        { v.notices.warn(warning) }

// CatalogSchema returns the schema that the system catalogs show. A read-only transaction with one snapshot keeps those
// of its snapshot, because pg_dump's many queries must agree with each other and with its rows. That is for superusers
// only, since a revoked privilege must take effect in an open transaction too.
func (v *variables) CatalogSchema() *catalog.Schema {
	current, b := v.Schema(), v.block
	if !b.keepsCatalogs(current) {
		return current
	}
	if b.catalogs == nil {
		b.catalogs = cmp.Or(b.firstSchema, current)
	}
	return b.catalogs
}

func (b *txnBlock) keepsCatalogs(current *catalog.Schema) bool {
	return b.readOnly && isolationLevel(b.isolation) != txn.ReadCommitted && !current.IsPrivate() && b.user.Role(current).Superuser
}

// checkCatalogs fails if the transaction has kept its catalogs, and a name in them has since passed to another
// table or column. pg_dump would otherwise copy the wrong rows, since its LOCK TABLE holds no DDL back.
func (b *txnBlock) checkCatalogs(current *catalog.Schema) error {
	if b.catalogs == nil || b.catalogs == current {
		return nil
	}
	return current.CheckNamesOf(b.catalogs)
}

// checkLabels is checkCatalogs for a worker of pg_dump --jobs, which has only the snapshot of the session that read the catalogs.
// A COPY of a whole table names no column. That is how a backup reads, which compares the definitions itself.
func (b *txnBlock) checkLabels(q *query, planned *plan.Plan, at *table.Statement) error {
	whole := q.tree.GetCopyStmt().GetRelation() != nil && len(q.tree.GetCopyStmt().Attlist) == 0
	if !b.txn.HasImported() || whole || !b.keepsCatalogs(at.Schema()) {
		return nil
	}
	for _, use := range planned.Uses {
		if use.Table == nil {
			continue
		}
		if err := at.Schema().CheckLabelsSince(use.Table, at.Snapshot()); err != nil {
			return err
		}
	}
	return nil
}

// Setting returns a value as SHOW gives it.
func (v *variables) Setting(name string) (string, error) {
	switch strings.ToLower(name) {
	case modeIsolation:
		return v.block.isolation, nil
	case modeReadOnly:
		return settings.OnOff(v.block.readOnly), nil
	case modeDeferrable:
		return "off", nil
	}
	return v.settings.Get(name)
}

// Set changes a value. If local is true, the change ends with the transaction.
func (v *variables) Set(name, value string, local bool) error {
	name = strings.ToLower(name)
	if isMode(name) {
		return v.block.setMode(name, value)
	}
	return v.settings.Set(name, value, local)
}

// eachMode calls set for each of the options ISOLATION LEVEL and READ ONLY. It ignores DEFERRABLE.
func eachMode(options []*pg.Node, set func(name, value string) error) error {
	for _, item := range options {
		if option := item.GetDefElem(); option.Defname != modeDeferrable {
			if err := set(option.Defname, constantText(option.Arg)); err != nil {
				return err
			}
		}
	}
	return nil
}

func constantText(n *pg.Node) string {
	switch value := n.GetAConst().GetVal().(type) {
	case *pg.A_Const_Ival:
		return strconv.Itoa(int(value.Ival.Ival))
	case *pg.A_Const_Fval:
		return value.Fval.Fval
	}
	return n.GetAConst().GetSval().GetSval()
}

// runSet runs SET and RESET. alone says that the statement is its whole transaction.
func (v *variables) runSet(ctx context.Context, statement *pg.VariableSetStmt, alone bool) (command string, err error) {
	name := strings.ToLower(statement.Name)
	if alone && statement.IsLocal {
		v.notices.warn(onlyInBlock("SET LOCAL"))
	} else if alone && strings.HasPrefix(statement.Name, "TRANSACTION") {
		v.notices.warn(onlyInBlock("SET TRANSACTION"))
	}
	switch statement.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value, err := settingText(name, statement.Args)
		if err != nil {
			return "", err
		}
		return "SET", v.Set(name, value, statement.IsLocal)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", v.Reset(name, statement.IsLocal)
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", v.Reset(name, false)
	case pg.VariableSetKind_VAR_RESET_ALL:
		v.settings.ResetAll()
		return "RESET", nil
	}
	switch statement.Name {
	case "TRANSACTION":
		return "SET", eachMode(statement.Args, v.block.setMode)
	case "SESSION CHARACTERISTICS":
		return "SET", eachMode(statement.Args, func(name, value string) error { return v.Set("default_"+name, value, false) })
	case "TRANSACTION SNAPSHOT":
		return "SET", v.importSnapshot(ctx, constantText(statement.Args[0]))
	}
	return "", pgerr.Unsupported("SET ... FROM CURRENT")
}

func settingText(name string, args []*pg.Node) (string, error) {
	if len(args) > 1 && name != "search_path" && name != "datestyle" {
		return "", pgerr.New(pgerr.InvalidParameterValue, "SET %s takes only one argument", name)
	}
	items := make([]string, len(args))
	for i, arg := range args {
		if arg.GetParamRef() != nil {
			return "", pgerr.New(pgerr.SyntaxError, "SET takes no parameters").WithHint("Use set_config().")
		}
		if cast := arg.GetTypeCast(); cast != nil { // the grammar allows one only in SET TIME ZONE
			return zoneInterval(cast)
		}
		items[i] = constantText(arg)
		if name == "search_path" {
			items[i] = expr.QuoteIdentifier(items[i])
		}
	}
	return strings.Join(items, ", "), nil
}

// zoneInterval turns the argument of SET TIME ZONE INTERVAL '-08:00' HOUR TO MINUTE
// into a value of the setting. The last field that is named is the unit of a bare
// number, and anything smaller is dropped.
func zoneInterval(cast *pg.TypeCast) (string, error) {
	const hourField, minuteField = 1 << 10, 1 << 11 // in the parser's mask of fields
	text, unit, unitName := constantText(cast.Arg), datetime.Second, "second"
	if fields := cast.TypeName.Typmods; len(fields) > 0 {
		switch fields[0].GetAConst().GetIval().GetIval() {
		case hourField:
			unit, unitName = datetime.Hour, "hour"
		case hourField | minuteField:
			unit, unitName = datetime.Minute, "minute"
		}
	}
	if _, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil {
		text += " " + unitName
	}
	offset, err := datetime.ParseInterval(text)
	if err != nil {
		return "", err
	}
	offset.Micros -= offset.Micros % unit
	zone, err := datetime.ZoneAt(offset)
	if err != nil {
		return "", err
	}
	return zone.String(), nil
}

// Reset is Set to the value that the session began with.
func (v *variables) Reset(name string, local bool) error {
	name = strings.ToLower(name)
	if isMode(name) {
		return v.block.setMode(name, v.settings.Initial("default_"+name))
	}
	return v.settings.Set(name, v.settings.Initial(name), local)
}

func (v *variables) importSnapshot(ctx context.Context, text string) error {
	snapshot, err := strconv.ParseInt(text, 10, 64)
	switch {
	case isolationLevel(v.block.isolation) == txn.ReadCommitted:
		return pgerr.New(pgerr.FeatureNotSupported, "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ")
	case len(v.block.savepoints) > 0: // ROLLBACK TO would not undo it
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION SNAPSHOT must be called before any query or savepoint")
	case err != nil:
		return pgerr.New(pgerr.InvalidParameterValue, "invalid snapshot identifier: %q", text)
	}
	if err := v.block.engine.Leases.Confirm(ctx, false); err != nil { // or a node that was frozen would find it in the future
		return err
	}
	if err := v.block.transaction(false).SetSnapshot(base.Timestamp(snapshot)); err != nil {
		return err
	}
	if err := v.block.engine.Txns.ConfirmImport(ctx, base.Timestamp(snapshot)); err != nil || !v.settings.PastDefinitions {
		return err
	}
	return v.block.readPast(ctx, base.Timestamp(snapshot))
}

func showColumns(name string) []plan.Column {
	text := datum.Text.Type()
	if name == "all" {
		return []plan.Column{{Name: "name", Type: text}, {Name: "setting", Type: text}, {Name: "description", Type: text}}
	}
	return []plan.Column{{Name: settings.Name(name), Type: text}}
}

// show runs SHOW, and passes each row of its result to send.
func (v *variables) show(name string, send func(row ...datum.Datum) error) error {
	if name != "all" {
		value, err := v.Setting(name)
		if err != nil {
			return err
		}
		return send(datum.NewText(value))
	}
	for _, name := range settings.Names() {
		value, err := v.Setting(name)
		if err == nil {
			err = send(datum.NewText(name), datum.NewText(value), datum.Null)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// clauseValue checks the SET clause of a routine, and returns its value.
func (v *variables) clauseValue(clause *pg.VariableSetStmt) (value string, err error) {
	name := strings.ToLower(clause.Name)
	if clause.Kind == pg.VariableSetKind_VAR_SET_CURRENT {
		value, err = v.settings.Get(name)
	} else {
		value, err = settingText(name, clause.Args)
	}
	if err == nil {
		_, err = v.settings.With(name, value)
	}
	return value, err
}
