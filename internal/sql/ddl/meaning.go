package ddl

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// DDL may not change what a stored text means. Views, RETURN bodies, triggers' conditions and parameters' defaults
// are bound anew for each use, so they take fields by name, fill rows by position, and spell labels and sequences.
// At the end of a statement, each text that can reach a changed object is bound under the old schema and under the
// new. If the binder's lists of what it has resolved differ (bind.Meaning), the statement is refused.
//
//	While the text has                          DDL cannot
//	a field of a parameter's or function's row  rename or drop that column, or change its type other than to widen it
//	all the fields of such a row, by a *        do that to any column, or add a column
//	ROW(...) or a literal for a table's row     add, drop or convert a column
//	a subquery's row for a table's row          drop or convert a column that it fills
//	a literal or NULL for a row                 add an overload that would take it
//	an enum's label                             rename the label
//	the name of a type, sequence or regclass    rename that object, unless the text is a view's, which follows

// checkMeanings comes last in a statement. movesNames says that the statement may have dropped or renamed something.
func (c *Context) checkMeanings(movesNames bool) error {
	before, changed := c.before, c.changedObjects()
	if len(changed) == 0 && !movesNames {
		return nil
	}
	old, next := *c, *c
	old.Edit, old.Alteration = nil, nil
	reach := reach{before, changed}
	for _, holder := range c.objects() {
		was := before.ObjectByID(holder.ID)
		if was == nil || was.ID == c.redefined {
			continue
		}
		for _, text := range textsOf(was) {
			if !reach.changes(was) && !(movesNames && logical.MayNameObjects(text.text)) {
				continue
			}
			if old.Edit == nil { // most statements never come here, and an edit copies the schema's maps
				old.Edit, next.Edit = before.EditPrivately(nil), c.Schema().EditPrivately(nil)
				if c.Alteration != nil {
					next.Edit.Put(c.Alteration.Target)
				}
			}
			if err := checkMeaning(&old, &next, was, text, movesNames); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkMeaning(old, next *Context, holder *catalog.Table, was storedText, withNames bool) error {
	texts := textsOf(next.Schema().ObjectByID(holder.ID))
	at := slices.IndexFunc(texts, func(text storedText) bool { return text.key == was.key })
	if at < 0 {
		return nil
	}
	return compareMeanings(old, next, holder, was, texts[at], withNames)
}

// checkTakesNoRow refuses a routine's new name or default if a stored text would call that routine once a dump has been
// loaded. A dump has no pins, and no cast on a literal, a NULL or a ROW(...) that a text passes for a table's row.
func (c *Context) checkTakesNoRow(routine *catalog.Table) error {
	var rivals []catalog.TableID
	for _, t := range c.Schema().Overloads(routine.Routine.Name) {
		takesRows := slices.ContainsFunc(t.Routine.Inputs(), func(p catalog.Param) bool { return p.Type.Row != 0 })
		if takesRows && t.ID != routine.ID && t.Namespace == routine.Namespace {
			rivals = append(rivals, t.ID)
		}
	}
	if rivals == nil || c.Options.ForwardReferences { // an earlier release's backup may have such a routine
		return nil
	}
	for _, holder := range c.objects() {
		for _, text := range textsOf(holder) {
			if !slices.ContainsFunc(text.uses, func(id catalog.TableID) bool { return slices.Contains(rivals, id) }) {
				continue
			}
			dumped := text
			dumped.uses = append(slices.Clip(text.uses), routine.ID)
			if err := compareMeanings(c, c, holder, text, dumped, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareMeanings refuses the statement unless one of a holder's texts means under next what it did under old.
func compareMeanings(old, next *Context, holder *catalog.Table, was, is storedText, withNames bool) error {
	meant, err := old.meaningOf(holder, was, withNames)
	if expr.Interrupted(err) {
		return err
	} else if err != nil {
		return nil // a text that fails already holds no migration back
	}
	means, err := next.meaningOf(next.Schema().ObjectByID(holder.ID), is, withNames)
	if expr.Interrupted(err) {
		return err
	} else if err == nil && slices.EqualFunc(meant, means, isSameReferent) {
		return nil
	}
	what := holder.Label()
	if holder.Query() != nil {
		what = "view " + what
	} else if holder.Routine == nil {
		what = "a trigger on " + what
	}
	refusal := pgerr.Unsupported("a change that would alter the meaning of %s", what).WithHint("Drop that first, and make it again afterwards.")
	if err != nil {
		return refusal.WithDetail("Its definition would fail: %v.", err)
	}
	return refusal
}

func isSameReferent(was, is bind.Referent) bool {
	if KeepsValues(was.Type, is.Type) {
		was.Type = is.Type
	}
	return was == is
}

func (c *Context) meaningOf(holder *catalog.Table, text storedText, withNames bool) (_ []bind.Referent, err error) {
	defer c.Env.ReleaseTo(c.Env.Held())
	binder := c.newBinder()
	binder.Functions, binder.Pins, binder.Meaning = c.System.Functions, bind.PinTo(text.uses), new(bind.Meaning)
	var tree *pg.Node
	if text.text != "" {
		if tree, err = syntax.ParseStored(text.text); err != nil {
			return nil, err
		}
	}
	if tree != nil && withNames { // a view's names follow a rename: see named.go
		logical.NameVisitor{Schema: c.Schema(), Path: c.Schema().HomeOf(holder), Visit: func(name catalog.Name) string {
			if found, ok := c.Schema().Sequence(name); ok && found.Owner != nil {
				binder.Meaning.Add(bind.Referent{Object: found.Owner.ID, Slot: found.Slot})
			} else if t := c.Schema().Holder(name); t != nil {
				binder.Meaning.Add(bind.Referent{Object: t.ID})
			}
			return ""
		}}.Walk(tree)
	}
	err = text.bind(c, binder, tree)
	return binder.Meaning.Referents, err
}

// addReadFields completes the meaning of a query that has been built.
func addReadFields(meaning *bind.Meaning, builder *logical.Builder, root logical.Node) {
	if meaning == nil || len(meaning.Offered) == 0 {
		return
	}
	read := builder.Reads(root)
	for _, id := range slices.Sorted(maps.Keys(meaning.Offered)) {
		if read[id] {
			meaning.Add(meaning.Offered[id])
		}
	}
}

// touchMeant makes a new text conflict with another transaction's change to what it means.
func (c *Context) touchMeant(meaning *bind.Meaning) {
	for _, referent := range meaning.Referents {
		c.Edit.Touch(referent.Object)
	}
}

// changedObjects returns the objects that the statement has dropped, or changed in a way that a binder can see.
func (c *Context) changedObjects() map[catalog.TableID]bool {
	before := c.before
	sameColumn := func(a, b catalog.Column) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Collation == b.Collation && a.Hidden == b.Hidden
	}
	changed, ids := map[catalog.TableID]bool{}, c.Edit.Touched()
	if c.Alteration != nil {
		ids = append(ids, c.Alteration.Target.ID)
	}
	for _, id := range ids {
		was, is := before.ObjectByID(id), c.definition(id)
		if was == nil || is != nil && was.FullName() == is.FullName() && was.Routine == is.Routine && was.View == is.View &&
			was.Enum == is.Enum && slices.EqualFunc(was.Columns, is.Columns, sameColumn) {
			continue
		}
		changed[id] = true
		if was.Scope != nil {
			for _, member := range before.Members(was.Inside()) {
				changed[member.ID] = true
			}
		}
	}
	return changed
}

// A reach tells which objects depend on a changed one, directly or not. known begins with the changed ones.
type reach struct {
	schema *catalog.Schema
	known  map[catalog.TableID]bool
}

// changes reports whether the texts of a holder can reach a changed object.
func (r reach) changes(holder *catalog.Table) bool {
	reaches := r.from(holder.ID)
	for _, text := range textsOf(holder) {
		reaches = reaches || slices.ContainsFunc(text.uses, r.from)
	}
	return reaches
}

// from follows what a binder reads when a text uses an object: its columns, its query or its signature.
func (r reach) from(id catalog.TableID) bool {
	t := r.schema.ObjectByID(id)
	if reaches, isKnown := r.known[id]; isKnown || t == nil {
		return reaches
	}
	r.known[id] = false // only a default that calls its own routine leads back here
	next := t.Enums()
	if view := t.Query(); view != nil {
		next = append(next, view.Routines...)
		for _, relation := range view.Relations {
			next = append(next, relation.ID)
		}
	} else if t.Routine != nil {
		next = append(next, t.Routine.Uses()...)
	}
	r.known[id] = slices.ContainsFunc(next, r.from)
	return r.known[id]
}
