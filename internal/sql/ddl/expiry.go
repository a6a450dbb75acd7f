package ddl

import (
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

func isExpiryOption(option *pg.Node) bool {
	return slices.Contains([]string{"ttl_column", "ttl", "ttl_interval", "ttl_paused"}, option.GetDefElem().Defname)
}

// setTableOptions applies a table's WITH, SET or RESET. To reset ttl or ttl_column ends the expiry.
func (c *Context) setTableOptions(t *catalog.Table, options []*pg.Node, reset bool) error {
	if err := checkStorageAdvice(slices.DeleteFunc(slices.Clone(options), isExpiryOption)); err != nil || !slices.ContainsFunc(options, isExpiryOption) {
		return err
	}
	e := catalog.Expiry{Slot: -1}
	if t.Expiry != nil {
		e = *t.Expiry
	}
	for _, option := range options {
		if err := setExpiryOption(t, &e, option.GetDefElem(), reset); err != nil {
			return err
		}
	}
	switch isWhole := e.Slot >= 0 && e.After != ""; {
	case !isWhole && reset:
		t.Expiry = nil
		return nil
	case !isWhole:
		return pgerr.New(pgerr.InvalidParameterValue, "rows expire only if both ttl_column and ttl are set")
	case c.Env.Version < wire.V7:
		return pgerr.Unsupported("a ttl, before every node is upgraded,")
	case t.Materialized != nil || c.Schema().IsTemporary(t.Namespace):
		return pgerr.Unsupported("a ttl for a materialized view or a temporary table")
	}
	t.Expiry = &e
	return t.CheckExpiry()
}

// setColumnOptions ignores them, but for the expiry that a dump has in a comment. That begins paused, as after a
// restore, because the foreign keys and the triggers that would keep rows, or act on their deletion, come later.
func (a *alterer) setColumnOptions(_ int, command *pg.AlterTableCmd) error {
	after, every, found := catalog.ExpiryInComment(a.Text)
	if !found {
		return nil
	}
	var options []*pg.Node
	for _, option := range [][2]string{{"ttl_column", command.Name}, {"ttl", after}, {"ttl_interval", every}, {"ttl_paused", "true"}} {
		if option[1] != "" {
			options = append(options, pg.MakeSimpleDefElemNode(option[0], pg.MakeStrNode(option[1]), -1))
		}
	}
	a.Notice(pgerr.New(pgerr.Warning, "the rows of %q expire only after ALTER TABLE ... RESET (ttl_paused)", a.table.Name).WithHint("Run that once the dump is loaded."))
	return a.setTableOptions(a.table, options, false)
}

func setExpiryOption(t *catalog.Table, e *catalog.Expiry, option *pg.DefElem, reset bool) (err error) {
	switch option.Defname {
	case "ttl_column":
		var found bool
		e.Slot, found = t.Column(optionText(option))
		if !found && !reset {
			return pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", optionText(option), t.Name)
		}
	case "ttl":
		e.After, err = intervalOption(option, 0, reset)
	case "ttl_interval":
		e.Every, err = intervalOption(option, time.Second, reset)
	case "ttl_paused":
		e.Paused, err = plan.BoolOption(option)
		e.Paused = e.Paused && !reset
	}
	return err
}

// optionText returns the value of an option that is a string or a bare name, or else "".
func optionText(option *pg.DefElem) string {
	if names := option.Arg.GetTypeName().GetNames(); len(names) > 0 {
		return names[len(names)-1].GetString_().GetSval()
	}
	return option.Arg.GetString_().GetSval()
}

func intervalOption(option *pg.DefElem, least time.Duration, reset bool) (string, error) {
	if reset {
		return "", nil
	}
	text, kind := optionText(option), datum.Interval.Type()
	value, err := datum.ParseText(kind, text, time.UTC)
	// A bare number would be seconds, and whoever meant days would lose the table's rows.
	if err != nil || strings.Trim(text, " +.0123456789") == "" || catalog.Length(value) < least {
		return "", pgerr.New(pgerr.InvalidParameterValue, "%s must be an interval with a unit, such as '90 days', of at least %v", option.Defname, least)
	}
	return datum.Format(kind, value), nil
}
