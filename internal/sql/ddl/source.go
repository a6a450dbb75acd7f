package ddl

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Views, RETURN bodies, triggers' conditions and parameters' defaults are stored as text, and bound again for each use. Each
// lists the routines that it calls, and then sees no others (bind.Pins). A dump has only the text, so that is made
// as exact as SQL allows: a call gets its schema, and its arguments get the types of the parameters.

// noteCalls has a binder list the routines that a text calls. spellOut then writes into its tree which those are,
// and lists the other calls as those of built-in functions.
func (c *Context) noteCalls(binder *bind.Binder, names *catalog.View) (spellOut func(tree *pg.Node) error) {
	calls, conversions := map[*pg.FuncCall]*catalog.Table{}, map[*pg.Node]datum.Type{}
	binder.OnConversion = func(arg *pg.Node, to datum.Type) { conversions[arg] = to }
	binder.OnRoutine = func(call *pg.FuncCall, t *catalog.Table) {
		calls[call] = t
		if !slices.Contains(names.Routines, t.ID) {
			names.Routines = append(names.Routines, t.ID)
		}
	}
	trigramOperators := map[*pg.A_Expr]bool{}
	binder.OnTrigramOperator = func(operator *pg.A_Expr) { trigramOperators[operator] = true }
	return func(tree *pg.Node) error {
		syntax.Each(tree, func(operator *pg.A_Expr) {
			if trigramOperators[operator] {
				operator.Name = []*pg.Node{pg.MakeStrNode(catalog.PublicName), pg.MakeStrNode(bind.BuiltinName(operator.Name))}
				names.Functions = append(names.Functions, "similarity") // so that the view needs the extension
			}
		})
		syntax.Each(tree, func(call *pg.FuncCall) {
			if t := calls[call]; t != nil {
				call.Funcname = c.qualified(t, t.Routine.Name)
				return
			}
			name := bind.BuiltinName(call.Funcname)
			names.Functions = append(names.Functions, name)
			if expr.ExtensionFunctions[name] != "" { // a dump is read without a search path
				call.Funcname = []*pg.Node{pg.MakeStrNode(catalog.PublicName), pg.MakeStrNode(name)}
			}
		})
		slices.Sort(names.Functions)
		names.Functions = slices.Compact(names.Functions)
		for arg, to := range conversions {
			name, err := c.nameOfType(to)
			if err != nil {
				return err
			}
			arg.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: arg.Node}, TypeName: name, Location: -1}}
		}
		return nil
	}
}

func (c *Context) qualified(t *catalog.Table, local string) []*pg.Node {
	return []*pg.Node{pg.MakeStrNode(c.Schema().ScopeName(t.Namespace)), pg.MakeStrNode(local)}
}

// nameOfType is for a type without a modifier.
func (c *Context) nameOfType(t datum.Type) (*pg.TypeName, error) {
	if t.Enum != nil {
		enum := c.Schema().ObjectByID(catalog.TableID(t.Enum.ID))
		name := &pg.TypeName{Names: c.qualified(enum, enum.Name), Typemod: -1, Location: -1}
		if t.Array {
			name.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
		}
		return name, nil
	}
	cast, err := syntax.ParseStored("NULL::" + t.String())
	name := cast.GetTypeCast().GetTypeName()
	if name.GetTypmods() != nil { // as keywords, character and bit have a length of 1
		name.Names, name.Typmods = name.Names[1:], nil
	}
	return name, err
}

// source checks an expression by binding it, and returns it as text that means the same under any search_path.
func (c *Context) source(n *pg.Node, check func(*bind.Binder, *pg.Node) error) (_ *catalog.Source, err error) {
	n = proto.CloneOf(n) // other sessions share the statement's tree
	binder, names := c.newBinder(), new(catalog.View)
	binder.Functions, binder.KeepsRowTypes, binder.Meaning = c.System.Functions, true, new(bind.Meaning)
	instants, literals := timeLiterals{}, nameLiterals{}
	binder.OnLiteral, binder.OnSpelling = literals.note, instants.note
	spellOutCalls := c.noteCalls(binder, names)
	if err := cmp.Or(check(binder, n), spellOutCalls(n)); err != nil {
		return nil, err
	}
	c.touchMeant(binder.Meaning)
	instants.spellOut(n)
	literals.spellOut(n)
	c.bindTypes(names, n)
	logical.QualifyLiterals(c.Schema(), c.Options.Path, n)
	source := &catalog.Source{Uses: names.Routines}
	for _, enum := range names.Types {
		source.Uses = append(source.Uses, enum.ID)
	}
	logical.NameVisitor{Schema: c.Schema(), Path: c.Options.Path, Visit: func(name catalog.Name) string {
		if found, ok := c.Schema().Sequence(name); ok && !found.InColumn() {
			source.Uses = append(source.Uses, found.Record.ID)
		}
		return ""
	}, Missing: func(parts []string) { // which would mean that of public once it is stored, as only a dump's text may
		_, found := c.Schema().Sequence(c.Schema().FindParts(c.Options.Path, append([]string{catalog.PublicName}, parts...)))
		if found && !binder.LoadsDump {
			err = pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", parts[0])
		}
	}}.Walk(n)
	if err != nil {
		return nil, err
	}
	syntax.Each(n, func(name *pg.TypeName) {
		if _, err := binder.TypeName(name); err == nil {
			return
		} else if row := binder.Routines.RowType(name); row != nil {
			name.Names, source.Uses = c.qualified(row, row.Name), append(source.Uses, row.ID)
		}
	})
	source.Text, err = syntax.DeparseExpr(n)
	return source, err
}

// bindBody gives a routine the body RETURN value.
func (c *Context) bindBody(r *catalog.Routine, value *pg.Node) error {
	if slices.ContainsFunc(r.Inputs(), func(p catalog.Param) bool { return p.Type.Pseudo != "" }) {
		return errDefinition("SQL function with unquoted function body cannot have polymorphic arguments")
	}
	body, err := c.source(value, func(b *bind.Binder, n *pg.Node) error {
		err := c.bindReturned(b, r, n)
		syntax.Each(n, func(call *pg.FuncCall) { // the calls of routines get their own schemas afterwards
			if len(call.Funcname) == 1 {
				call.Funcname = []*pg.Node{pg.MakeStrNode("pg_catalog"), call.Funcname[0]}
			}
		})
		return err
	})
	if err == nil {
		r.Body, r.Bound, r.BodyUses = "SELECT "+body.Text, true, body.Uses
	}
	return err
}

// bindReturned binds the value of a RETURN body.
func (c *Context) bindReturned(b *bind.Binder, r *catalog.Routine, value *pg.Node) (err error) {
	b.Variables = &bind.Variables{Conflict: bind.UseColumn}
	for i, p := range r.Inputs() {
		v := bind.Variable{Label: r.Name, Type: c.Schema().ValueType(p.Type), IsRow: p.Type.Row != 0}
		if v.IsRow {
			if v.Fields, err = bind.RowFields(c.Schema(), p.Type.Row); err != nil {
				return err
			}
		}
		for _, v.Name = range []string{p.Name, "$" + strconv.Itoa(i+1)} {
			b.Variables.List = append(b.Variables.List, v)
		}
	}
	b.Params = b.Variables.Types()
	_, _, err = c.bindColumns(new(catalog.Table), c.Schema(), b, syntax.Select(value), nil)
	return err
}
