package access

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
)

// Needs are what a statement asks of its user. They depend on nothing but the statement's text.
type Needs struct {
	anyOne      bool // one of a relation's privileges is enough
	isStored    bool // its names were looked up when it was stored
	superuser   bool
	ownPassword *roleSpec // the role that may run it although it is no superuser
	relations   []relationUse
	functions   []string // by bind.BuiltinName
	withQueries []string

	searched []string // the schemas that qualify the names of its functions and types
	definition

	columnRefs int // counts them as the tree is walked
}

type relationUse struct {
	name       *pg.RangeVar
	privileges catalog.Privileges
}

type roleSpec struct{ *pg.RoleSpec }

func (r roleSpec) is(user User) bool { return RoleName(r.RoleSpec, user) == user.Name }

// SessionOnly reports whether a statement concerns only its own session, so that anyone may run it.
// What PREPARE and EXECUTE name is checked when it is planned, and again whenever it runs. A channel needs only CONNECT.
func SessionOnly(statement *pg.Node) bool {
	switch statement.Node.(type) {
	case *pg.Node_TransactionStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_ConstraintsSetStmt,
		*pg.Node_PrepareStmt, *pg.Node_DeallocateStmt, *pg.Node_DiscardStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt,
		*pg.Node_ListenStmt, *pg.Node_UnlistenStmt, *pg.Node_NotifyStmt:
		return true
	}
	return false
}

// NeedsOf walks a statement.
func NeedsOf(statement *pg.Node) *Needs {
	n := new(Needs)
	switch s := statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_CopyStmt, *pg.Node_CallStmt, *pg.Node_DoStmt:
		n.walk(statement, catalog.Select)
	case *pg.Node_LockStmt:
		n.anyOne = true
		n.walk(statement, lockPrivileges(s.LockStmt.Mode))
	case *pg.Node_ExplainStmt:
		return NeedsOf(s.ExplainStmt.Query)
	case *pg.Node_DeclareCursorStmt:
		return NeedsOf(s.DeclareCursorStmt.Query)
	case *pg.Node_TruncateStmt:
		n.walk(statement, catalog.Truncate)
		n.truncate(s.TruncateStmt)
	case *pg.Node_AlterRoleStmt:
		n.superuser = true
		if options := s.AlterRoleStmt.Options; len(options) == 1 && options[0].GetDefElem().GetDefname() == "password" {
			n.ownPassword = &roleSpec{s.AlterRoleStmt.Role}
		}
	default:
		if !n.define(statement) {
			n.superuser = true
		}
	}
	return n
}

// NeedsOfStored is NeedsOf for a stored text, such as a materialized view's query. Whoever runs it needs no USAGE of the schemas that it names.
func NeedsOfStored(statement *pg.Node) *Needs {
	n := NeedsOf(statement)
	n.isStored, n.searched = true, nil
	return n
}

// lockPrivileges returns those of which LOCK TABLE needs one. The mode has the parser's number.
func lockPrivileges(mode int32) catalog.Privileges {
	const accessShare, rowExclusive = 1, 3
	switch mode {
	case accessShare:
		return catalog.Select
	case rowExclusive:
		return catalog.Insert | catalog.Update | catalog.Delete | catalog.Truncate
	}
	return KeepWritersOut.OneOf
}

// walk notes what a part of a statement needs. Each relation that it names needs the given privileges.
func (n *Needs) walk(part proto.Message, privileges catalog.Privileges) {
	switch node := part.(type) {
	case *pg.A_Const, *pg.ParamRef, *pg.LockingClause: // the last names relations that FROM names too
		return
	case *pg.RangeVar:
		n.relations = append(n.relations, relationUse{node, privileges})
	case *pg.ColumnRef:
		n.columnRefs++
	case *pg.FuncCall:
		if name := bind.BuiltinName(node.Funcname); !slices.Contains(n.functions, name) {
			n.functions = append(n.functions, name)
		}
		n.lookUp(node.Funcname)
	case *pg.TypeName:
		n.lookUpType(node)
	case *pg.CommonTableExpr:
		n.withQueries = append(n.withQueries, node.Ctename)
	case *pg.IntoClause:
		return
	case *pg.MergeStmt:
		n.superuser = true
	case *pg.SelectStmt:
		if node.LockingClause != nil { // PostgreSQL asks this only of the tables that are locked
			privileges |= catalog.Update
		}
	case *pg.InsertStmt:
		n.insert(node)
		return
	case *pg.UpdateStmt:
		n.write(node, node.Relation, catalog.Update, nil)
		return
	case *pg.DeleteStmt:
		n.write(node, node.Relation, catalog.Delete, nil)
		return
	case *pg.CopyStmt:
		if node.IsFrom {
			n.write(node, node.Relation, catalog.Insert, nil)
			return
		}
	}
	eachChild(part, func(child proto.Message) { n.walk(child, privileges) })
}

func (n *Needs) lookUpType(name *pg.TypeName) {
	if name.PctType && len(name.Names) > 0 { // the last part is a column
		n.lookUp(name.Names[:len(name.Names)-1])
	} else {
		n.lookUp(name.Names)
	}
}

// lookUp notes the schema in a dotted name.
func (n *Needs) lookUp(name []*pg.Node) {
	if len(name) < 2 {
		return
	}
	if schema := bind.RelationName(name).Schemaname; schema != "" && !slices.Contains(n.searched, schema) {
		n.searched = append(n.searched, schema)
	}
}

func (n *Needs) insert(statement *pg.InsertStmt) {
	privileges := catalog.Insert
	if statement.OnConflictClause.GetInfer() != nil {
		privileges |= catalog.Select
	}
	if statement.OnConflictClause.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE {
		privileges |= catalog.Update
	}
	n.write(statement, statement.Relation, privileges, statement.SelectStmt)
}

// write walks a statement that writes to a target. The statement also reads the target if it names
// a column anywhere but in its source or its WITH, which cannot see the target.
func (n *Needs) write(statement proto.Message, target *pg.RangeVar, privileges catalog.Privileges, source *pg.Node) {
	eachChild(statement, func(child proto.Message) {
		if child == proto.Message(target) {
			return
		}
		before := n.columnRefs
		n.walk(child, catalog.Select)
		if _, isWith := child.(*pg.WithClause); n.columnRefs > before && child != proto.Message(source) && !isWith {
			privileges |= catalog.Select
		}
	})
	n.relations = append(n.relations, relationUse{target, privileges})
}

// eachChild goes by reflection, so that it misses no clause, however new or rare.
func eachChild(parent proto.Message, visit func(proto.Message)) {
	parent.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				visit(value.List().Get(i).Message().Interface())
			}
		default:
			visit(value.Message().Interface())
		}
		return true
	})
}
