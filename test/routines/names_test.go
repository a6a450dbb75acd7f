package routines

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/tools/testcluster"
)

// The outcomes of a statement under WHEN OTHERS, beside the code that the handler has caught.
const (
	succeeded = "ok"
	uncaught  = "missing"
)

const defineOutcome = `CREATE EXTENSION btree_gin; CREATE EXTENSION pg_stat_statements; CREATE EXTENSION pg_trgm;
	CREATE EXTENSION pgcrypto; CREATE EXTENSION unaccent; CREATE EXTENSION "uuid-ossp";
	CREATE TYPE mood AS ENUM ('fine'); CREATE TYPE color AS ENUM ('red'); CREATE TABLE t (id int);
	CREATE FUNCTION outcome(statement text) RETURNS text LANGUAGE plpgsql AS $$BEGIN
		BEGIN EXECUTE statement; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN sqlstate; END;
	EXCEPTION WHEN feature_not_supported THEN RETURN 'missing'; END$$`

// commonTypes are types that both servers have.
var commonTypes = strings.Fields(`bool int2 int4 int8 oid float4 float8 numeric text varchar bpchar name bytea uuid date
	time timestamp timestamptz interval json jsonb inet cidr tsvector tsquery bit varbit mood color int4[] int8[] text[] unknown`)

// standIns has a type for each pseudo-type.
var standIns = map[string]string{
	"any": "int4", "anyelement": "int4", "anynonarray": "int4", "anycompatible": "int4", "anycompatiblenonarray": "int4",
	"anyarray": "int4[]", "anycompatiblearray": "int4[]", "anyenum": "mood", "cstring": "unknown",
	"anyrange": "int4range", "anycompatiblerange": "int4range", "anymultirange": "int4multirange",
}

func nullOf(word string) string {
	name := strings.TrimRight(word, ".?")
	if standIn, isPseudo := standIns[name]; isPseudo {
		name = standIn
	}
	if name == pgnames.Unknown {
		return "NULL"
	}
	element, isArray := strings.CutSuffix(name, "[]")
	return `NULL::"` + element + `"` + map[bool]string{true: "[]"}[isArray]
}

func quotedName(name string) string { return pgx.Identifier(strings.Split(name, ".")).Sanitize() }

// callOf binds a function or an operator, and does not run it.
func callOf(kind pgnames.Kind, name string, types []string) string {
	args := make([]string, len(types))
	for i, t := range types {
		args[i] = nullOf(t)
	}
	if kind == pgnames.Operator {
		return "SELECT " + strings.Join(slices.Insert(args, len(args)-1, name), " ") + " WHERE false"
	}
	return "SELECT " + quotedName(name) + "(" + strings.Join(args, ", ") + ") WHERE false"
}

// misspell changes the beginning of a name's last part, since PostgreSQL reads only the beginning of a unit.
func misspell(name string) string {
	at := strings.LastIndex(name, ".") + 1
	return name[:at] + "zz" + name[at:]
}

// usesOfNames returns statements with each name of the table, and the same with each name misspelt.
func usesOfNames() (right, misspelt []string) {
	add := func(format, name string) {
		right, misspelt = append(right, fmt.Sprintf(format, name)), append(misspelt, fmt.Sprintf(format, misspell(name)))
	}
	for kind, formats := range map[pgnames.Kind][]string{
		pgnames.Function:     {"SELECT '%s'::regproc"},
		pgnames.Type:         {"SELECT '%s'::regtype"},
		pgnames.Relation:     {"SELECT '%s'::regclass"},
		pgnames.SystemColumn: {"SELECT %s FROM t"},
		pgnames.SearchConfig: {"SELECT to_tsvector('%s', 'a')"},
		pgnames.Schema:       {"SELECT '%s'::regnamespace"},
		pgnames.Role:         {"SELECT '%s'::regrole", "SELECT pg_has_role('%s', 'member')"},
		pgnames.Setting:      {"SELECT current_setting('%s')", `SHOW "%s"`},
		pgnames.Unit: {
			"SELECT extract('%s' FROM now())", "SELECT extract('%s' FROM current_date)", "SELECT date_trunc('%s', now())",
			"SELECT date_part('%s', interval '1 day')", "SELECT date_part('%s', localtime)", "SELECT date_part('%s', localtimestamp)",
			"SELECT date_trunc('%s', interval '1 day')",
		},
	} {
		for _, e := range kind.All() {
			for _, format := range formats {
				add(format, e.Name)
			}
		}
	}
	for _, e := range pgnames.Type.All() {
		right, misspelt = append(right, "SELECT NULL::"+quotedName(e.Name)), append(misspelt, "SELECT NULL::"+quotedName(misspell(e.Name)))
	}
	for _, e := range pgnames.Relation.All() {
		add("SELECT FROM %s WHERE false", e.Name)
		for _, column := range e.Words {
			right = append(right, fmt.Sprintf(`SELECT r."%s" FROM (SELECT * FROM %s) r WHERE false`, column, e.Name))
		}
	}
	for _, kind := range []pgnames.Kind{pgnames.Function, pgnames.Operator} {
		for _, e := range kind.All() {
			right = append(right, callOf(kind, e.Name, e.Words))
			types := ordinary(e.Words)
			if kind == pgnames.Function {
				misspelt = append(misspelt, callOf(kind, misspell(e.Name), types))
			} else {
				misspelt = append(misspelt, callOf(kind, "#"+e.Name+"#", types))
			}
		}
	}
	slices.Sort(misspelt)
	return right, slices.Compact(misspelt)
}

