package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file describes the routines and the triggers that users have defined.

const (
	procedureClass = 1255
	triggerClass   = 2620

	compositeKind = "c" // of a relation and of a type
)

var (
	languageOIDs = map[string]uint32{catalog.SQL: 14, catalog.PLpgSQL: 13540}
	volatilities = map[expr.Volatility]string{expr.Immutable: "i", expr.Stable: "s", expr.Volatile: "v"}
)

func (s *snapshot) fillLanguages(w *writer) {
	add := w.columns("oid lanname lanpltrusted") // pg_dump would try to define one that is marked as procedural
	add(12, "internal", false)
	add(languageOIDs[catalog.SQL], catalog.SQL, true)
	add(languageOIDs[catalog.PLpgSQL], catalog.PLpgSQL, true)
}

// routine returns nil unless there is one that the user may call.
func (s *snapshot) routine(oid uint32) *catalog.Table {
	if t := s.local.ObjectByID(catalog.TableID(oid)); t != nil && t.Routine != nil && s.schema.MayExecute(s.user.Role(s.schema), t) {
		return t
	}
	return nil
}

func (s *snapshot) routines() []*catalog.Table {
	return slices.DeleteFunc(s.local.Routines(), func(t *catalog.Table) bool { return s.routine(uint32(t.ID)) == nil })
}

// namer is a catalog.Namer.
func (s *snapshot) namer(t *catalog.Table, local string) string {
	return catalog.Respell(s.schema.SpelledIn(s.path, t.FullName()), t, local)
}

func (s *snapshot) fillRoutines(w *writer) {
	add := w.columns(`oid proname pronamespace proowner prolang procost prorows provariadic prokind prosecdef proleakproof proisstrict proretset provolatile
		proparallel pronargs pronargdefaults prorettype proargtypes proallargtypes proargmodes proargnames prosrc proconfig proacl`)
	for _, t := range s.routines() {
		r, inputs := t.Routine, []uint32{}
		var all []uint32
		var modes, names []string
		var defaults int
		var variadic uint32
		for _, p := range r.Params {
			all, modes, names = append(all, p.Type.OID()), append(modes, string(p.Mode)), append(names, p.Name)
			if p.IsInput() {
				inputs, defaults = append(inputs, p.Type.OID()), defaults+choose(p.Default != nil, 1, 0)
			}
			if p.Mode == catalog.Variadic {
				variadic = typeOIDs([]datum.Type{s.schema.ValueType(p.Type).Elem()})[0]
			}
		}
		if strings.Trim(strings.Join(modes, ""), string(catalog.In)) == "" {
			all, modes = nil, nil
		}
		add(uint32(t.ID), r.Name, namespaceOf(t.Namespace), roleOID(s.schema.ListedOwner(t)), languageOIDs[r.Language],
			datum.NewFloat(cmp.Or(r.Cost, 100)), datum.NewFloat(choose(r.Set, cmp.Or(r.Rows, 1000), 0)), variadic, choose(r.Procedure, "p", "f"),
			r.Definer, r.Leakproof, r.Strict, r.Set, volatilities[r.Volatility], cmp.Or(r.Parallel, "u")[:1], len(inputs), defaults, r.Result.OID(),
			inputs, all, modes, choose(strings.Join(names, "") != "", names, nil), s.bodyOf(t), choose(len(r.Settings) > 0, r.Settings, nil), s.routineACL(t))
	}
}

// routineACL returns proacl, which is NULL while it is the default.
func (s *snapshot) routineACL(t *catalog.Table) (items []string) {
	r, owner := t.Routine, roleOID(s.schema.ListedOwner(t))
	for _, id := range r.Executors {
		if role := s.roleByOID(id); role != nil && id != owner {
			items = append(items, aclItem(role.Name, "X", s.roleName(owner)))
		}
	}
	if items == nil && !r.Private {
		return nil
	}
	return append(s.defaultACL("f", owner)[choose(r.Private, 1, 0):], items...)
}

