package pgcatalog

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the tables that describe relations and their columns.

func (s *snapshot) fillClass(w *writer) {
	add := w.columns("oid relpersistence relname relnamespace relowner relam relfilenode relkind relnatts relchecks relhasindex relhasrules relhastriggers relreplident relispopulated relacl reloptions")
	methods := map[string]int{tableKind: heapMethod, materializedKind: heapMethod, indexKind: btreeMethod}
	for _, r := range s.relations {
		add(r.oid, s.persistence(r), r.name, r.namespace, r.owner, choose(r.index != nil && r.index.Inverted(), ginMethod, methods[r.kind]), choose(r.kind == viewKind, 0, r.oid), r.kind, r.attributeCount(), r.count(checkConstraint),
			r.hasIndexes, r.kind == viewKind || r.kind == materializedKind, s.hasTriggers(r), r.replicaIdentity(),
			r.kind != materializedKind || !r.table.Unpopulated, s.acl(r), s.options(r))
	}
}

// options returns reloptions, from which pg_dump writes a view's WITH clause. It gets a table's expiry from columnOptions.
func (s *snapshot) options(r *relation) any {
	if r.kind == viewKind && r.table != nil && r.table.View.Barrier {
		return []string{"security_barrier=true"}
	}
	if r.kind == tableKind && r.table != nil && r.table.Expiry != nil && !s.dumping {
		var options []string
		for _, option := range r.table.ExpiryOptions() {
			options = append(options, option[0]+"="+option[1])
		}
		return options
	}
	return nil
}

// attributeCount returns the number of rows that a relation has in pg_attribute. Clients expect no gaps in attnum, so
// the hidden row id counts as a dropped column, unless it is the last.
func (r *relation) attributeCount() int {
	n := len(r.columns)
	return choose(n > 0 && r.columns[n-1].Hidden && !r.columns[n-1].Dropped, n-1, n)
}

// attributes yields the columns that a statement can name, with their positions.
func (r *relation) attributes(yield func(int, *catalog.Column) bool) {
	for i := range r.columns {
		if !r.columns[i].Hidden && !yield(i, &r.columns[i]) {
			return
		}
	}
}

var identityCodes = map[catalog.Identity]string{catalog.IdentityAlways: "a", catalog.IdentityByDefault: "d"}

func (s *snapshot) fillAttributes(w *writer) {
	add := w.columns("attrelid attname atttypid attlen attnum attndims atttypmod attbyval attalign attstorage attnotnull atthasdef attidentity attgenerated attcollation attoptions")
	addDropped := w.columns("attrelid attname attnum attisdropped attstattarget attlen attbyval atttypmod attalign attstorage")
	for _, r := range s.relationsFor(w, "attrelid") {
		for i, column := range r.columns[:r.attributeCount()] {
			if column.Hidden {
				addDropped(r.oid, "........pg.dropped."+strconv.Itoa(i+1)+"........", i+1, true, 0, 4, true, -1, "i", "p")
				continue
			}
			t := s.typesByOID[column.Type.OID()]
			collation := t.collation
			if column.Collation != "" {
				collation = choose[uint32](column.Collation == "C", cCollation, cCollation+1)
			}
			add(r.oid, column.Name, t.oid, t.length, i+1, choose(column.Type.Array, 1, 0), int(column.Type.Typmod()), t.byValue(), t.alignment(), t.storage(),
				column.NotNull, hasDefault(column), identityCodes[column.Identity], choose(column.Generated != nil, "s", ""), collation, s.columnOptions(r, i))
		}
	}
}

// hasDefault is false of an identity column and of DEFAULT NULL, as in PostgreSQL.
func hasDefault(column catalog.Column) bool {
	if e := column.Default; e != nil {
		return e.Op != expr.Const || !e.Value.IsNull()
	}
	return column.Generated != nil || column.Identity == catalog.NoIdentity && column.Sequence != nil
}

func (s *snapshot) fillDefaults(w *writer) {
	add := w.columns("oid adrelid adnum adbin")
	for _, r := range s.relations {
		for i, column := range r.attributes {
			if hasDefault(*column) {
				add(s.derived[defaultKey(r, i)], r.oid, i+1, storedText(s.defaultOf(r.table, column, false), s.defaultOf(r.table, column, true)))
			}
		}
	}
}

// defaultOf leaves out the conversion to the column's type, as PostgreSQL does. Schema tools parse the result.
func (s *snapshot) defaultOf(t *catalog.Table, column *catalog.Column, pretty bool) string {
	if column.Sequence != nil {
		return "nextval(" + quoteLiteral(s.nameOf(s.byOID[uint32(column.Sequence.ID)])) + "::regclass)"
	}
	e := cmp.Or(column.Generated, column.Default)
	if e.Op == expr.Cast && !e.Explicit && expr.CoercionOf(e.Args[0].Type, e.Type) <= expr.Assignment {
		e = e.Args[0]
	}
	if e.Op != expr.Const {
		return s.print(e, t, pretty)
	}
	text := datum.Format(e.Type, e.Value)
	isNumber := e.Type.IsInteger() || e.Type.Is(datum.Numeric) || e.Type.Is(datum.Float4) || e.Type.Is(datum.Float8)
	if value, err := strconv.ParseFloat(text, 64); isNumber && err == nil && value <= math.MaxInt32 && strings.Trim(text, "0123456789.") == "" {
		return text
	}
	return s.print(expr.NewConst(e.Value, e.Type.Base()), nil, pretty)
}