// ordinary replaces each type that is not among the commonTypes, since its own error would come first.
func ordinary(words []string) (types []string) {
	for _, word := range words {
		word = strings.TrimRight(word, ".?")
		if !slices.Contains(commonTypes, word) {
			word = pgnames.Unknown
		}
		types = append(types, word)
	}
	return types
}

// mistypedCalls returns each cast between commonTypes, and calls in which one argument has another type.
func mistypedCalls(random *rand.Rand, rounds int) (statements []string) {
	for _, from := range commonTypes {
		for _, to := range commonTypes[:len(commonTypes)-1] {
			statements = append(statements, "SELECT "+nullOf(from)+strings.TrimPrefix(nullOf(to), "NULL"))
		}
	}
	for _, kind := range []pgnames.Kind{pgnames.Function, pgnames.Operator} {
		for _, e := range kind.All() {
			for i := 0; i < rounds && len(e.Words) > 0; i++ {
				types := ordinary(e.Words)
				types[random.IntN(len(types))] = commonTypes[random.IntN(len(commonTypes))]
				statements = append(statements, callOf(kind, e.Name, types))
			}
		}
	}
	slices.Sort(statements)
	return slices.Compact(statements)
}

func outcomes(t *testing.T, conn *pgx.Conn, statements []string) (all []string) {
	t.Helper()
	for batch := range slices.Chunk(statements, 500) {
		rows, _ := conn.Query(t.Context(), "SELECT outcome(s) FROM unnest($1::text[]) s", batch)
		some, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			t.Fatalf("among the statements from %s on: %v", batch[0], err)
		}
		all = append(all, some...)
	}
	return all
}

func TestOthersHidesNoNameOfPostgresAndCatchesEachMistake(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	var conns [2]*pgx.Conn
	for i, dsn := range []string{node.DSN, testcluster.Postgres(t, "-c", "shared_preload_libraries=pg_stat_statements")} {
		var err error
		if conns[i], err = pgx.Connect(t.Context(), dsn); err != nil {
			t.Fatal(err)
		}
		defer conns[i].Close(t.Context())
		if _, err := conns[i].Exec(t.Context(), defineOutcome); err != nil {
			t.Fatal(err)
		}
	}
	right, misspelt := usesOfNames()
	for _, c := range []struct {
		name       string
		statements []string
		isWrong    func(ours, theirs string) bool
	}{
		{"right", right, func(string, string) bool { return false }},
		{"misspelt", misspelt, func(ours, theirs string) bool { return ours != theirs }},
		{"mistyped", mistypedCalls(rand.New(rand.NewPCG(1, 2)), 3), func(ours, theirs string) bool {
			return ours == uncaught && (theirs == "42883" || theirs == "42846")
		}},
	} {
		ours, theirs := outcomes(t, conns[0], c.statements), outcomes(t, conns[1], c.statements)
		counts := map[string]int{}
		for i, statement := range c.statements {
			counts[ours[i]]++
			isHidden := theirs[i] == succeeded && ours[i] != succeeded && ours[i] != uncaught
			if isHidden || c.isWrong(ours[i], theirs[i]) {
				t.Errorf("%s: %s gives %s, and in PostgreSQL %s", c.name, statement, ours[i], theirs[i])
			}
		}
		t.Logf("%d statements are %s, and give %v", len(c.statements), c.name, counts)
		if c.name != "misspelt" && (counts[succeeded] == 0 || counts[uncaught] == 0) {
			t.Errorf("the statements that are %s do not have both outcomes", c.name)
		}
	}
}
