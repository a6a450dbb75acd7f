package plan_test

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Format version 2 stored the cast of a varchar to text, which the binder now drops.
func TestAnOlderIndexWithACastIsChosen(t *testing.T) {
	schema := schemaOf(t, "CREATE TABLE t (id int PRIMARY KEY, v varchar)", "CREATE INDEX by_lower ON t (lower(v::text))")
	unused := func() error {
		p, err := frontEnd(schema, "SELECT * FROM t WHERE lower(v::text) = 'a'", nil)
		if err != nil {
			t.Fatal(err)
		}
		if path := summary(p); !strings.Contains(path, "by_lower") {
			return errors.New(path)
		}
		return nil
	}
	if err := unused(); err != nil {
		t.Fatalf("a new index is not chosen either: %v", err)
	}
	_, index := schema.Index(catalog.InPublic("by_lower"))
	lower := index.Keys[0].Expr
	lower.Args = []*expr.Expr{{Op: expr.Cast, Explicit: true, Type: datum.Text.Type(), Args: lower.Args}}
	if err := unused(); err != nil {
		t.Error(err)
	}
}