func (s *snapshot) fillRoutineInformation(w *writer) {
	add := w.columns("specific_catalog specific_schema specific_name routine_catalog routine_schema routine_name routine_type data_type routine_definition")
	for _, t := range s.routines() {
		schema := s.schema.ScopeName(t.Namespace)
		add(s.path.DatabaseName(), schema, fmt.Sprint(t.Routine.Name, "_", t.ID), s.path.DatabaseName(), schema, t.Routine.Name, t.Keyword(),
			s.resultCategory(t.Routine), t.Routine.Body)
	}
}

func (s *snapshot) resultCategory(r *catalog.Routine) any {
	switch t := r.Result.Scalar; {
	case r.Procedure:
		return nil
	case t != nil && t.Array:
		return "ARRAY"
	case t != nil && t.Enum != nil, r.Result.Row != 0:
		return "USER-DEFINED"
	}
	return s.schema.TypeName(r.Result, catalog.BareNamer)
}

// ofRoutine returns a function that describes a routine, and leaves any other OID to another function.
func ofRoutine(describe func(call, *catalog.Table) any, builtIn func(call) (any, error)) func(call) (any, error) {
	return func(c call) (any, error) {
		if t := c.routine(c.oid(0)); t != nil {
			return describe(c, t), nil
		}
		return builtIn(c)
	}
}

var builtInArguments = ofProcedure(func(p *procedure) []datum.Type { return p.args })

var routineFunctions = []function{
	{"pg_get_function_arguments(oid) text", ofRoutine(func(c call, t *catalog.Table) any { return c.schema.Arguments(t.Routine, c.namer, true) }, builtInArguments)},
	{"pg_get_function_identity_arguments(oid) text", ofRoutine(func(c call, t *catalog.Table) any { return c.schema.Arguments(t.Routine, c.namer, false) }, builtInArguments)},
	{"pg_get_function_result(oid) text", ofRoutine(func(c call, t *catalog.Table) any {
		return choose[any](t.Routine.Procedure, nil, c.schema.Returns(t.Routine, c.namer))
	}, ofProcedure(func(p *procedure) []datum.Type { return p.result }))},
	{"pg_get_functiondef(oid) text", ofRoutine(func(c call, t *catalog.Table) any {
		shown, r := *t, *t.Routine
		shown.Routine, r.Body = &r, c.bodyOf(t)
		if c.showsReturn(t) {
			return c.schema.BoundDefinition(&shown, c.schema.FullNamer)
		}
		return c.schema.RoutineDefinition(&shown, c.schema.FullNamer)
	}, constant(nil))},
	{"pg_get_function_sqlbody(oid) text", ofRoutine(func(c call, t *catalog.Table) any {
		return choose[any](c.showsReturn(t), "RETURN "+strings.TrimPrefix(c.qualifiedBody(t), "SELECT "), nil)
	}, constant(nil))},
	{"pg_function_is_visible(oid) bool", ofRoutine(func(c call, t *catalog.Table) any { return c.schema.Find(c.path, "", "", t.Name) == t.FullName() }, constant(true))},
	{"pg_get_triggerdef(oid, ?bool) text", func(c call) (any, error) {
		if found := c.triggersByOID[c.oid(0)]; found.Trigger != nil {
			return c.schema.TriggerDefinition(found.of.table, found.Trigger, func(t *catalog.Table, local string) string {
				return choose(t.Routine != nil || c.pretty(), c.namer, c.schema.FullNamer)(t, local)
			}), nil
		}
		return nil, nil
	}},
}

// A trigger is a row of pg_trigger.
type trigger struct {
	*catalog.Trigger
	of *relation
}

