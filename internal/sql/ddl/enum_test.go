package ddl

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

type testSchema struct{ *catalog.Schema }

func (s *testSchema) context() *Context {
	system := &plan.System{Functions: map[string][]*expr.Func{bind.LookUpReg: {{Name: bind.LookUpReg, Volatility: expr.Stable}}}}
	return &Context{Edit: s.Edit(), Env: new(expr.Env), System: system, User: access.User{Name: catalog.Administrator}}
}

func (s *testSchema) apply(statement string) error {
	tree, err := syntax.Parse(statement)
	if err != nil {
		return err
	}
	c := s.context()
	if _, err = c.Apply(tree); err == nil {
		s.Schema = c.Schema()
	}
	return err
}

func TestAnOlderViewFollowsANameThatHasNoCast(t *testing.T) {
	schema := &testSchema{catalog.Empty()}
	const query = "SELECT pg_typeof(1) IN ('e', 'text') AS found, 'e' AS plain"
	for _, statement := range []string{"CREATE TYPE e AS ENUM ()", "CREATE VIEW older AS " + query} {
		if err := schema.apply(statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	schema.Object(catalog.InPublic("older")).View.Query = query // as an earlier release stored it
	if err := schema.apply("DROP TYPE e"); err == nil || pgerr.From(err).Code != pgerr.DependentObjectsStillExist {
		t.Fatalf("got %v, want a refusal", err)
	}
	err := schema.apply("ALTER TYPE e RENAME TO f")
	const want = "SELECT pg_typeof(1) IN ('public.f'::regtype, 'text'::regtype) AS found, 'e' AS plain"
	if got := schema.Object(catalog.InPublic("older")).View.Query; got != want {
		t.Errorf("the view became %s (%v)", got, err)
	}
}

func TestAJobDoesNotDropAnIndexThatAnOlderViewNamesWithoutACast(t *testing.T) {
	schema := &testSchema{catalog.Empty()}
	const query = "SELECT ARRAY[0::regclass] && '{t_pkey}' AS found"
	for _, statement := range []string{"CREATE TABLE t (id int PRIMARY KEY)", "CREATE VIEW older AS " + query} {
		if err := schema.apply(statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	schema.Object(catalog.InPublic("older")).View.Query = query // as an earlier release stored it
	if err := schema.context().CheckUnnamed(catalog.InPublic("t_pkey")); !pgerr.Is(err, pgerr.DependentObjectsStillExist) {
		t.Errorf("got %v, want a refusal", err)
	}
}

func TestAStringIsNotTakenForTheNameAtItsPlaceInAnotherView(t *testing.T) {
	schema := &testSchema{catalog.Empty()}
	for _, statement := range []string{
		"CREATE TYPE e AS ENUM ()", "CREATE VIEW above AS SELECT 'e' AS plain", "CREATE VIEW below AS SELECT 'e'::regtype AS named",
		"CREATE OR REPLACE VIEW above AS SELECT 'e' AS plain FROM below", "ALTER TYPE e RENAME TO f",
	} {
		if err := schema.apply(statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	if got := schema.Object(catalog.InPublic("above")).View.Query; got != "SELECT 'e' AS plain FROM public.below" {
		t.Errorf("the view became %s", got)
	}
}

func TestALabelIsNotRenamedUnderAnOlderViewThatDoesNotListItsEnum(t *testing.T) {
	schema := &testSchema{catalog.Empty()}
	for _, statement := range []string{
		"CREATE TYPE e AS ENUM ('a', 'b')", "CREATE TABLE t (v e, s text)",
		"CREATE VIEW older AS SELECT s FROM t WHERE EXISTS (SELECT v = 'a')",
		"CREATE VIEW other AS SELECT s FROM t WHERE s = 'b'",
	} {
		if err := schema.apply(statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	schema.Object(catalog.InPublic("older")).View.Enums = nil // as an earlier release stored it
	if err := schema.apply("ALTER TYPE e RENAME VALUE 'b' TO 'c'"); err != nil {
		t.Errorf("a string that is no label prevents a rename: %v", err)
	}
	if err := schema.apply("ALTER TYPE e RENAME VALUE 'a' TO 'd'"); err == nil || pgerr.From(err).Code != pgerr.FeatureNotSupported {
		t.Errorf("got %v, want a refusal", err)
	}
}
