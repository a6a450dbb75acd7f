package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A function defines a family of overloads by a declaration such as
//
//	pg_get_constraintdef(oid, ?bool) text
//
// It has one or more names; the arguments, optional after a question mark; and the result, followed by "nulls"
// if the function is called on NULLs too. eval returns a value that valueOf takes.
type function struct {
	declaration string
	eval        func(call) (any, error)
}

// A call has the arguments of a function, and the snapshot that answers it.
type call struct {
	*snapshot
	*expr.Args
	env  *expr.Env
	node *Catalog
}

func (c call) text(i int) string { return c.At(i).Text() }

// oid returns an argument that is an oid or an alias of it.
func (c call) oid(i int) uint32 {
	if c.Type(i).Kind.IsReg() {
		oid, _ := c.At(i).Reg()
		return oid
	}
	return uint32(c.At(i).Int())
}

// pretty returns the optional last argument of the functions that print definitions.
func (c call) pretty() bool { return c.Type(c.Len()-1).Is(datum.Bool) && c.At(c.Len()-1).Bool() }

// relation returns the relation that an argument names. For an OID that none has, it returns nil and no error.
func (c call) relation(i int) (*relation, error) {
	if c.Type(i).IsString() {
		return c.relationNamed(c.text(i))
	}
	return c.byOID[c.oid(i)], nil
}

func (c *Catalog) functions() (all []*expr.Func) {
	for _, f := range slices.Concat(nameFunctions, definitionFunctions, routineFunctions, serverFunctions, sizeFunctions, informationFunctions, inquiries()) {
		names, rest, _ := strings.Cut(f.declaration, "(")
		args, rest, _ := strings.Cut(rest, ") ")
		result, takesNulls := strings.CutSuffix(rest, " nulls")
		overload := expr.Func{Result: declaredType(result), Volatility: expr.Stable, TakesNulls: takesNulls, Eval: c.evaluator(f.eval)}
		add := func() {
			for name := range strings.FieldsSeq(names) {
				overload.Name = name
				all = append(all, new(overload))
			}
		}
		for arg := range strings.FieldsSeq(strings.ReplaceAll(args, ",", "")) {
			arg, optional := strings.CutPrefix(arg, "?")
			if optional {
				add()
			}
			overload.Args = append(slices.Clip(overload.Args), declaredType(arg))
		}
		add()
	}
	return append(all, &expr.Func{Name: bind.LookUpReg, Args: []datum.Type{expr.AnyType}, Volatility: expr.Stable, Eval: c.evaluator(lookUp)})
}

func (c *Catalog) evaluator(eval func(call) (any, error)) func(*expr.Env, expr.Args) (datum.Datum, error) {
	return func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if env.Session == nil {
			return datum.Null, pgerr.Unsupported("a function of the system catalogs in this place")
		}
		result, err := eval(call{c.snapshot(env), &args, env, c})
		if err != nil {
			return datum.Null, err
		}
		value := valueOf(result)
		return value, env.Step(rowWork + value.Work())
	}
}

func constant(value any) func(call) (any, error) {
	return func(call) (any, error) { return value, nil }
}

