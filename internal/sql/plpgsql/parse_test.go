package plpgsql

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

func parse(body string) (*Program, error) {
	return Parse(&catalog.Routine{Name: "f", Language: catalog.PLpgSQL, Body: body, Params: []catalog.Param{{Name: "n"}, {Name: "row", Type: catalog.RoutineType{Row: 1}}}}, new(expr.Meter))
}

func TestNoNestingOverflowsTheParsersStack(t *testing.T) {
	for _, depth := range []int{maxNesting + 1, 1500, 3000, 20000} {
		for _, pair := range [][2]string{{"BEGIN NULL;", "END;"}, {"LOOP NULL;", "END LOOP;"}, {"IF n THEN NULL; ELSE ", "END IF;"}} {
			if _, err := parse("BEGIN " + strings.Repeat(pair[0], depth) + strings.Repeat(pair[1], depth) + " END"); !pgerr.Is(err, pgerr.StatementTooComplex) {
				t.Errorf("%d times %s: %v", depth, pair[0], err)
			}
		}
	}
}

func TestOnlyALoneExpressionIsReturned(t *testing.T) {
	for body, want := range map[string]string{
		"BEGIN RETURN n+1; END":                                        "n + 1",
		"DECLARE n int; BEGIN RETURN n; END":                           "",
		"BEGIN n := 2; RETURN n; END":                                  "",
		"BEGIN RETURN n FROM t; END":                                   "",
		"BEGIN RETURN n WHERE false; END":                              "",
		"BEGIN RETURN 1 / n; EXCEPTION WHEN others THEN RETURN 0; END": "",
	} {
		if p, err := parse(body); err != nil || p.Returned() != want {
			t.Errorf("%s: %v, or not %q", body, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, body := range []string{
		"#variable_conflict use_column\n<<l>> DECLARE a CONSTANT int NOT NULL := (1); r t%ROWTYPE; b ALIAS FOR $1; c SCROLL CURSOR FOR SELECT; BEGIN r.x[1] := 2; l.r = ROW(1, 2); END l",
		"DECLARE c refcursor; r record; BEGIN OPEN c FOR EXECUTE 'x' USING 1; FETCH LAST FROM c INTO r; MOVE c; CLOSE c; RETURN NEXT; RETURN NEXT n; RETURN QUERY TABLE t; END",
		"BEGIN CASE n WHEN 1, 2 THEN RAISE 'a %', n USING HINT = 'h'; ELSE ASSERT n, 'm'; END CASE; EXCEPTION WHEN SQLSTATE '22012' THEN GET STACKED DIAGNOSTICS row.x = MESSAGE_TEXT; END",
		"DECLARE c CURSOR FOR SELECT; BEGIN FOR i IN REVERSE 1..2 BY 1 LOOP EXIT WHEN i; END LOOP; FOREACH n IN ARRAY x LOOP CALL p(); END LOOP; FOR r IN c LOOP COMMIT; END LOOP; END",
		"BEGIN FOR n, row.a IN EXECUTE 'x' LOOP SELECT 1 INTO STRICT n; PERFORM 1; END LOOP; WHILE n LOOP CONTINUE; END LOOP; EXECUTE 'x' INTO row; DO 'x'; END",
	} {
		if _, err := parse(body); err != nil {
			f.Errorf("%s: %v", body, err)
		}
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		if p, err := parse(body); err == nil {
			p.Returned()
		} else if pgerr.From(err).Code == pgerr.InternalError || strings.HasPrefix(err.Error(), "invalid character") {
			t.Error(err)
		}
	})
}
