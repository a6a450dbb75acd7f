package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/tablelock"
)

// Locks returns the locks that PostgreSQL takes on tables and views for a statement, in its order. It leaves
// out those that block neither a write nor other DDL, and what the statement names but the schema lacks.
func Locks(tree *pg.Node, schema *catalog.Schema, options plan.Options) []tablelock.Lock {
	l := lockList{schema: schema, options: options}
	switch statement := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		for _, element := range statement.CreateStmt.TableElts {
			l.references(element)
		}
	case *pg.Node_IndexStmt: // CONCURRENTLY makes no difference here
		l.add(l.object(statement.IndexStmt.Relation), tablelock.Share)
	case *pg.Node_ReindexStmt:
		l.add(cmp.Or(l.object(statement.ReindexStmt.Relation), l.indexed(statement.ReindexStmt.Relation)), tablelock.Share)
	case *pg.Node_ViewStmt:
		if statement.ViewStmt.Replace {
			l.add(schema.Object(options.First(schema, statement.ViewStmt.View)), tablelock.AccessExclusive)
		}
	case *pg.Node_RefreshMatViewStmt:
		mode := tablelock.AccessExclusive
		if statement.RefreshMatViewStmt.Concurrent {
			mode = tablelock.Exclusive
		}
		l.add(l.object(statement.RefreshMatViewStmt.Relation), mode)
	case *pg.Node_RenameStmt:
		l.add(l.object(statement.RenameStmt.Relation), tablelock.AccessExclusive)
		l.add(l.indexed(statement.RenameStmt.Relation), tablelock.ShareUpdateExclusive) // an index is part of its table's definition here
	case *pg.Node_AlterObjectSchemaStmt:
		l.add(l.object(statement.AlterObjectSchemaStmt.Relation), tablelock.AccessExclusive)
	case *pg.Node_CommentStmt:
		l.comment(statement.CommentStmt)
	case *pg.Node_CreateTrigStmt:
		l.add(l.object(statement.CreateTrigStmt.Relation), tablelock.ShareRowExclusive)
	case *pg.Node_TruncateStmt:
		l.truncate(statement.TruncateStmt)
	case *pg.Node_DropStmt:
		l.drop(statement.DropStmt)
	case *pg.Node_AlterTableStmt:
		l.alter(statement.AlterTableStmt)
	}
	return l.locks
}

type lockList struct {
	schema  *catalog.Schema
	options plan.Options
	locks   []tablelock.Lock
}

// add does nothing for a nil table. A table keeps its place, and gets the strongest of its modes.
func (l *lockList) add(t *catalog.Table, mode tablelock.Mode) {
	if t == nil {
		return
	}
	if at := slices.IndexFunc(l.locks, func(lock tablelock.Lock) bool { return lock.Table == t.ID }); at >= 0 {
		l.locks[at].Mode = max(l.locks[at].Mode, mode)
	} else {
		l.locks = append(l.locks, tablelock.Lock{Table: t.ID, Mode: mode})
	}
}

// object returns the table or view with a name, or nil.
func (l *lockList) object(name *pg.RangeVar) *catalog.Table {
	if t := l.schema.Object(l.options.Find(l.schema, name)); t != nil && (t.IsTable() || t.View != nil) {
		return t
	}
	return nil
}

// indexed returns the table of the index with a name, or nil.
func (l *lockList) indexed(name *pg.RangeVar) *catalog.Table {
	if t, index := l.schema.Index(l.options.Find(l.schema, name)); index != nil {
		return t
	}
	return nil
}

// references adds the parents of the foreign keys in the definition of a column or a constraint.
func (l *lockList) references(definition *pg.Node) {
	l.add(l.object(definition.GetConstraint().GetPktable()), tablelock.ShareRowExclusive)
	for _, constraint := range definition.GetColumnDef().GetConstraints() {
		l.references(constraint)
	}
}

// otherSides adds the other table of each of a table's foreign keys, in either direction, whose columns in that table pass a test.
func (l *lockList) otherSides(t *catalog.Table, concerns func(slots []int) bool) {
	for _, fk := range t.ForeignKeys {
		if concerns(fk.Columns) {
			l.add(l.schema.TableByID(fk.Parent), tablelock.AccessExclusive)
		}
	}
	for _, r := range l.schema.Dependents(t.ID) {
		if concerns(r.ParentColumns) {
			l.add(r.Child, tablelock.AccessExclusive)
		}
	}
}

