// Package ddl turns the parse trees of CREATE TABLE and CREATE INDEX into
// definitions for the catalog. It refuses, by name, each clause that has a
// meaning which Ledgerline could not keep.
package ddl

import (
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// A tableBuilder gathers the parts of a CREATE TABLE.
type tableBuilder struct {
	binder     *bind.Binder
	table      *catalog.Table
	primaryKey *catalog.Index
	deferred   []constraint // they may name any column, so they wait for all
}

// A constraint is of the table, or of the column that it was written on.
type constraint struct {
	*pg.Constraint
	column string
}

// newBinder knows no session functions: what it binds is stored, and runs on any node.
func newBinder(zone *time.Location) *bind.Binder { return &bind.Binder{NoParams: true, Zone: zone} }

// Table returns the table that s defines, and its primary key if it has one.
func Table(s *pg.CreateStmt, zone *time.Location) (*catalog.Table, *catalog.Index, error) {
	if err := checkTable(s); err != nil {
		return nil, nil, err
	}
	b := &tableBuilder{binder: newBinder(zone), table: &catalog.Table{Name: s.Relation.Relname}}
	for _, element := range s.TableElts {
		switch element := element.Node.(type) {
		case *pg.Node_ColumnDef:
			if err := b.addColumn(element.ColumnDef); err != nil {
				return nil, nil, bind.At(err, element.ColumnDef.Location)
			}
		case *pg.Node_Constraint:
			b.deferred = append(b.deferred, constraint{Constraint: element.Constraint})
		default:
			return nil, nil, pgerr.Unsupported("CREATE TABLE ... LIKE")
		}
	}
	for _, c := range b.deferred {
		if err := b.addConstraint(c); err != nil {
			return nil, nil, bind.At(err, c.Location)
		}
	}
	return b.table, b.primaryKey, nil
}

func checkTable(s *pg.CreateStmt) error {
	switch {
	case s.Relation.Relpersistence == "t", s.Oncommit != pg.OnCommitAction_ONCOMMIT_NOOP:
		return pgerr.Unsupported("a temporary table")
	case s.Relation.Relpersistence == "u":
		return pgerr.Unsupported("an unlogged table")
	case s.Partspec != nil, s.Partbound != nil:
		return pgerr.Unsupported("partitioning").WithHint("Every table is sharded by its primary key.")
	case len(s.InhRelations) > 0, s.OfTypename != nil:
		return pgerr.Unsupported("table inheritance")
	case s.Tablespacename != "", s.AccessMethod != "" && s.AccessMethod != "heap":
		return pgerr.Unsupported("a tablespace or table access method")
	}
	for _, option := range s.Options {
		if name := option.GetDefElem().Defname; !isStorageAdvice(name) {
			return pgerr.Unsupported("the table option %s", name)
		}
	}
	return nil
}

// isStorageAdvice reports whether an option only tunes PostgreSQL's pages or its vacuum.
func isStorageAdvice(name string) bool {
	return name == "fillfactor" || name == "deduplicate_items" || strings.HasPrefix(name, "autovacuum_")
}

var serialKinds = map[string]datum.Kind{
	"smallserial": datum.Int2, "serial2": datum.Int2, "serial": datum.Int4, "serial4": datum.Int4,
	"bigserial": datum.Int8, "serial8": datum.Int8,
}

func (b *tableBuilder) addColumn(def *pg.ColumnDef) (err error) {
	column := catalog.Column{Name: def.Colname}
	if _, taken := b.table.Column(column.Name); taken {
		return pgerr.New(pgerr.DuplicateColumn, "column %q specified more than once", column.Name)
	}
	if def.CollClause != nil && !slices.Contains([]string{"C", "POSIX"}, strings.Join(syntax.Names(def.CollClause.Collname), ".")) {
		return pgerr.Unsupported("COLLATE").WithHint("Text sorts by bytes.")
	}
	if kind, ok := serialKinds[strings.Join(syntax.Names(def.TypeName.Names), ".")]; ok && len(def.TypeName.ArrayBounds) == 0 {
		column.Type, column.NotNull, column.Sequence = kind.Type(), true, &catalog.Sequence{Start: 1, Increment: 1}
	} else if column.Type, err = bind.TypeName(def.TypeName); err != nil {
		return err
	}
	if column.Type.Is(datum.Void) || column.Type.Is(datum.Unknown) {
		return pgerr.New(pgerr.InvalidTableDefinition, "column %q has pseudo-type %s", column.Name, column.Type)
	}
	nullable := false
	for _, item := range def.Constraints {
		switch c := item.GetConstraint(); c.Contype {
		case pg.ConstrType_CONSTR_NULL:
			nullable = true
		case pg.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
		case pg.ConstrType_CONSTR_DEFAULT, pg.ConstrType_CONSTR_IDENTITY:
			if err := b.setDefault(&column, c); err != nil {
				return err
			}
		default:
			b.deferred = append(b.deferred, constraint{c, column.Name})
		}
	}
	if nullable && column.NotNull {
		return pgerr.New(pgerr.SyntaxError, "conflicting NULL/NOT NULL declarations for column %q of table %q", column.Name, b.table.Name)
	}
	b.table.Columns = append(b.table.Columns, column)
	return nil
}

func (b *tableBuilder) setDefault(column *catalog.Column, c *pg.Constraint) (err error) {
	if column.Default != nil || column.Sequence != nil {
		return pgerr.New(pgerr.SyntaxError, "multiple default values specified for column %q of table %q", column.Name, b.table.Name)
	}
	if c.Contype == pg.ConstrType_CONSTR_DEFAULT {
		column.Default, err = b.binder.Assign(c.RawExpr, nil, bind.Clause{Name: "DEFAULT expressions"}, column.Name, column.Type)
		return err
	}
	if !column.Type.IsInteger() {
		return pgerr.New(pgerr.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	if column.NotNull, column.Identity = true, catalog.IdentityByDefault; c.GeneratedWhen == "a" {
		column.Identity = catalog.IdentityAlways
	}
	column.Sequence, err = sequence(c.Options)
	return err
}

func sequence(options []*pg.Node) (*catalog.Sequence, error) {
	numbers := map[string]int64{"increment": 1}
	for _, item := range options {
		switch option := item.GetDefElem(); {
		case option.Defname == "start", option.Defname == "increment", option.Defname == "cache":
			n, err := strconv.ParseInt(plan.TextOption(option), 10, 64)
			if err != nil || n == 0 && option.Defname != "start" {
				return nil, pgerr.New(pgerr.InvalidParameterValue, "invalid %s of a sequence", strings.ToUpper(option.Defname))
			}
			numbers[option.Defname] = n
		case option.Arg != nil && plan.TextOption(option) != "false": // but for NO MINVALUE, NO CYCLE
			return nil, pgerr.Unsupported("the sequence option %s", strings.ToUpper(option.Defname))
		}
	}
	s := &catalog.Sequence{Start: 1, Increment: numbers["increment"]}
	if start, given := numbers["start"]; given {
		s.Start = start
	} else if s.Increment < 0 {
		s.Start = -1
	}
	return s, nil
}

func (b *tableBuilder) addConstraint(c constraint) error {
	switch c.Contype {
	case pg.ConstrType_CONSTR_CHECK:
		condition, err := b.binder.Condition(c.RawExpr, bind.Scope{plan.TableRelation(b.table)}, bind.Clause{Name: "check constraints"})
		b.table.Checks = append(b.table.Checks, catalog.Check{Name: c.Conname, Expr: condition})
		return err
	case pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE:
		return b.addKey(c)
	case pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		return nil
	case pg.ConstrType_CONSTR_FOREIGN:
		return pgerr.Unsupported("a foreign key")
	case pg.ConstrType_CONSTR_GENERATED:
		return pgerr.Unsupported("a generated column")
	case pg.ConstrType_CONSTR_EXCLUSION:
		return pgerr.Unsupported("an exclusion constraint")
	}
	return errDeferrable
}

var errDeferrable = pgerr.Unsupported("a deferrable constraint")

func (b *tableBuilder) addKey(c constraint) error {
	switch {
	case c.Deferrable, c.Initdeferred:
		return errDeferrable
	case c.NullsNotDistinct:
		return errNullsNotDistinct
	case c.Indexname != "", c.Indexspace != "":
		return pgerr.Unsupported("USING INDEX")
	}
	names := syntax.Names(c.Keys)
	if c.column != "" {
		names = []string{c.column}
	}
	slots, err := slotsOf(b.table, names)
	if err != nil {
		return err
	}
	index := &catalog.Index{Name: c.Conname, Unique: true, Constraint: true, Primary: c.Contype == pg.ConstrType_CONSTR_PRIMARY}
	for i, slot := range slots {
		if slices.Contains(slots[:i], slot) {
			return pgerr.New(pgerr.DuplicateColumn, "column %q appears twice in a key", names[i])
		}
		index.Keys = append(index.Keys, catalog.Key{Expr: expr.NewColumn(slot, b.table.Columns[slot].Type)})
	}
	if index.Include, err = slotsOf(b.table, syntax.Names(c.Including)); err != nil {
		return err
	}
	if err := setOptions(b.table, index, c.Options); err != nil {
		return err
	}
	switch {
	case !index.Primary:
		b.table.Indexes = append(b.table.Indexes, index)
	case b.primaryKey != nil:
		return pgerr.New(pgerr.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", b.table.Name)
	default:
		b.primaryKey, index.Include = index, nil // it holds every column anyway
	}
	return nil
}

func slotsOf(t *catalog.Table, names []string) (slots []int, err error) {
	for _, name := range names {
		slot, ok := t.Column(name)
		if !ok {
			return nil, pgerr.New(pgerr.UndefinedColumn, "column %q does not exist", name)
		}
		slots = append(slots, slot)
	}
	return slots, nil
}
