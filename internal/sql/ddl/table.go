// Package ddl applies DDL statements to a transaction's private schema: start with apply.go. It
// reads no row and calls no other node. It refuses, by name, each clause whose semantics
// Ledgerline does not implement.
package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxConstraints bounds the time to choose their names, which is quadratic.
const maxConstraints = 2000

// A tableBuilder gathers the parts of a CREATE TABLE, or those that an ALTER TABLE adds.
type tableBuilder struct {
	*Context
	binder     *bind.Binder
	table      *catalog.Table
	primaryKey *catalog.Index
	previous   constraint      // the last that was added
	attributes []pg.ConstrType // that have followed it
	deferred   []constraint    // they may name any column, so they are added after all columns
}

// A constraint is of the table, or of the column that it was written on.
type constraint struct {
	*pg.Constraint
	column string
}

// NewBinder returns a binder without session functions, because the catalog stores
// what it binds and any node may evaluate it.
func NewBinder(env *expr.Env, options plan.Options, schema *catalog.Schema) *bind.Binder {
	return &bind.Binder{NoParams: true, Zone: env.Zone, Meter: &env.Meter, Version: env.Version, Revision: schema.Revision(), Enums: options.Enums(schema), Routines: options.Routines(schema),
		LoadsDump: options.ForwardReferences}
}

func (c *Context) newBinder() *bind.Binder { return NewBinder(c.Env, c.Options, c.Schema()) }

// newTableBinder returns one for defaults, constraints and views, in which a literal such as 'now' is read once.
func (c *Context) newTableBinder() *bind.Binder {
	binder := c.newBinder()
	binder.Now = c.Env.TransactionTime
	return binder
}

// Table returns the table that s defines, and its primary key if it has one.
func (c *Context) Table(s *pg.CreateStmt, name catalog.Name) (*catalog.Table, *catalog.Index, error) {
	if err := checkTable(s); err != nil {
		return nil, nil, err
	}
	b := &tableBuilder{Context: c, binder: c.newTableBinder(), table: c.newObject(name)}
	for _, element := range s.TableElts {
		switch element := element.Node.(type) {
		case *pg.Node_ColumnDef:
			if err := b.addColumn(element.ColumnDef); err != nil {
				return nil, nil, bind.At(err, element.ColumnDef.Location)
			}
		case *pg.Node_Constraint:
			b.deferred = append(b.deferred, constraint{Constraint: element.Constraint})
		case *pg.Node_TableLikeClause:
			if err := b.addLike(element.TableLikeClause); err != nil {
				return nil, nil, err
			}
		}
	}
	if err := c.setTableOptions(b.table, s.Options, false); err != nil {
		return nil, nil, err
	}
	err := b.addDeferred()
	return b.table, b.primaryKey, cmp.Or(err, checkNotGenerated(b.table, b.primaryKey))
}

func (b *tableBuilder) addDeferred() error {
	if len(b.deferred) > maxConstraints {
		return pgerr.New(pgerr.ProgramLimitExceeded, "tables can have at most %d constraints", maxConstraints)
	}
	for _, c := range b.deferred {
		if err := b.addConstraint(c); err != nil {
			return bind.At(err, c.Location)
		}
	}
	b.deferred = nil
	return nil
}

func checkTable(s *pg.CreateStmt) error {
	switch {
	case s.Partspec != nil, s.Partbound != nil:
		return pgerr.Unsupported("partitioning").WithHint("Every table is sharded by its primary key.")
	case len(s.InhRelations) > 0, s.OfTypename != nil:
		return pgerr.Unsupported("table inheritance")
	case s.Tablespacename != "", s.AccessMethod != "" && s.AccessMethod != "heap":
		return pgerr.Unsupported("a tablespace or table access method")
	}
	return nil
}