// addRoutines comes after the tables have been added.
func (s *snapshot) addRoutines() {
	s.triggersByOID = map[uint32]trigger{}
	for _, r := range s.relations {
		for i := 0; r.kind == tableKind && r.table != nil && i < len(r.table.Triggers); i++ {
			t := trigger{&r.table.Triggers[i], r}
			s.triggers, s.triggersByOID[t.ID] = append(s.triggers, t), t
		}
	}
	s.addType(&sqlType{oid: catalog.PseudoTypes[catalog.TriggerType], namespace: catalogNamespace, owner: AdministratorOID, name: catalog.TriggerType, kind: "p", category: "P", length: 4, functions: "void_"})
	for _, t := range s.local.Objects() {
		if t.Composite { // one OID serves for the type and for the relation that has its fields
			r := s.addOwned(t, relation{oid: uint32(t.ID), name: t.Name, kind: compositeKind, columns: t.Columns})
			s.addType(&sqlType{oid: r.oid, namespace: r.namespace, owner: r.owner, name: t.Name, comment: t.Comment, kind: compositeKind, category: "C", length: -1, functions: "record_"})
		}
	}
	for _, t := range s.routines() {
		roleOID(s.schema.ListedOwner(t)) // whose name is then no secret
	}
}

func (t trigger) condition() any {
	if t.When == nil {
		return nil
	}
	return t.When.Text
}

func (s *snapshot) fillTriggers(w *writer) {
	add := w.columns("oid tgrelid tgname tgfoid tgtype tgenabled tgnargs tgattr tgargs tgqual")
	for _, t := range s.triggers {
		add(t.ID, t.of.oid, t.Name, uint32(t.Function), int(t.Events)+choose(t.EachRow, 1, 0)+choose(t.Before, 2, 0), choose(t.Disabled, "D", "O"),
			len(t.Args), append([]int{}, attributeNumbers(t.Columns)...), strings.Join(append(slices.Clip(t.Args), ""), "\x00"), t.condition())
	}
}

func (s *snapshot) fillTriggerInformation(w *writer) {
	add := w.columns(`trigger_catalog trigger_schema trigger_name event_manipulation event_object_catalog event_object_schema event_object_table
		action_condition action_statement action_orientation action_timing`)
	for _, t := range s.triggers {
		for _, event := range (t.Events &^ catalog.OnTruncate).Names() {
			schema := s.schema.ScopeName(t.of.table.Namespace)
			add(s.path.DatabaseName(), schema, t.Name, event, s.path.DatabaseName(), schema, t.of.name, t.condition(), s.schema.TriggerAction(t.Trigger, s.namer), t.Level(), t.Timing())
		}
	}
}

// neededByBody returns what must exist before a RETURN body can be bound.
func (s *snapshot) neededByBody(t *catalog.Table) []catalog.TableID {
	if t.Routine == nil || !t.Routine.Bound {
		return nil
	}
	return s.neededBy(t, catalog.Source{Text: strings.TrimPrefix(t.Routine.Body, "SELECT "), Uses: t.Routine.BodyUses})
}

