package sql

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/clock"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/settings"
)

// The modes of a transaction are read and set like settings, but belong to the
// block. With "default_" before it, each is a setting.
const (
	modeIsolation  = "transaction_isolation"
	modeReadOnly   = "transaction_read_only"
	modeDeferrable = "transaction_deferrable"
)

func isMode(name string) bool {
	return name == modeIsolation || name == modeReadOnly || name == modeDeferrable
}

func (s *Session) setting(name string) (string, error) {
	switch strings.ToLower(name) {
	case modeIsolation:
		return s.block.isolation, nil
	case modeReadOnly:
		return settings.OnOff(s.block.readOnly), nil
	case modeDeferrable:
		return "off", nil
	}
	return s.settings.Get(name)
}

// set changes a setting: if local, until the end of the transaction.
func (s *Session) set(name, value string, local bool) error {
	if name = strings.ToLower(name); isMode(name) {
		return s.setMode(name, value)
	}
	changed, err := s.settings.With(name, value)
	switch {
	case err != nil:
		return err
	case local:
	case s.lasting == s.settings:
		s.lasting = changed
	default:
		lasting, err := s.lasting.With(name, value)
		if err != nil {
			return err
		}
		s.lasting = lasting
	}
	s.settings = changed
	return nil
}

func (s *Session) setMode(name, value string) error {
	if name == modeDeferrable { // a read-only transaction is never refused, so there is nothing to wait for
		return nil
	}
	checked, err := s.settings.With("default_"+name, value)
	switch {
	case err != nil:
		return err
	case name == modeIsolation:
		if s.block.txn != nil {
			if err := s.block.txn.SetIsolation(isolationLevel(checked.Isolation)); err != nil {
				return err
			}
		}
		s.block.isolation = checked.Isolation
	case s.block.readOnly && !checked.ReadOnly && s.block.txn != nil:
		return pgerr.New(pgerr.ActiveTransaction, "transaction read-write mode must be set before any query")
	default:
		s.block.readOnly = checked.ReadOnly
	}
	return nil
}

// setModes applies ISOLATION LEVEL, READ ONLY and so on, with the given prefix to their names.
func (s *Session) setModes(prefix string, options []*pg.Node) error {
	for _, item := range options {
		option := item.GetDefElem()
		if option.Defname == modeDeferrable {
			continue
		}
		if err := s.set(prefix+option.Defname, constantText(option.Arg), false); err != nil {
			return err
		}
	}
	return nil
}

func constantText(n *pg.Node) string {
	if cast := n.GetTypeCast(); cast != nil { // SET TIME ZONE INTERVAL '-08:00'
		n = cast.Arg
	}
	switch value := n.GetAConst().GetVal().(type) {
	case *pg.A_Const_Ival:
		return strconv.Itoa(int(value.Ival.Ival))
	case *pg.A_Const_Fval:
		return value.Fval.Fval
	}
	return n.GetAConst().GetSval().GetSval()
}

// runSet runs SET and RESET. alone says that the statement is its whole transaction.
func (s *Session) runSet(statement *pg.VariableSetStmt, alone bool) (command string, err error) {
	name := strings.ToLower(statement.Name)
	if alone && statement.IsLocal {
		s.warn(onlyInBlock("SET LOCAL"))
	} else if alone && strings.HasPrefix(statement.Name, "TRANSACTION") {
		s.warn(onlyInBlock("SET TRANSACTION"))
	}
	switch statement.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value, err := settingText(name, statement.Args)
		if err != nil {
			return "", err
		}
		return "SET", s.set(name, value, statement.IsLocal)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", s.reset(name, statement.IsLocal)
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", s.reset(name, false)
	case pg.VariableSetKind_VAR_RESET_ALL:
		s.settings, s.lasting = s.initial, s.initial
		return "RESET", nil
	}
	switch statement.Name {
	case "TRANSACTION":
		return "SET", s.setModes("", statement.Args)
	case "SESSION CHARACTERISTICS":
		return "SET", s.setModes("default_", statement.Args)
	case "TRANSACTION SNAPSHOT":
		return "SET", s.importSnapshot(constantText(statement.Args[0]))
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
		if items[i] = constantText(arg); name == "search_path" {
			items[i] = expr.QuoteIdentifier(items[i])
		}
	}
	return strings.Join(items, ", "), nil
}

func (s *Session) reset(name string, local bool) error {
	if name == "session_authorization" { // it cannot have been changed
		return nil
	}
	from := name
	if isMode(name) {
		from = "default_" + name
	}
	value, _ := s.initial.Get(from) // a setting of the client's own goes back to ""; set reports an unknown one
	return s.set(name, value, local)
}

func (s *Session) importSnapshot(text string) error {
	snapshot, err := strconv.ParseInt(text, 10, 64)
	switch {
	case s.block.isolation != settings.RepeatableRead && s.block.isolation != settings.Serializable:
		return pgerr.New(pgerr.FeatureNotSupported, "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ")
	case err != nil:
		return pgerr.New(pgerr.InvalidParameterValue, "invalid snapshot identifier: %q", text)
	}
	return s.transaction(false).SetSnapshot(clock.Timestamp(snapshot))
}

func textColumns(names ...string) (columns []Column) {
	for _, name := range names {
		columns = append(columns, Column{Name: name, Type: datum.Text.Type()})
	}
	return columns
}

func showColumns(name string) []Column {
	if name == "all" {
		return textColumns("name", "setting", "description")
	}
	return textColumns(settings.Name(name))
}

func (s *Session) show(p *Portal, name string) error {
	if name != "all" {
		value, err := s.setting(name)
		if err != nil {
			return err
		}
		return s.sendRow(p, []datum.Datum{datum.NewText(value)})
	}
	for _, name := range settings.Names() {
		value, err := s.setting(name)
		if err == nil {
			err = s.sendRow(p, []datum.Datum{datum.NewText(name), datum.NewText(value), datum.Null})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