// print returns an expression on the columns of a table, which may be nil if it reads none.
func (s *snapshot) print(e *expr.Expr, t *catalog.Table, pretty bool) string {
	return expr.Printer{ColumnName: t.ColumnName, Pretty: pretty, Extensions: s.qualifier()}.Print(s.schema.WithNames(e, s.spell))
}

// stored returns the value of a column such as conbin, where PostgreSQL has a tree that only pg_get_expr reads.
func (s *snapshot) stored(t *catalog.Table, list ...*expr.Expr) any {
	if len(list) == 0 || list[0] == nil {
		return nil
	}
	var plain, pretty []string
	for _, e := range list {
		plain, pretty = append(plain, s.print(e, t, false)), append(pretty, s.print(e, t, true))
	}
	return storedText(strings.Join(plain, ", "), strings.Join(pretty, ", "))
}

// storedText holds both of the texts that pg_get_expr can give, after the length of the first.
func storedText(plain, pretty string) string { return strconv.Itoa(len(plain)) + ":" + plain + pretty }

// storedExpression is pg_get_expr.
func storedExpression(c call) (any, error) {
	digits, texts, _ := strings.Cut(c.text(0), ":")
	length, err := strconv.Atoi(digits)
	if err != nil || length < 0 || length > len(texts) || !utf8.ValidString(texts[:length]) {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "the argument of pg_get_expr must come from a catalog")
	}
	return choose(c.pretty(), texts[length:], texts[:length]), nil
}

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

var sequenceColumns = []catalog.Column{
	{Name: "last_value", Type: datum.Int8.Type(), NotNull: true},
	{Name: "log_cnt", Type: datum.Int8.Type(), NotNull: true},
	{Name: "is_called", Type: datum.Bool.Type(), NotNull: true},
}

// The values of pg_depend.deptype.
const (
	normalDependency    = "n"
	automaticDependency = "a"
	internalDependency  = "i"
)

// fillDependencies has what pg_dump needs to order a dump, and what tools use to find a column's sequence.
func (s *snapshot) fillDependencies(w *writer) {
	add := w.columns("classid objid objsubid refclassid refobjid refobjsubid deptype")
	s.addRoutineDependencies(add)
	for _, r := range s.relations {
		switch {
		case r.table == nil:
			continue
		case r.index != nil && !r.index.Constraint:
			for _, position := range r.index.Columns() {
				add(relationClass, r.oid, 0, relationClass, uint32(r.table.ID), position+1, automaticDependency)
			}
		case r.column != 0:
			isIdentity := r.table.Columns[r.column-1].Identity != catalog.NoIdentity && r.oid == uint32(r.sequence.ID)
			add(relationClass, r.oid, 0, relationClass, uint32(r.table.ID), r.column, choose(isIdentity, internalDependency, automaticDependency))
		}
		if r.index == nil {
			add(relationClass, r.oid, 0, namespaceClass, r.namespace, 0, normalDependency)
			s.addColumnDependencies(r, add)
			s.addObjectDependencies(r, add)
		}
		for _, c := range r.constraints {
			c.addDependencies(add)
		}
	}
}

func (s *snapshot) addColumnDependencies(r *relation, add func(...any)) {
	for i, column := range r.attributes {
		if !hasDefault(*column) {
			continue
		}
		oid := s.derived[defaultKey(r, i)]
		add(defaultClass, oid, 0, relationClass, r.oid, i+1, automaticDependency)
		if column.Sequence != nil {
			add(defaultClass, oid, 0, relationClass, uint32(column.Sequence.ID), 0, normalDependency)
		}
	}
}

// A description is a comment on an object, or on one of its columns.
type description struct {
	class, oid uint32
	column     int
}

// comment returns "" if there is none.
func (s *snapshot) comment(of description) string {
	switch r := s.byOID[of.oid]; {
	case of.class == relationClass && r != nil && of.column == 0:
		return r.comment
	case of.class == relationClass && r != nil && 0 < of.column && of.column <= len(r.columns) && !r.columns[of.column-1].Hidden:
		return r.columns[of.column-1].Comment
	case of.class == constraintClass && s.constraints[of.oid] != nil:
		return s.constraints[of.oid].comment
	case of.class == typeClass && s.typesByOID[of.oid] != nil:
		return s.typesByOID[of.oid].comment
	case (of.class == namespaceClass || of.class == databaseClass) && s.scope(of.oid, of.class == databaseClass) != nil:
		return s.schema.ObjectByID(catalog.TableID(of.oid)).Comment
	}
	return s.routineComment(of)
}

func (s *snapshot) fillDescriptions(w *writer) {
	add := w.columns("classoid objoid objsubid description")
	describe := func(class, oid uint32, column int) {
		if text := s.comment(description{class, oid, column}); text != "" {
			add(class, oid, column, text)
		}
	}
	for _, t := range s.namespaces() {
		describe(namespaceClass, uint32(t.ID), 0)
	}
	for _, r := range s.relations {
		for column := range len(r.columns) + 1 {
			describe(relationClass, r.oid, column)
		}
		for _, c := range r.constraints {
			describe(constraintClass, c.oid, 0)
		}
	}
	for _, t := range s.types {
		describe(typeClass, t.oid, 0)
	}
	for _, t := range s.routines() {
		describe(procedureClass, uint32(t.ID), 0)
	}
	for _, t := range s.triggers {
		describe(triggerClass, t.ID, 0)
	}
}