func (l *lockList) comment(s *pg.CommentStmt) {
	names := s.Object.GetList().GetItems()
	if s.Objtype == pg.ObjectType_OBJECT_COLUMN || s.Objtype == pg.ObjectType_OBJECT_TABCONSTRAINT || s.Objtype == pg.ObjectType_OBJECT_TRIGGER {
		names = names[:max(len(names)-1, 0)]
	}
	if len(names) > 0 && len(names) <= 3 {
		name := bind.RelationName(names)
		l.add(cmp.Or(l.object(name), l.indexed(name)), tablelock.ShareUpdateExclusive)
	}
}

func (l *lockList) truncate(s *pg.TruncateStmt) {
	for _, item := range s.Relations {
		l.add(l.object(item.GetRangeVar()), tablelock.AccessExclusive)
	}
	for i := 0; s.Behavior == pg.DropBehavior_DROP_CASCADE && i < len(l.locks); i++ {
		for _, r := range l.schema.Dependents(l.locks[i].Table) {
			l.add(r.Child, tablelock.AccessExclusive)
		}
	}
}

func (l *lockList) drop(s *pg.DropStmt) {
	for _, item := range s.Objects {
		switch s.RemoveType {
		case pg.ObjectType_OBJECT_TRIGGER:
			table, _ := triggerName(item)
			l.add(l.object(table), tablelock.AccessExclusive)
		case pg.ObjectType_OBJECT_INDEX:
			l.add(l.indexed(RelationName(item)), tablelock.AccessExclusive)
		case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW:
			l.dropped(l.object(RelationName(item)))
		case pg.ObjectType_OBJECT_SCHEMA:
			if cascades(s.Behavior) {
				l.dropped(l.schema.Namespace(l.options.Path, item.GetString_().GetSval()))
			}
		}
	}
}

// dropped adds a table or a view, or those of a scope. It may be nil.
func (l *lockList) dropped(t *catalog.Table) {
	switch {
	case t == nil:
	case t.Scope != nil:
		for _, member := range l.schema.Members(t.Inside()) {
			l.dropped(member)
		}
	case t.IsTable() || t.View != nil:
		l.add(t, tablelock.AccessExclusive)
		l.otherSides(t, func([]int) bool { return true })
	}
}

func (l *lockList) alter(s *pg.AlterTableStmt) {
	t := l.object(s.Relation)
	if t == nil { // ALTER INDEX locks only the index, and hiding one must never wait
		return
	}
	l.add(t, tablelock.ShareUpdateExclusive)
	for _, item := range s.Cmds {
		command := item.GetAlterTableCmd()
		l.add(t, alterMode(command))
		switch command.Subtype {
		case pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AddConstraint:
			l.references(command.Def)
		case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType:
			if slot, found := t.Column(command.Name); found {
				l.otherSides(t, func(slots []int) bool { return slices.Contains(slots, slot) })
			}
		case pg.AlterTableType_AT_DropConstraint:
			l.dropConstraint(t, command.Name)
		}
	}
}

func (l *lockList) dropConstraint(t *catalog.Table, name string) {
	for _, fk := range t.ForeignKeys {
		if fk.Name == name {
			l.add(l.schema.TableByID(fk.Parent), tablelock.AccessExclusive)
		}
	}
	for _, r := range l.schema.Dependents(t.ID) {
		if key := t.KeyOn(r.ParentColumns); key != nil && key.Name == name {
			l.add(r.Child, tablelock.AccessExclusive)
		}
	}
}

func alterMode(command *pg.AlterTableCmd) tablelock.Mode {
	switch command.Subtype {
	case pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetOptions, pg.AlterTableType_AT_ResetOptions,
		pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_DropCluster:
		return tablelock.ShareUpdateExclusive
	case pg.AlterTableType_AT_AddConstraint:
		if command.Def.GetConstraint().GetContype() == pg.ConstrType_CONSTR_FOREIGN {
			return tablelock.ShareRowExclusive
		}
	}
	return tablelock.AccessExclusive
}