func checkStorageAdvice(options []*pg.Node) error {
	for _, option := range options {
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
	if err := b.binder.Meter.Step(len(b.table.Columns) * bind.CompareWork); err != nil {
		return err
	}
	if len(b.table.Columns) > catalog.MaxColumns { // before the search for its name takes minutes
		return b.table.CheckColumns()
	}
	column := catalog.Column{Name: def.Colname}
	if _, taken := b.table.Column(column.Name); taken {
		return pgerr.New(pgerr.DuplicateColumn, "column %q specified more than once", column.Name)
	}
	if kind, ok := serialKinds[strings.Join(syntax.Names(def.TypeName.Names), ".")]; ok && len(def.TypeName.ArrayBounds) == 0 {
		column.Type, column.NotNull, column.Sequence = kind.Type(), true, &catalog.Sequence{Start: 1, Increment: 1}
		column.Sequence.Granted = b.newSequenceACL(b.table.Namespace)
	} else if column.Type, column.Collation, err = b.columnType(def, column.Name); err != nil {
		return err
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

// columnType returns the type and the collation in a column's definition.
func (b *tableBuilder) columnType(def *pg.ColumnDef, name string) (t datum.Type, collation string, err error) {
	t, err = b.binder.TypeName(def.TypeName)
	if err == nil && def.CollClause != nil {
		collation, err = bind.Collation(def.CollClause, t)
	}
	return t, collation, cmp.Or(err, checkColumnTypes(catalog.Column{Name: name, Type: t}))
}

// checkColumnTypes refuses the types that no column of a table may have.
func checkColumnTypes(columns ...catalog.Column) error {
	for _, column := range columns {
		switch t := column.Type; {
		case fault.On("ddl.any-column-type"):
		case t.Is(datum.Void), t.Is(datum.Unknown):
			return pgerr.New(pgerr.InvalidTableDefinition, "column %q has pseudo-type %s", column.Name, t)
		case t.IsSystem():
			return pgerr.Unsupported("a column of type %s", t)
		}
	}
	return nil
}

var errIdentityType = pgerr.New(pgerr.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")

func (b *tableBuilder) setDefault(column *catalog.Column, c *pg.Constraint) (err error) {
	if column.Default != nil || column.Sequence != nil {
		return pgerr.New(pgerr.SyntaxError, "multiple default values specified for column %q of table %q", column.Name, b.table.Name)
	}
	if c.Contype == pg.ConstrType_CONSTR_DEFAULT {
		column.Default, err = b.binder.Assign(c.RawExpr, nil, bind.Clause{Name: bind.InDefault}, column.Name, column.Type)
		if err == nil {
			column.Default, err = b.withSequences(column.Default)
		}
		if err == nil {
			err = b.keepWritten(column, c.RawExpr)
		}
		return err
	}
	if !column.Type.IsInteger() {
		return errIdentityType
	}
	column.NotNull, column.Identity = true, catalog.IdentityByDefault
	if c.GeneratedWhen == "a" {
		column.Identity = catalog.IdentityAlways
	}
	column.Sequence, err = b.identitySequence(b.table.Namespace, column.Type, c.Options)
	return err
}

func (b *tableBuilder) addConstraint(c constraint) error {
	if c.Contype >= pg.ConstrType_CONSTR_ATTR_DEFERRABLE && c.Contype <= pg.ConstrType_CONSTR_ATTR_IMMEDIATE {
		return b.addAttribute(c)
	}
	b.previous, b.attributes = c, nil
	switch c.Contype {
	case pg.ConstrType_CONSTR_CHECK:
		condition, err := b.binder.Condition(c.RawExpr, bind.Scope{logical.TableRelation(b.table)}, bind.Clause{Name: "check constraints"})
		b.table.Checks = append(b.table.Checks, catalog.Check{Name: c.Conname, Expr: condition, State: b.stateOf(c)})
		return cmp.Or(err, b.checkDraws(condition), b.Schema().CheckCalls(b.User.Role(b.Schema()), catalog.CallsOf(condition)))
	case pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE:
		return b.addKey(c)
	case pg.ConstrType_CONSTR_FOREIGN:
		return b.addForeignKey(c)
	case pg.ConstrType_CONSTR_GENERATED:
		return b.setGenerated(c)
	case pg.ConstrType_CONSTR_EXCLUSION:
		return b.addExclusion(c)
	}
	return errDeferrable
}

// checkDraws is for a CHECK, which is stored as it was written. That can name only a sequence of the first public.
func (b *tableBuilder) checkDraws(condition *expr.Expr) error {
	resolved, err := b.withSequences(condition)
	elsewhere := func(e *expr.Expr) bool {
		name, _ := catalog.DrawsFrom(e)
		return name.Namespace != catalog.Public
	}
	if err == nil && resolved.Contains(elsewhere) {
		return pgerr.Unsupported("a check constraint that draws from a sequence of another schema or database")
	}
	return err
}

// stateOf returns the state that a new constraint is to have. NOT VALID means nothing in a new table, which has no id yet.
func (b *tableBuilder) stateOf(c constraint) catalog.ConstraintState {
	if c.SkipValidation && b.table.ID != 0 {
		return catalog.NotValid
	}
	return catalog.Valid
}

var errDeferrable = pgerr.Unsupported("DEFERRABLE with PRIMARY KEY or USING INDEX")

func (b *tableBuilder) addKey(c constraint) error {
	switch {
	case c.Indexname != "":
		return pgerr.New(pgerr.FeatureNotSupported, "cannot use an existing index in CREATE TABLE")
	case c.Indexspace != "":
		return pgerr.Unsupported("a tablespace")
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
	index.NullsNotDistinct = c.NullsNotDistinct
	if index.Primary {
		err = b.setPrimaryKey(index)
	} else {
		b.table.Indexes = append(b.table.Indexes, index)
	}
	if err != nil || !c.Deferrable {
		return err
	}
	return b.deferLastKey(c.Initdeferred)
}

// addExclusion adds a unique index, if every operator is equality.
func (b *tableBuilder) addExclusion(c constraint) error {
	s := &pg.IndexStmt{Idxname: c.Conname, AccessMethod: "btree", Unique: true, WhereClause: c.WhereClause, Options: c.Options, TableSpace: c.Indexspace}
	for _, item := range c.Exclusions {
		element, operator := item.GetList().Items[0], item.GetList().Items[1].GetList().Items
		if bind.BuiltinName(operator) != "=" || c.AccessMethod != "btree" && c.AccessMethod != "hash" {
			return pgerr.Unsupported("an exclusion constraint with an operator other than =, or a method other than btree or hash,")
		}
		s.IndexParams = append(s.IndexParams, element)
	}
	index, err := Index(s, b.table, b.newBinder())
	if err != nil {
		return err
	}
	index.Constraint, index.Exclusion, index.Deferrable, index.InitiallyDeferred = true, true, c.Deferrable, c.Initdeferred
	index.Include, err = slotsOf(b.table, syntax.Names(c.Including))
	b.table.Indexes = append(b.table.Indexes, index)
	return err
}

// deferLastKey makes the key that was added last deferrable.
func (b *tableBuilder) deferLastKey(initially bool) error {
	if b.previous.Contype != pg.ConstrType_CONSTR_UNIQUE {
		return errDeferrable
	}
	index := b.table.Indexes[len(b.table.Indexes)-1]
	index.Deferrable, index.InitiallyDeferred = true, initially
	return nil
}

func (b *tableBuilder) setPrimaryKey(index *catalog.Index) error {
	if b.primaryKey != nil {
		return errSecondPrimaryKey(b.table)
	}
	if b.Env.Version >= wire.V8 {
		index.Listed = index.Include
	}
	b.primaryKey, index.Include = index, nil // it holds every column anyway
	return nil
}

func errSecondPrimaryKey(t *catalog.Table) error {
	return pgerr.New(pgerr.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", t.Name)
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
