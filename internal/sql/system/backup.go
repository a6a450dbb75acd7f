package system

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has what "ledgerline backup" and "restore" need beyond COPY.

// definitionsView lists the statements that make the schema and the users again, in the order in
// which to run them. The tables' rows belong between the last of the kind "table" and the next.
// A backup has only what is listed here.
func (c Cluster) definitionsView(system *plan.System, sequences *catalog.Sequences) *plan.Source {
	return &plan.Source{
		Name: "ledgerline.definitions", Columns: columns("kind text, name text, statement text, has_primary_key bool"),
		Rows: func(env *expr.Env, _ row) ([]row, error) {
			if !sessionOf(env).Path().InMain() {
				return nil, pgerr.New(pgerr.NotInPrerequisiteState, "the definitions are those of the whole cluster: connect to database %q", catalog.MainDatabaseName)
			}
			if err := c.checkFitsRows(env); err != nil {
				return nil, err
			}
			counters, err := c.countersAtSnapshot(env, sequences)
			if err != nil {
				return nil, err
			}
			var rows []row
			all, err := listDefinitions(schemaOf(env), system, counters)
			for _, d := range all {
				rows = append(rows, d.row())
			}
			return rows, err
		},
	}
}

var errSchemaChanging = pgerr.New(pgerr.SerializationFailure, "could not list the definitions while a schema change is committing")

// checkFitsRows returns nil once a statement's schema describes the rows of its snapshot, whichever node is asked for them.
func (c Cluster) checkFitsRows(env *expr.Env) error {
	if sessionOf(env).Statement().ReadsPast() {
		return nil
	}
	schema := schemaOf(env).Published()
	if len(schema.Reservers()) > 0 { // the snapshot may have a transaction's rows, whose definitions are still to come
		return errSchemaChanging
	}
	// A node that is ahead may have written rows that only its version allows.
	if newest, err := c.Leases.WasNewest(env.Context, schema.Version, sessionOf(env).Statement().Snapshot()); !newest {
		return cmp.Or(err, error(errSchemaChanging))
	}
	// A node that is behind would print them with the columns and labels of its own.
	return c.Leases.AwaitEverywhere(env.Context, schema.Version)
}

// A definition is one of those statements.
type definition struct {
	kind, name, statement string
	table                 *catalog.Table // if it is of the kind "table"
}

func (d definition) row() row {
	return row{text(d.kind), text(d.name), text(d.statement), datum.NewBool(d.table != nil && d.table.Primary().Constraint)}
}

// definitions gathers those of one database.
type definitions struct {
	rows     []definition
	schema   *catalog.Schema // with only that database
	database *catalog.Table
	apart    []catalog.NamedSequence // see addTables
	later    []func()                // see setApart
	routineOrder
	hasRivals         bool
	impliesExtensions bool // see addExtensions
}

// listDefinitions takes each step for all databases before the next, so that every table comes before any rows.
func listDefinitions(schema *catalog.Schema, system *plan.System, counters history.Counters) (rows []definition, err error) {
	var all []*definitions
	for _, database := range schema.Members(catalog.Cluster) { // the main one is first
		all = append(all, &definitions{schema: schema.Only(database).Lasting(""), database: database, hasRivals: hasRivals(schema, system)})
	}
	step := func(some []*definitions, add func(*definitions)) {
		for _, d := range some {
			add(d)
			rows, d.rows = append(rows, d.rows...), nil
		}
	}
	step(all, (*definitions).addScopes)
	if listsExtensions(schema) {
		step(all, (*definitions).addExtensions)
	}
	step(all, func(d *definitions) { d.apart = d.addTables(d.schema) })
	step(all, func(d *definitions) {
		d.addRoutinesAfter(ordinaryTables(d.schema)...)
		d.addLateDefaults(d.schema)
		d.addIndexes(ordinaryTables(d.schema)...)
		d.addUnvalidated(d.schema)
		d.addForeignKeys(d.schema)
		d.addSequences(d.schema, d.apart, counters)
		err = cmp.Or(err, d.addViews(system, d.schema))
		d.addCircularRoutines()
		d.addTriggers(d.schema)
	})
	step(all[:1], func(d *definitions) {
		d.addRoles(schema)
		d.addMemberships()
	})
	step(all, func(d *definitions) {
		d.addOwnersAndComments(d.schema) // first, or a view's grantees could read it with the administrator's privileges
		d.addGrants(d.schema)
		d.addSequenceGrants()
		d.addRoutineOptions(d.schema)
		d.addScopeOptions()
		d.addDefaultPrivileges()
		d.addRefreshes(d.schema) // their queries may name users
	})
	step(all[:1], func(d *definitions) {
		d.addSettings()
		d.addRoleAttributes(schema)
	})
	return rows, err
}

