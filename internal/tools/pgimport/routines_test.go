package pgimport

import (
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func TestASignatureHasTheTypesOfTheInputs(t *testing.T) {
	for head, want := range map[string]string{
		"FUNCTION public.f()": "public.f()",
		`FUNCTION "A b".f(a int, OUT b text, INOUT c varchar DEFAULT '', VARIADIC d "A b".mood[])`: `"A b".f(int, varchar, "A b".mood[])`,
		`FUNCTION public."select"(c "char") RETURNS TABLE (n int)`:                                 `public."select"("char")`,
		"PROCEDURE public.p(IN t timestamp with time zone, OUT n int)":                             "public.p(timestamp with time zone)",
	} {
		parsed, err := pg.Parse("CREATE " + head + " LANGUAGE sql AS ''")
		if err != nil {
			t.Fatal(err)
		}
		if got, err := signatureOf(parsed.Stmts[0].Stmt.GetCreateFunctionStmt()); got != want || err != nil {
			t.Errorf("%s: got %s and %v, want %s", head, got, err, want)
		}
	}
}
