package ddl

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

func TestALabelIsNotRenamedUnderAnOlderViewThatDoesNotListItsEnum(t *testing.T) {
	schema := catalog.Empty()
	apply := func(statement string) error {
		tree, err := syntax.Parse(statement)
		if err != nil {
			return err
		}
		c := &Context{Edit: schema.Edit(), Env: new(expr.Env), System: new(plan.System)}
		if _, err = c.Apply(tree); err == nil {
			schema = c.Schema()
		}
		return err
	}
	for _, statement := range []string{
		"CREATE TYPE e AS ENUM ('a', 'b')", "CREATE TABLE t (v e, s text)",
		"CREATE VIEW older AS SELECT s FROM t WHERE EXISTS (SELECT v = 'a')",
		"CREATE VIEW other AS SELECT s FROM t WHERE s = 'b'",
	} {
		if err := apply(statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	schema.Object("older").View.Enums = nil // as an earlier release stored it
	if err := apply("ALTER TYPE e RENAME VALUE 'b' TO 'c'"); err != nil {
		t.Errorf("a string that is no label prevents a rename: %v", err)
	}
	if err := apply("ALTER TYPE e RENAME VALUE 'a' TO 'd'"); err == nil || pgerr.From(err).Code != pgerr.FeatureNotSupported {
		t.Errorf("got %v, want a refusal", err)
	}
}
