package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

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
	binder.Functions, binder.KeepsRowTypes = c.System.Functions, true
	instants, literals := timeLiterals{}, nameLiterals{}
	binder.OnLiteral = func(location int32, text string, value *expr.Expr) {
		instants.note(location, text, value)
		literals.note(location, text, value)
	}
	spellOutCalls := c.noteCalls(binder, names)
	if err := cmp.Or(check(binder, n), spellOutCalls(n)); err != nil {
		return nil, err
	}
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
	}, Missing: func(parts []string) { // which would mean that of public once it is stored
		if _, found := c.Schema().Sequence(c.Schema().FindParts(c.Options.Path, append([]string{catalog.PublicName}, parts...))); found {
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
func (c *Context) bindBody(r *catalog.Routine, value *pg.Node) (err error) {
	variables := &bind.Variables{Conflict: bind.UseColumn}
	for i, p := range r.Inputs() {
		v := bind.Variable{Label: r.Name, Type: c.Schema().ValueType(p.Type), IsRow: p.Type.Row != 0}
		if p.Type.Pseudo != "" {
			return errDefinition("SQL function with unquoted function body cannot have polymorphic arguments")
		} else if v.IsRow {
			if v.Fields, err = bind.RowFields(c.Schema(), p.Type.Row); err != nil {
				return err
			}
		}
		for _, v.Name = range []string{p.Name, "$" + strconv.Itoa(i+1)} {
			variables.List = append(variables.List, v)
		}
	}
	body, err := c.source(value, func(b *bind.Binder, n *pg.Node) error {
		b.Variables, b.Params = variables, variables.Types()
		_, _, err := c.bindColumns(new(catalog.Table), c.Schema(), b, syntax.Select(n), nil)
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

// sourcesOf returns the expressions that an object keeps as text.
func sourcesOf(t *catalog.Table) (trees []*pg.Node, _ error) {
	var texts []string
	for _, trigger := range t.Triggers {
		if trigger.When != nil {
			texts = append(texts, trigger.When.Text)
		}
	}
	if r := t.Routine; r != nil {
		for _, p := range r.Params {
			if p.Default != nil {
				texts = append(texts, p.Default.Text)
			}
		}
		if r.Bound {
			texts = append(texts, strings.TrimPrefix(r.Body, "SELECT "))
		}
	}
	for _, text := range texts {
		tree, err := syntax.ParseStored(text)
		if err != nil {
			return nil, err
		}
		trees = append(trees, tree)
	}
	return trees, nil
}

// checkUnmentioned refuses to rename what such an expression mentions in a literal, which would then mean something else.
func (c *Context) checkUnmentioned(what string, mentions func(t *catalog.Table, source *pg.Node) bool) error {
	for _, t := range c.objects() {
		sources, err := sourcesOf(t)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sources, func(source *pg.Node) bool { return mentions(t, source) }) {
			return pgerr.Unsupported("renaming %s, which the definition of %s names,", what, t.Label()).WithHint("Drop the trigger or the function, and create it again afterwards.")
		}
	}
	return nil
}

func (c *Context) checkSequenceUnmentioned(sequence catalog.Name) error {
	return c.checkUnmentioned(sequence.Local, func(t *catalog.Table, source *pg.Node) (named bool) {
		logical.NameVisitor{Schema: c.Schema(), Path: c.Schema().HomeOf(t), Visit: func(name catalog.Name) string {
			named = named || name == sequence
			return ""
		}}.Walk(source)
		return named
	})
}

// A literal does not say of which type it is, so this goes by the types that are within its reach.
func (c *Context) checkLabelUnmentioned(enum catalog.TableID, label string) error {
	return c.checkUnmentioned("an enum label", func(t *catalog.Table, source *pg.Node) bool {
		return syntax.Contains(source, func(constant *pg.A_Const) bool { return spellsLabel(constant, label) }) &&
			(syntax.Contains(source, func(*pg.RangeVar) bool { return true }) || c.reachesEnum(t, enum))
	})
}

func (c *Context) reachesEnum(from *catalog.Table, enum catalog.TableID) bool {
	isOfEnum := func(column catalog.Column) bool {
		return column.Type.Enum != nil && catalog.TableID(column.Type.Enum.ID) == enum
	}
	reached := []*catalog.Table{from}
	for i := 0; i < len(reached); i++ {
		if reached[i].ID == enum || slices.ContainsFunc(reached[i].Columns, isOfEnum) {
			return true
		}
		for _, id := range reached[i].RoutineUses() {
			if t := c.Schema().ObjectByID(id); t != nil && !slices.Contains(reached, t) {
				reached = append(reached, t)
			}
		}
	}
	return false
}