var nameFunctions = []function{
	{"to_regclass(text) regclass", toReg(datum.RegClass)},
	{"to_regtype(text) regtype", toReg(datum.RegType)},
	{"to_regproc(text) regproc", toReg(datum.RegProc)},
	{"to_regprocedure(text) regprocedure", toReg(datum.RegProcedure)},
	{"to_regnamespace(text) regnamespace", toReg(datum.RegNamespace)},
	{"to_regrole(text) regrole", toReg(datum.RegRole)},
	{"format_type(oid, int4) text nulls", func(c call) (any, error) {
		if c.At(0).IsNull() {
			return nil, nil
		}
		return c.formatType(c.oid(0), choose(c.At(1).IsNull(), nil, new(int(c.At(1).Int())))), nil
	}},
	{"pg_get_userbyid(oid) name", func(c call) (any, error) {
		if name := c.roleName(c.oid(0)); name != "" {
			return name, nil
		}
		return fmt.Sprintf("unknown (OID=%d)", c.oid(0)), nil
	}},
	{"pg_table_is_visible(oid) bool", func(c call) (any, error) {
		r := c.byOID[c.oid(0)]
		if r == nil {
			return nil, nil
		}
		return c.isVisible(r.namespace, r.name), nil
	}},
	{"pg_type_is_visible(oid) bool", func(c call) (any, error) {
		if t := c.typesByOID[c.oid(0)]; t != nil {
			return c.isVisible(t.namespace, cmp.Or(c.typesByOID[t.element], t).name), nil
		}
		return nil, nil
	}},
	// All objects of these kinds are in pg_catalog.
	{`pg_operator_is_visible pg_opclass_is_visible pg_opfamily_is_visible pg_collation_is_visible pg_conversion_is_visible
		pg_statistics_obj_is_visible pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible pg_ts_template_is_visible(oid) bool`, constant(true)},
	{"current_schemas(bool) name[]", func(c call) (any, error) {
		return slices.Concat([]string{"pg_catalog"}, c.searchPath())[choose(c.At(0).Bool(), 0, 1):], nil
	}},
}

var definitionFunctions = []function{
	{"pg_get_indexdef(oid) text", indexDefinition},
	{"pg_get_indexdef(oid, int4, bool) text", indexDefinition},
	{"pg_index_column_has_property(regclass, int4, text) bool", indexColumnProperty},
	{"pg_get_constraintdef(oid, ?bool) text", func(c call) (any, error) {
		if found := c.constraints[c.oid(0)]; found != nil {
			return c.constraintDefinition(found, c.pretty()), nil
		}
		return nil, nil
	}},
	{"pg_get_expr(text, oid, ?bool) text", storedExpression},
	{"pg_get_viewdef(oid, ?bool) text", viewDefinition},
	{"pg_get_viewdef(text, ?bool) text", viewDefinition},
	{"pg_get_viewdef(oid, int4) text", viewDefinition},
	{"pg_get_serial_sequence(text, text) text", serialSequence},
	{"pg_sequence_last_value(regclass) int8", lastValue},
	{"obj_description(oid, ?name) text", objectDescription},
	{"shobj_description(oid, name) text", objectDescription},
	{"col_description(oid, int4) text", func(c call) (any, error) {
		return orNull(c.comment(description{relationClass, c.oid(0), int(c.At(1).Int())})), nil
	}},
	{"acldefault(char, oid) text[]", func(c call) (any, error) { return c.defaultACL(c.text(0), c.oid(1)), nil }},

	// There is no object of the kinds that these describe, and PostgreSQL gives NULL for an OID that is not of one.
	{"pg_get_ruledef(oid, ?bool) text", constant(nil)},
	{`pg_get_partkeydef pg_get_partition_constraintdef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns(oid) text`, constant(nil)},
	{"pg_partition_root(regclass) regclass", constant(nil)},
	{"pg_get_replica_identity_index(regclass) regclass", replicaIdentityIndex},
	{"pg_relation_is_publishable(regclass) bool", isPublishable},
}

func indexDefinition(c call) (any, error) {
	r := c.byOID[c.oid(0)]
	if r == nil || r.index == nil {
		return nil, nil
	}
	return c.indexDefinition(r, int(choose(c.Len() > 1, c.At(1), datum.NewInt(0)).Int()), c.pretty()), nil
}

