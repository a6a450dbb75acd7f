package pgimport

import (
	"slices"
	"testing"
)

func TestTheQueriesOfARoutineAreFound(t *testing.T) {
	got := queriesOf(`CREATE FUNCTION public.f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF NEW.id > 0 THEN MERGE INTO t USING u ON true WHEN MATCHED THEN DELETE; END IF; PERFORM 1; RETURN NEW; END$$`)
	for _, want := range []string{"SELECT NEW.id > 0", "MERGE INTO t USING u ON true WHEN MATCHED THEN DELETE", "SELECT 1"} {
		if !slices.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}

func TestNoFormOfRoutineEndsTheCheck(t *testing.T) {
	const body = " LANGUAGE plpgsql AS 'BEGIN PERFORM 1; END'"
	for routine, want := range map[string]int{
		"CREATE FUNCTION public.f(text) RETURNS text LANGUAGE sql RETURN $1":                     0,
		"CREATE FUNCTION public.f() RETURNS int LANGUAGE sql AS 'SELECT 1'":                      0,
		"CREATE PROCEDURE public.p(int, INOUT n public.mood[])" + body:                           1,
		"CREATE FUNCTION public.f(VARIADIC int[]) RETURNS TABLE(a int, b public.t)" + body:       1,
		"CREATE FUNCTION public.f(OUT int) RETURNS int" + body + "; REVOKE ALL ON f FROM PUBLIC": 1,
	} {
		if got := queriesOf(routine); len(got) != want {
			t.Errorf("%s has the queries %q", routine, got)
		}
	}
}