// add lists a name that is not in the main database's public with all three of its parts, each in quotes.
func (d *definitions) add(kind string, name catalog.Name, format string, args ...any) {
	listed := name.Local
	if d.schema.DatabaseOf(name.Namespace) != nil {
		namespace := d.schema.ScopeName(name.Namespace)
		if d.database.ID != catalog.MainDatabase || namespace != catalog.PublicName || strings.Contains(listed, `"."`) {
			quote := strings.NewReplacer(`"`, `""`).Replace
			listed = fmt.Sprintf(`"%s"."%s"."%s"`, quote(d.database.Name), quote(namespace), quote(listed))
		}
	}
	if d.hasRivals && (kind == "view" || kind == "routine" || kind == "trigger") {
		format = "SET LOCAL search_path = pg_catalog; " + format // they qualify all but what is built in
	}
	if d.impliesExtensions {
		format = "SET LOCAL ledgerline.implied_extensions = on; " + format
	}
	statement := catalog.Path{}.Entering(d.database.Name) + fmt.Sprintf(format, args...)
	d.rows = append(d.rows, definition{kind: kind, name: listed, statement: statement})
	if kind == "table" {
		d.rows[len(d.rows)-1].table = d.schema.Table(name)
	}
}

func nameOfRole(role *catalog.Role) catalog.Name {
	return catalog.Name{Namespace: catalog.Cluster, Local: role.Name}
}

func literal(value string) string { return "'" + strings.ReplaceAll(value, "'", "''") + "'" }

// addIndexes leaves out those that are being built or dropped, and one that a REINDEX has yet to put in place.
func (d *definitions) addIndexes(tables ...*catalog.Table) {
	var invisible []catalog.Name
	for _, t := range tables {
		for _, index := range indexesOf(t) {
			if !index.State.Reads() || index.Replaces != 0 {
				continue
			}
			if !index.Constraint {
				d.add("index", t.Sibling(index.Name), "%s%s", d.forCopies(index.Calls()), d.indexPastRivals(portable(index, t)).Definition(d.schema, t))
			}
			if index.Invisible {
				invisible = append(invisible, t.Sibling(index.Name))
			}
		}
	}
	for _, name := range invisible {
		d.add("option", name, "ALTER INDEX %s SET (visible = false)", d.schema.Qualified(name))
	}
}

// addUnvalidated adds the checks that some rows may violate, and that therefore come after the rows.
func (d *definitions) addUnvalidated(schema *catalog.Schema) {
	for _, t := range schema.Tables() {
		for _, check := range t.Checks {
			if comesAfterRows(check) {
				check.State, check.Expr = catalog.NotValid, d.pastRivals(check.Expr)
				d.add("constraint", t.Sibling(check.Name), "%sALTER TABLE %s ADD CONSTRAINT %s %s", d.forCopies(catalog.CallsOf(check.Expr)), schema.Qualified(t.FullName()), expr.QuoteIdentifier(check.Name), check.Definition(t))
			}
		}
	}
}

// comesAfterRows also holds for a valid check that depends on the time or the time zone, or on the
// former values of a function. Its rows met it when they were written.
func comesAfterRows(check catalog.Check) bool {
	mayDiffer := check.Expr.Volatility() != expr.Immutable || check.Expr.DiffersIn(wire.Newest)
	return check.State == catalog.NotValid || check.State == catalog.Valid && mayDiffer
}

// addForeignKeys come after the rows, which are restored in any order, and after the indexes that they refer to.
func (d *definitions) addForeignKeys(schema *catalog.Schema) {
	for _, t := range schema.Tables() {
		for _, fk := range t.ForeignKeys {
			if parent := schema.TableByID(fk.Parent); parent != nil {
				d.add("constraint", t.Sibling(fk.Name), "ALTER TABLE %s ADD CONSTRAINT %s %s", schema.Qualified(t.FullName()), expr.QuoteIdentifier(fk.Name), schema.Reported(fk).Definition(t, parent, schema.Qualified(parent.FullName())))
			}
		}
	}
}

// portable deals with an index that lies beside its rows in a table that has no primary key. No
// statement can name the hidden row id, so the index is left to be placed by a new sample.
func portable(index *catalog.Index, t *catalog.Table) *catalog.Index {
	if !index.Local || t.Primary().Constraint {
		return index
	}
	unrouted := *index
	unrouted.Local, unrouted.Routing = false, []int{0}
	return &unrouted
}

