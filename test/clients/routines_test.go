//go:build clients

package clients

import (
	"os"
	"testing"
)

func TestADumpOfRoutinesAndTriggersMovesBothWays(t *testing.T) {
	t.Parallel()
	definitions, err := os.ReadFile("../routines/testdata/definitions.sql")
	if err != nil {
		t.Fatal(err)
	}
	_, ours := startLedgerline(t, 1)
	first, last := startPostgres(t), startPostgres(t)
	first.psql(string(definitions))
	ours.psql(first.dump())
	last.psql(ours.dump())
	const contents = `BEGIN; CALL put(2); SELECT * FROM called, called_again ORDER BY 1, 4; ROLLBACK;
		SELECT * FROM paired(), hashed; SELECT flags FROM sized;
		SELECT oid::regprocedure::text, pg_get_function_result(oid), prosrc, provolatile, proisstrict, prosecdef, proparallel, procost, prorows, lower(proconfig::text),
			proacl IS NULL, obj_description(oid, 'pg_proc') FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND prolang <> 13 ORDER BY proname;
		SELECT tgname, tgtype, tgattr, tgargs, tgenabled, obj_description(oid, 'pg_trigger') FROM pg_trigger ORDER BY 1;`
	wantSame(t, "the first copy", ours.psql(contents), first.psql(contents))
	wantSame(t, "the last copy", last.psql(contents), first.psql(contents))
}