// neededByDefaults returns what must exist before a routine's defaults can be bound.
func (s *snapshot) neededByDefaults(t *catalog.Table) (ids []catalog.TableID) {
	for i := 0; t.Routine != nil && i < len(t.Routine.Params); i++ {
		if source := t.Routine.Params[i].Default; source != nil {
			ids = append(ids, s.neededBy(t, *source)...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// neededBy returns what one of a routine's expressions names.
func (s *snapshot) neededBy(t *catalog.Table, source catalog.Source) []catalog.TableID {
	ids := slices.Clone(source.Uses)
	if tree, err := syntax.ParseStored(source.Text); err == nil {
		logical.NameVisitor{Schema: s.schema, Path: s.schema.HomeOf(t), Visit: func(name catalog.Name) string {
			if found, ok := s.schema.Sequence(name); ok && found.InColumn() {
				ids = append(ids, found.Record.ID, catalog.TableID(found.Sequence.ID))
			} else if named := s.schema.Object(name); named != nil {
				ids = append(ids, named.ID)
			} else { // an index, which a dump has after all routines
				ids = append(ids, t.ID)
			}
			return ""
		}}.Walk(tree)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// withTheirNeeds returns some objects, and all that a dump may have to put before them.
func (s *snapshot) withTheirNeeds(ids []catalog.TableID) map[catalog.TableID]bool {
	seen := map[catalog.TableID]bool{}
	for left := slices.Clone(ids); len(left) > 0; left = left[1:] {
		next := s.schema.ObjectByID(left[0])
		if next == nil || seen[next.ID] {
			continue
		}
		seen[next.ID] = true
		left = append(append(append(left, next.RoutineUses()...), s.neededByBody(next)...), s.neededByDefaults(next)...)
		for i := 0; next.Query() != nil && i < len(next.Query().Relations); i++ {
			left = append(left, next.Query().Relations[i].ID)
		}
	}
	return seen
}

// showsReturn reports whether a dump has a routine's body as RETURN. That matters only if it calls a routine, for a string
// could call another. One that needs itself can be loaded only as a string.
func (s *snapshot) showsReturn(t *catalog.Table) bool {
	seen := s.withTheirNeeds(s.neededByBody(t))
	return !seen[t.ID] && slices.ContainsFunc(t.Routine.BodyUses, func(id catalog.TableID) bool {
		return seen[id] && s.schema.ObjectByID(id).Routine != nil
	})
}

// bodyOf returns prosrc, which a dump has unless it showsReturn.
func (s *snapshot) bodyOf(t *catalog.Table) string {
	r := *t.Routine
	r.Body = s.qualifiedBody(t)
	if marked := bind.MarkedBody(s.schema, &r); marked != r.Body && !s.showsReturn(t) {
		return marked
	}
	return r.Body
}

// qualifiedBody returns a RETURN body with a schema for each name in a literal. Format 6 stored some without, and a
// dump's string would look for those on its caller's path.
func (s *snapshot) qualifiedBody(t *catalog.Table) string {
	body := t.Routine.Body
	if !t.Routine.Bound || !strings.Contains(body, "'") {
		return body
	}
	stored, err := syntax.Parse(body)
	if err != nil {
		return body
	}
	tree := proto.CloneOf(stored)
	logical.QualifyLiterals(s.schema, s.schema.HomeOf(t), tree)
	if qualified, err := syntax.Deparse(tree); err == nil && !proto.Equal(tree, stored) {
		return qualified
	}
	return body
}

// addRoutineDependencies adds what pg_dump needs to put routines in order.
func (s *snapshot) addRoutineDependencies(add func(...any)) {
	needs := func(class, oid uint32, ids []catalog.TableID) {
		for _, id := range ids {
			if t := s.schema.ObjectByID(id); t != nil {
				add(class, oid, 0, choose(t.Routine != nil, procedureClass, choose(t.Enum != nil || t.Composite, typeClass, relationClass)), uint32(id), 0, normalDependency)
			} else if s.byOID[uint32(id)] != nil { // a column's sequence
				add(class, oid, 0, relationClass, uint32(id), 0, normalDependency)
			}
		}
	}
	for _, t := range s.routines() {
		add(procedureClass, uint32(t.ID), 0, namespaceClass, namespaceOf(t.Namespace), 0, normalDependency)
		needs(procedureClass, uint32(t.ID), t.Routine.Uses())
		if ids := s.neededByDefaults(t); !s.withTheirNeeds(ids)[t.ID] { // pg_dump cannot break a circle
			needs(procedureClass, uint32(t.ID), slices.DeleteFunc(ids, func(id catalog.TableID) bool { return slices.Contains(t.Routine.Uses(), id) }))
		}
		if s.showsReturn(t) { // a string needs nothing
			needs(procedureClass, uint32(t.ID), s.neededByBody(t))
		}
	}
	for _, t := range s.triggers {
		add(triggerClass, t.ID, 0, relationClass, t.of.oid, 0, automaticDependency)
		needs(triggerClass, t.ID, t.Uses())
	}
	for _, r := range s.relations {
		if r.isStoredView() {
			needs(rewriteClass, s.derived[ruleKey(r)], r.table.Query().Routines)
		} else if r.kind == compositeKind {
			needs(typeClass, r.oid, r.table.Enums())
		} else if r.kind == tableKind && r.table != nil { // a dump has these in the table's own statement
			for _, check := range r.table.Checks {
				needs(relationClass, r.oid, catalog.CallsOf(check.Expr))
			}
			for _, column := range r.columns {
				needs(relationClass, r.oid, catalog.CallsOf(column.Default))
			}
		}
	}
}

// routineComment returns that of a routine or a trigger, or "".
func (s *snapshot) routineComment(of description) string {
	if t := s.routine(of.oid); t != nil && of.class == procedureClass {
		return t.Comment
	} else if t := s.triggersByOID[of.oid]; t.Trigger != nil && of.class == triggerClass {
		return t.Comment
	}
	return ""
}

// routineTypeName names a type that only a routine can have, or returns "".
func (s *snapshot) routineTypeName(oid uint32) string {
	for name, pseudo := range catalog.PseudoTypes {
		if oid == pseudo {
			return name
		}
	}
	if r := s.byOID[oid-catalog.FirstRowArrayOID]; r != nil && r.kind == compositeKind {
		return s.nameOf(r) + "[]"
	}
	if r := s.byOID[oid]; r != nil && r.table != nil { // a table's OID serves for the type of its rows
		return s.nameOf(r)
	}
	return ""
}

// routineNamed finds one by its name and, if that is followed by parentheses, by the types in those.
func (s *snapshot) routineNamed(parts []string, text string) (uint32, error) {
	candidates, err := s.candidates(parts)
	_, list, hasTypes := strings.Cut(strings.TrimSuffix(strings.TrimSpace(text), ")"), "(")
	var found []uint32
	for _, name := range candidates {
		for _, t := range s.schema.Overloads(name.name) {
			matches := !hasTypes || slices.EqualFunc(t.Routine.Inputs(), strings.FieldsFunc(list, func(r rune) bool { return r == ',' }), func(p catalog.Param, given string) bool {
				oid, _ := s.typeNamed(given)
				return oid == p.Type.OID() || strings.TrimSpace(given) == s.routineTypeName(p.Type.OID())
			})
			if matches && namespaceOf(t.Namespace) == name.namespace && s.routine(uint32(t.ID)) != nil {
				found = append(found, uint32(t.ID))
			}
		}
	}
	switch {
	case len(found) == 0:
		undefined := pgerr.New(pgerr.UndefinedFunction, "function %q does not exist", text)
		builtin := strings.TrimPrefix(strings.Join(parts, "."), "pg_catalog.")
		if slices.ContainsFunc(pgnames.Function.Named(builtin), func(e pgnames.Entry) bool { return s.has(e.Extension) }) {
			return 0, pgnames.Function.Missing(builtin, undefined)
		}
		return 0, cmp.Or(err, error(undefined))
	case len(found) > 1 && !hasTypes:
		return 0, pgerr.New(pgerr.AmbiguousFunction, "more than one function named %q", text)
	}
	return found[0], nil
}

// onRoutine is the inquiry of has_function_privilege.
func onRoutine(c call, role *catalog.Role, first int, privilege string) (any, error) {
	held, err := onObject(datum.RegProcedure, "EXECUTE")(c, role, first, privilege)
	oid := c.oid(first)
	if !c.Type(first).Is(datum.OID) {
		oid, _ = c.oidNamed(datum.RegProcedure, c.text(first))
	}
	if t := c.routine(oid); t != nil {
		return held == true && c.schema.MayExecute(role, t), nil
	}
	return held, err
}