// addTables adds the tables, after the enums and the sequences that they use. It returns the sequences that are
// made apart from their columns: all but those of identity columns, and those that the word serial describes.
func (d *definitions) addTables(schema *catalog.Schema) (apart []catalog.NamedSequence) {
	drawnFrom := map[catalog.Name]bool{}
	for _, t := range schema.Objects() {
		if t.Enum != nil {
			d.add("type", t.FullName(), "CREATE TYPE %s %s", schema.Qualified(t.FullName()), t.Enum.Definition())
		}
		for _, column := range t.Columns {
			column.Default.Walk(func(e *expr.Expr) bool {
				name, _ := catalog.DrawsFrom(e)
				drawnFrom[name] = true
				return true
			})
		}
	}
	tables := map[catalog.TableID]*catalog.Table{}
	for _, found := range schema.Sequences() {
		if t := found.Record; found.InColumn() {
			if t.Columns[found.Slot].Identity != catalog.NoIdentity || t.IsSerial(found.Slot) && !drawnFrom[found.FullName()] {
				continue
			}
			tables[t.ID] = cmp.Or(tables[t.ID], t.Clone())
			tables[t.ID].DetachSequence(found.Slot)
		}
		d.add("sequence", found.FullName(), "CREATE %sSEQUENCE %s AS %s %s", found.Record.Persistence(), schema.Qualified(found.FullName()), found.Type(), found.Options())
		apart = append(apart, found)
	}
	for _, t := range schema.Objects() {
		if t.Composite {
			d.add("type", t.FullName(), "%s", schema.CompositeDefinition(t))
		}
	}
	d.addRoutinesAfter()
	for _, t := range ordinaryTables(schema) {
		created := cmp.Or(tables[t.ID], t.Clone())
		created.Checks = slices.DeleteFunc(created.Checks, comesAfterRows)
		for i, check := range created.Checks {
			created.Checks[i].Expr = d.pastRivals(check.Expr)
		}
		for slot, column := range t.Columns {
			if column.Written != nil { // which a later change of the column's type starts from
				created.Columns[slot].Default = column.Written
			}
			created.Columns[slot].Default, created.Columns[slot].Generated = d.pastRivals(created.Columns[slot].Default), d.pastRivals(column.Generated)
			if drawsFromIdentity(schema, column.Default) {
				created.Columns[slot].Default = nil
			}
		}
		own := catalog.Table{Columns: created.Columns, Checks: created.Checks, Indexes: slices.DeleteFunc(slices.Clone(t.Indexes), func(ix *catalog.Index) bool { return !ix.Constraint })}
		uses := own.RoutineUses()
		d.setApart(created, uses)
		d.add("table", t.FullName(), "%s%s", d.forCopies(uses), created.Definition(schema))
	}
	return apart
}

// addLateDefaults adds those that need another table to exist, since the tables are made in any order.
func (d *definitions) addLateDefaults(schema *catalog.Schema) {
	for _, add := range d.later {
		add()
	}
	for _, t := range ordinaryTables(schema) {
		for _, column := range t.Columns {
			if !column.Hidden && drawsFromIdentity(schema, column.Default) {
				d.add("option", t.FullName(), "%sALTER TABLE %s ALTER %s SET DEFAULT (%s)", d.withoutOverloads(catalog.CallsOf(column.Default)), schema.Qualified(t.FullName()), expr.QuoteIdentifier(column.Name), schema.WithNames(column.Default, schema.Spelled).SQL(nil))
			}
		}
	}
}

func drawsFromIdentity(schema *catalog.Schema, value *expr.Expr) bool {
	return value.Contains(func(e *expr.Expr) bool {
		name, _ := catalog.DrawsFrom(e)
		found, ok := schema.Sequence(name)
		return ok && found.InColumn() && found.Owner.Columns[found.Slot].Identity != catalog.NoIdentity
	})
}

func ordinaryTables(schema *catalog.Schema) []*catalog.Table {
	return slices.DeleteFunc(schema.Tables(), func(t *catalog.Table) bool { return t.Materialized != nil })
}

func (d *definitions) addSequences(schema *catalog.Schema, apart []catalog.NamedSequence, counters history.Counters) {
	for _, found := range apart {
		if owner := found.Owner; owner != nil {
			d.add("sequence", found.FullName(), "ALTER SEQUENCE %s OWNED BY %s.%s", schema.Qualified(found.FullName()), schema.Qualified(owner.FullName()), expr.QuoteIdentifier(owner.ColumnName(found.Slot)))
		}
	}
	for _, found := range schema.Sequences() {
		if position := counters[found.ID]; position.Called || position.Last != found.Start {
			d.addCounter("sequence", found, position)
		}
	}
}

