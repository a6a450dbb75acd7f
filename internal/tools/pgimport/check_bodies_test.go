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
