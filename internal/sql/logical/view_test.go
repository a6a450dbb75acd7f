package logical

import (
	"testing"

	"ledgerline/internal/schema/catalog"
)

// Without the casts the binder would refuse the view, and every ALTER TABLE of a table under it.
func TestAnOlderViewKeepsThePositionsOfItsSubstring(t *testing.T) {
	for stored, want := range map[string]string{
		`SELECT "substring"(s, '1', '4')`:                   `SELECT "substring"(s, '1'::int4, '4'::int4)`,
		`SELECT SUBSTRING(s FROM '1' FOR NULL)`:             `SELECT SUBSTRING(s FROM '1'::int4 FOR NULL::int4)`,
		`SELECT "substring"("substring"(s, '1', '4'), '2')`: `SELECT "substring"("substring"(s, '1'::int4, '4'::int4), '2')`,
		`SELECT "substring"(s, n, '4')`:                     `SELECT "substring"(s, n, '4')`,
		`SELECT replace(s, '1', '4')`:                       `SELECT replace(s, '1', '4')`,
	} {
		got, err := new(Builder).ViewQuery(catalog.Empty(), &catalog.Table{View: &catalog.View{Query: stored}})
		if got != want {
			t.Errorf("%s became %s (%v)", stored, got, err)
		}
	}
}