func (d *definitions) addCounter(kind string, found catalog.NamedSequence, position catalog.Position) {
	value, called := position.Last, position.Called
	if least, greatest := found.Limits(); value < least || value > greatest { // an earlier release has narrowed its type
		value, called = min(max(value, least), greatest), true
	}
	name := literal(d.schema.Qualified(found.FullName()))
	if found.InColumn() && found.Owner.Columns[found.Slot].Sequence.Name == "" { // it is of version 2, and its derived name need not be unique
		name = fmt.Sprintf("pg_get_serial_sequence(%s, %s)", literal(d.schema.Qualified(found.Owner.FullName())), literal(found.Owner.ColumnName(found.Slot)))
	}
	d.add(kind, found.FullName(), "SELECT setval(%s, %d, %t)", name, value, called)
}

// addViews has the rows of materialized views computed again, as pg_dump does.
func (d *definitions) addViews(system *plan.System, schema *catalog.Schema) error {
	for _, view := range schema.Views() {
		query, exact, err := system.ViewBuilder(schema, view).DraftViewQuery(schema, view)
		if err != nil {
			return err
		}
		kind, advice := "view", d.withoutOverloads(view.Query().Routines, query)
		if !exact { // then the statement must not run as it is, so the advice is no comment
			kind, advice = "draft", "Spell out each * without the columns added_N in: "
		}
		if view.Materialized == nil {
			d.add(kind, view.FullName(), "%sCREATE VIEW %s WITH (security_barrier = %t) AS %s", advice, schema.Qualified(view.FullName()), view.View.Barrier, query)
			d.addRoutinesAfter(view)
			continue
		}
		d.add(kind, view.FullName(), "%sCREATE MATERIALIZED VIEW %s AS %s WITH NO DATA", advice, schema.Qualified(view.FullName()), query)
		d.addIndexes(view)
		d.addRoutinesAfter(view)
	}
	return nil
}

// addRefreshes fills an unpopulated materialized view only for as long as a populated one needs it.
func (d *definitions) addRefreshes(schema *catalog.Schema) {
	needed := map[catalog.TableID]bool{}
	for _, view := range schema.Views() {
		if view.Materialized != nil && !view.Unpopulated {
			for _, t := range append(schema.ViewsUnder(view), view) {
				needed[t.ID] = t.Materialized != nil
			}
		}
	}
	filled := slices.DeleteFunc(schema.Views(), func(t *catalog.Table) bool { return !needed[t.ID] })
	for _, view := range filled {
		d.add("refresh", view.FullName(), "%sREFRESH MATERIALIZED VIEW %s", d.usualSettings(), schema.Qualified(view.FullName()))
	}
	for _, view := range filled {
		if view.Unpopulated {
			d.add("refresh", view.FullName(), "REFRESH MATERIALIZED VIEW %s WITH NO DATA", schema.Qualified(view.FullName()))
		}
	}
}

func usersOf(schema *catalog.Schema) []*catalog.Role {
	return slices.DeleteFunc(schema.Roles(), func(role *catalog.Role) bool { return role.ID == 0 })
}

var negated = map[bool]string{false: "NO"}

func (d *definitions) addRoles(schema *catalog.Schema) {
	for _, role := range usersOf(schema) { // without certificates, the session that restores becomes the role of its name at once
		d.add("role", nameOfRole(role), "CREATE ROLE %s %sSUPERUSER%s%s", expr.QuoteIdentifier(role.Name), negated[role.Superuser],
			map[bool]string{true: " REPLICATION"}[role.Replication], map[bool]string{true: " CREATEDB"}[role.CreateDB])
	}
}

func (d *definitions) addGrants(schema *catalog.Schema) {
	for _, role := range schema.Roles() {
		tables := map[catalog.Privileges][]string{}
		for _, t := range schema.Objects() {
			if held := role.Grants[t.ID]; held != 0 {
				tables[held] = append(tables[held], schema.Qualified(t.FullName()))
			}
		}
		for _, held := range slices.Sorted(maps.Keys(tables)) {
			d.add("grant", nameOfRole(role), "GRANT %s ON %s TO %s",
				held, strings.Join(slices.Sorted(slices.Values(tables[held])), ", "), expr.QuoteIdentifier(role.Name))
		}
	}
}

// addSequenceGrants sends one text for each sequence, so that a restore takes one schema version for it.
func (d *definitions) addSequenceGrants() {
	for _, found := range d.schema.Sequences() {
		var statements []string
		for role, held := range d.schema.Grantees(found.ACL()) {
			statements = append(statements, fmt.Sprintf("GRANT %s ON SEQUENCE %s TO %s", held, d.schema.Qualified(found.FullName()), expr.QuoteIdentifier(role.Name)))
		}
		if statements != nil {
			d.add("option", found.FullName(), "%s", strings.Join(statements, ";\n"))
		}
	}
}