// columnNamed returns a column's attnum.
func (r *relation) columnNamed(name string) (int, error) {
	for i, column := range r.attributes {
		if column.Name == name && !column.Hidden {
			return i + 1, nil
		}
	}
	if r.table == nil && (pgnames.Relation.Lists(r.name, name) || pgnames.Relation.Lists("information_schema."+r.name, name)) {
		return 0, pgerr.Unsupported("the column %s of %s", name, r.name)
	}
	return 0, pgnames.SystemColumn.Missing(name, pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", name, r.name))
}

func serialSequence(c call) (any, error) {
	table, err := c.relationNamed(c.text(0))
	if err != nil {
		return nil, err
	}
	column, err := table.columnNamed(c.text(1))
	if err != nil {
		return nil, err
	}
	for _, r := range c.relations {
		if r.column == column && r.table == table.table {
			return c.schema.Qualified(r.table.Sibling(r.name)), nil
		}
	}
	return nil, nil
}

func objectDescription(c call) (any, error) {
	classes := map[string]uint32{"pg_class": relationClass, "pg_constraint": constraintClass, "pg_type": typeClass, "pg_namespace": namespaceClass, "pg_database": databaseClass,
		"pg_proc": procedureClass, "pg_trigger": triggerClass}
	for name, class := range classes {
		if text := c.comment(description{class: class, oid: c.oid(0)}); text != "" && (c.Len() == 1 || c.text(1) == name) {
			return text, nil
		}
	}
	return nil, nil
}

func inquiries() []function {
	return slices.Concat(
		privilegeFunctions("has_table_privilege has_any_column_privilege", onRelation, "text", "oid"),
		privilegeFunctions("has_sequence_privilege", onSequence, "text", "oid"),
		privilegeFunctions("has_column_privilege", onColumn, "text, text", "text, int2", "oid, text", "oid, int2"),
		privilegeFunctions("has_schema_privilege", onNamespace, "text", "oid"),
		privilegeFunctions("has_type_privilege", onObject(datum.RegType, "USAGE"), "text", "oid"),
		privilegeFunctions("has_function_privilege", onRoutine, "text", "oid"),
		privilegeFunctions("has_database_privilege", onDatabase, "text", "oid"),
		privilegeFunctions("pg_has_role", onRole, "name", "oid"),
	)
}

const utf8Encoding = 6

var serverFunctions = []function{
	{"pg_encoding_to_char(int4) name", func(c call) (any, error) {
		return map[int64]string{0: "SQL_ASCII", utf8Encoding: "UTF8"}[c.At(0).Int()], nil
	}},
	{"pg_char_to_encoding(name) int4", func(c call) (any, error) { return choose(strings.EqualFold(c.text(0), "UTF8"), utf8Encoding, -1), nil }},
	{"getdatabaseencoding() name", constant("UTF8")},
	{"pg_client_encoding() name", func(c call) (any, error) { return c.env.Session.(Session).Setting("client_encoding") }},
	{"pg_postmaster_start_time() timestamptz", func(c call) (any, error) { return datum.NewTimestamp(c.node.started), nil }},
	{"pg_my_temp_schema() oid", func(c call) (any, error) { return c.temporary(), nil }},
	{"pg_is_other_temp_schema(oid) bool", constant(false)},
	{"pg_tablespace_location(oid) text", constant("")},
}

var sizeFunctions = []function{
	{"pg_relation_size pg_table_size(regclass) int8", size(true, false)},
	{"pg_relation_size(regclass, text) int8", func(c call) (any, error) { return size(c.text(1) == "main", false)(c) }},
	{"pg_indexes_size(regclass) int8", size(false, true)},
	{"pg_total_relation_size(regclass) int8", size(true, true)},
	{"pg_database_size(name) int8", databaseSize},
	{"pg_database_size(oid) int8", databaseSize},
	{"pg_size_pretty(int8) text", func(c call) (any, error) { return prettySize(c.At(0).Int()), nil }},
	{"pg_size_pretty(numeric) text", func(c call) (any, error) {
		bytes, fits := c.At(0).Numeric().Int64()
		if !fits {
			return nil, pgerr.New(pgerr.NumericValueOutOfRange, "bigint out of range")
		}
		return prettySize(bytes), nil
	}},
}

// storedIn returns the indexes that hold a relation's own data, and those that are on it. A table is stored in its primary index.
func (r *relation) storedIn(own, others bool) (ids []base.IndexID) {
	switch {
	case r.index != nil && own && !r.index.Primary:
		return []base.IndexID{r.index.ID}
	case r.kind != tableKind && r.kind != materializedKind, r.table == nil:
		return nil
	}
	for _, index := range r.table.Indexes {
		if choose(index.Primary, own, others) {
			ids = append(ids, index.ID)
		}
	}
	return ids
}

func size(own, others bool) func(call) (any, error) {
	return func(c call) (any, error) {
		r := c.byOID[c.oid(0)]
		if r == nil {
			return nil, nil
		}
		return c.node.storage.IndexBytes(c.env, r.storedIn(own, others))
	}
}

// databaseSize counts the tables that the user may see.
func databaseSize(c call) (any, error) {
	database, err := c.database(0)
	if database == nil {
		return nil, err
	}
	from := c.viewpoint
	from.path.Database = database.Name
	var ids []base.IndexID
	for _, r := range c.node.snapshotFrom(from).relations {
		ids = append(ids, r.storedIn(true, false)...)
	}
	return c.node.storage.IndexBytes(c.env, ids)
}

// prettySize rounds as PostgreSQL does: it keeps one more bit than the unit needs until the end.
func prettySize(bytes int64) string {
	const limit = 10 << 10
	if -limit < bytes && bytes < limit {
		return fmt.Sprint(bytes, " bytes")
	}
	halves, units := bytes/512, []string{"kB", "MB", "GB", "TB", "PB"}
	for len(units) > 1 && max(halves, -halves) >= 2*limit-1 {
		halves, units = halves/1024, units[1:]
	}
	return fmt.Sprint((halves+choose[int64](halves < 0, -1, 1))/2, " ", units[0])
}

// informationFunctions compute columns of information_schema, most from a type's OID and modifier.
var informationFunctions = []function{
	{"information_schema._pg_schema_name(oid) name", func(c call) (any, error) { return orNull(c.namespaceName(c.oid(0))), nil }},
	{"information_schema._pg_char_max_length(oid, int4) int4", ofType(func(t datum.Type, typmod int) any {
		return choose[any](t.IsString() && typmod >= 0, typmod-4, nil)
	})},
	{"information_schema._pg_char_octet_length(oid, int4) int4", ofType(func(t datum.Type, typmod int) any {
		const unlimited, bytesPerCharacter = 1 << 30, 4
		return choose[any](t.Is(datum.Text) || t.Is(datum.Varchar) || t.Is(datum.Char), choose(typmod < 0, unlimited, bytesPerCharacter*(typmod-4)), nil)
	})},
	{"information_schema._pg_numeric_precision(oid, int4) int4", ofType(func(t datum.Type, typmod int) any {
		if t.Is(datum.Numeric) && typmod >= 0 {
			return (typmod - 4) >> 16
		}
		return orNull(map[datum.Kind]int{datum.Int2: 16, datum.Int4: 32, datum.Int8: 64, datum.Float4: 24, datum.Float8: 53}[t.Kind])
	})},
	{"information_schema._pg_numeric_precision_radix(oid, int4) int4", ofType(func(t datum.Type, _ int) any {
		return orNull(map[datum.Kind]int{datum.Int2: 2, datum.Int4: 2, datum.Int8: 2, datum.Float4: 2, datum.Float8: 2, datum.Numeric: 10}[t.Kind])
	})},
	{"information_schema._pg_numeric_scale(oid, int4) int4", ofType(func(t datum.Type, typmod int) any {
		if t.Is(datum.Numeric) && typmod >= 0 {
			return (typmod - 4) & 0xFFFF
		}
		return choose[any](t.IsInteger(), 0, nil)
	})},
	{"information_schema._pg_datetime_precision(oid, int4) int4", ofType(func(t datum.Type, typmod int) any {
		if t.Is(datum.Time) || t.Is(datum.Timestamp) || t.Is(datum.TimestampTZ) || t.Is(datum.Interval) {
			return choose(typmod < 0, 6, typmod&0xFFFF)
		}
		return choose[any](t.Is(datum.Date), 0, nil)
	})},
}

func ofType(property func(t datum.Type, typmod int) any) func(call) (any, error) {
	return func(c call) (any, error) {
		if t := c.typesByOID[c.oid(0)]; t != nil && !t.Array {
			return property(t.Type, int(c.At(1).Int())), nil
		}
		return nil, nil
	}
}