// addRoleAttributes leaves out the administrator's password, which belongs to the cluster and not to its
// data. Attributes come last, because they may take away the rights of the user that restores.
func (d *definitions) addRoleAttributes(schema *catalog.Schema) {
	for _, role := range usersOf(schema) {
		d.add("option", nameOfRole(role), "ALTER ROLE %s %sSUPERUSER %sLOGIN PASSWORD %s",
			expr.QuoteIdentifier(role.Name), negated[role.Superuser], negated[role.Login], literal(role.Verifier))
	}
}

// layoutOf returns a text that stays the same for as long as COPY gives the same columns of the same table.
// A COPY at an old snapshot has today's columns and labels, so a backup must check that they are still those of its definitions.
// The text never comes back, since a change may be undone while the COPY that has seen it still runs.
func layoutOf(t *catalog.Table) string {
	if t == nil {
		return ""
	}
	hash := xxhash.New()
	fmt.Fprintln(hash, len(t.Columns)) // a dropped column keeps its slot
	for slot, column := range t.Columns {
		if !column.Hidden {
			fmt.Fprintln(hash, slot, column.Type.OID())
		}
		if enum := column.Type.Enum; enum != nil && !column.Hidden {
			for _, value := range enum.Values {
				if value.Renames > 0 { // one that is only added is in no row of the snapshot
					fmt.Fprintf(hash, "%q %d\n", value.Stored, value.Renames)
				}
			}
		}
	}
	return fmt.Sprintf("%d-%x", t.ID, hash.Sum64())
}

// addOwnersAndComments sends one text for each object, so that a restore takes one schema version for it.
func (d *definitions) addOwnersAndComments(schema *catalog.Schema) {
	for _, t := range schema.Objects() {
		statements := schema.Comments(t)
		if owner := schema.ListedOwner(t); owner.Name != catalog.Administrator && (t.Sequence == nil || t.Sequence.OwnedBy == nil) {
			statements = append(statements, fmt.Sprintf("ALTER %s %s OWNER TO %s", t.Keyword(), schema.Qualified(t.FullName()), expr.QuoteIdentifier(owner.Name)))
		}
		if t.FullIdentity {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s REPLICA IDENTITY FULL", schema.Qualified(t.FullName())))
		}
		if t.Expiry != nil { // a restore must not delete the rows that it was made for
			var options []string
			for _, option := range t.ExpiryOptions() {
				options = append(options, option[0]+" = "+expr.QuoteLiteral(option[1]))
			}
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s SET (%s, ttl_paused)", schema.Qualified(t.FullName()), strings.Join(options, ", ")))
		}
		if len(statements) > 0 && t.Routine == nil {
			d.add("option", t.FullName(), "%s", strings.Join(statements, ";\n"))
		}
	}
}

func (c Cluster) backupFunctions(sequences *catalog.Sequences) []*expr.Func {
	return []*expr.Func{
		stableFunction("ledgerline.cluster_id", datum.Text, func(Session) datum.Datum { return text(strconv.FormatUint(c.Plane.Cluster().ID, 16)) }),
		volatileFunction("ledgerline.layout", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return text(layoutOf(schemaOf(env).Table(findName(env, args.At(0).Text())))), nil
		}, datum.Text),
		volatileFunction("ledgerline.retain_snapshot", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			seconds := time.Duration(args.At(1).Int()) * time.Second
			return datum.NewBool(true), txn.Retention{DB: c.Txns, Plane: c.Plane}.Retain(env.Context, base.Timestamp(args.At(0).Int()), seconds)
		}, datum.Int8, datum.Int4),
		// A backup of version 2 says how many values of a column's sequence had been reserved.
		volatileFunction("ledgerline.skip_sequence", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			if t := schemaOf(env).Table(findName(env, args.At(0).Text())); t != nil {
				if position, ok := t.Column(args.At(1).Text()); ok && t.Columns[position].Sequence != nil {
					found := catalog.NamedSequence{Sequence: t.Columns[position].Sequence, Name: t.Name}
					return datum.NewBool(true), c.setval(env, sequences, found, found.Nth(max(args.At(2).Int(), 1)-1), true)
				}
			}
			return datum.Null, pgerr.New(pgerr.UndefinedObject, "there is no such serial or identity column")
		}, datum.Text, datum.Text, datum.Int8),
	}
}
