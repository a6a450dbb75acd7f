package change

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var (
	pairsSeed  = flag.Uint64("pairs-seed", 1, "the seed of TestEveryIndexEqualsItsTableAfterAChangeOfType")
	pairsCount = flag.Int("pairs", 6, "how many pairs of types it tries, besides those that only drop or change a modifier")
)

// A family has types that differ only in their modifiers, and values that they all take.
type family struct{ types, values []string }

var (
	integers  = []string{"0", "1", "-5", "70"}
	fractions = []string{"1.50", "1.5", "-0", "70.25"}
	words     = []string{"1", "1 ", "01", "10"}
	moments   = []string{"2024-05-01 12:00:00.25", "1999-12-31 23:59:59.75", "2024-03-31 02:30"}
	documents = []string{"1.0", "1", "1.00", "70"}
	networks  = []string{"10.0.0.0/8", "::1", "192.168.0.1"}
	bits      = []string{"0101", "0000", "1111"}
)

var families = []family{
	{[]string{"int2"}, integers}, {[]string{"int4"}, integers}, {[]string{"int8"}, integers}, {[]string{"oid"}, words},
	{[]string{"float4"}, fractions}, {[]string{"float8"}, fractions}, {[]string{"numeric", "numeric(6,2)", "numeric(8,2)"}, fractions}, {[]string{"numeric(8)"}, fractions},
	{[]string{"text"}, words}, {[]string{"varchar", "varchar(60)"}, words}, {[]string{"bpchar", "char(60)"}, words}, {[]string{"name"}, words}, {[]string{"bytea"}, words},
	{[]string{"date"}, moments}, {[]string{"time", "time(0)"}, moments}, {[]string{"timestamp", "timestamp(0)"}, moments}, {[]string{"timestamptz", "timestamptz(0)"}, moments},
	{[]string{"interval"}, []string{"1 day", "24 hours", "1.5 seconds"}}, {[]string{"bool"}, []string{"t", "f"}}, {[]string{"mood"}, []string{"1", "10"}},
	{[]string{"uuid"}, []string{"00000000-0000-4000-8000-000000000001"}}, {[]string{"jsonb"}, documents}, {[]string{"inet"}, networks}, {[]string{"cidr"}, networks},
	{[]string{"bit(4)"}, bits}, {[]string{"varbit", "varbit(8)"}, bits},
	{[]string{"int4[]"}, arraysOf(integers)}, {[]string{"int8[]"}, arraysOf(integers)}, {[]string{"numeric[]", "numeric(6,2)[]"}, arraysOf(fractions)},
	{[]string{"text[]"}, arraysOf(words)}, {[]string{"varchar(60)[]"}, arraysOf(words)}, {[]string{"bpchar[]", "char(60)[]"}, arraysOf(words)},
	{[]string{"timestamp[]"}, arraysOf(moments)}, {[]string{"timestamptz[]"}, arraysOf(moments)},
}

func arraysOf(values []string) (arrays []string) {
	for _, value := range values {
		arrays = append(arrays, fmt.Sprintf("{%q,%q}", value, values[0]))
	}
	return arrays
}

// A retyping is one change of the column v.
type retyping struct {
	from, to string
	values   []string
}

// pairIndexes has each kind of index, and a condition that makes a query use it.
var pairIndexes = []struct{ name, definition, condition string }{
	{"plain", "(v DESC)", "v IS NOT NULL ORDER BY v DESC"},
	{"second", "(a, v)", "a >= 0"},
	{"covering", "(b) INCLUDE (v)", "b >= 0"},
	{"partial", "(c) WHERE v IS NOT NULL", "c >= 0 AND v IS NOT NULL"},
	{"computed", "(d, coalesce(v, v))", "d >= 0"},
	{"other", "(e)", "e >= 0"},
}

// Every pair takes a second or two: go test ./test/change -run EveryIndexEquals -timeout 1h -pairs 10000
func TestEveryIndexEqualsItsTableAfterAChangeOfType(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TYPE mood AS ENUM ('1', '1 ', '01', '10')")
	random := rand.New(rand.NewPCG(*pairsSeed, 0))
	var near, far []retyping
	for i, source := range families {
		for j, target := range families {
			for _, from := range source.types {
				for _, to := range target.types {
					if r := (retyping{from, to, source.values}); i == j && from != to && strings.Contains(from, "(") {
						near = append(near, r)
					} else if from != to {
						far = append(far, r)
					}
				}
			}
		}
	}
	far = slices.DeleteFunc(far, func(r retyping) bool {
		return f.admin.Try(fmt.Sprintf("SELECT v::%s::%s FROM unnest($1::text[]) v", r.from, r.to), r.values) != nil
	})
	if len(far) < 400 {
		t.Fatalf("only %d pairs have a cast", len(far))
	}
	random.Shuffle(len(far), func(i, j int) { far[i], far[j] = far[j], far[i] })
	for _, r := range append(near, far[:min(len(far), *pairsCount)]...) {
		key := []string{"PRIMARY KEY (id)", "PRIMARY KEY (v, id)", "PRIMARY KEY (id), UNIQUE (v, id)"}[random.IntN(3)]
		seed := random.Uint64()
		if r.from == "char(60)[]" && strings.HasSuffix(r.to, "(60)") { // a cast cuts the padded array, but ALTER refuses it
			continue
		}
		t.Run(fmt.Sprintf("%s to %s with %s", r.from, r.to, key), func(t *testing.T) {
			f := *f
			f.T, f.admin = t, testcluster.Connect(t, f.owner.DSN)
			r.load(&f, key)
			r.alterBesideAWriter(&f, rand.New(rand.NewPCG(seed, 0)))
			f.wantIndexesEqualTable()
		})
	}
}

const pairRows = 12

func (r retyping) load(f *fixture, key string) {
	script := fmt.Sprintf("DROP TABLE IF EXISTS t; CREATE TABLE t (id int, v %s, a int DEFAULT 1, b int DEFAULT 1, c int DEFAULT 1, d int DEFAULT 1, e int DEFAULT 1, %s);", r.from, key)
	for _, ix := range pairIndexes {
		script += fmt.Sprintf("CREATE INDEX %s ON t %s;", ix.name, ix.definition)
	}
	if !strings.HasPrefix(key, "PRIMARY KEY (v") {
		script += "CREATE INDEX beside_rows ON t (v) WITH (route_by = 'id');"
	}
	if strings.HasSuffix(r.from, "[]") && strings.HasSuffix(r.to, "[]") {
		script += "CREATE INDEX inverted ON t USING gin (v);"
	}
	for id := range pairRows {
		script += fmt.Sprintf("INSERT INTO t VALUES (%d, '%s');", id, r.values[id%len(r.values)])
	}
	f.admin.Do(script)
}

// alterBesideAWriter has a writer that only copies values from row to row, so that its statements suit both types.
func (r retyping) alterBesideAWriter(f *fixture, random *rand.Rand) {
	statement := "ALTER TABLE t ALTER v TYPE " + r.to
	writer, altered, rows := testcluster.Connect(f.T, f.owner.DSN), f.admin.Go(statement), int64(pairRows)
	write := func(format string, args ...any) int64 {
		tag, err := writer.Exec(f.Context(), fmt.Sprintf(format, args...))
		if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
			f.Errorf("%s: %v", fmt.Sprintf(format, args...), err)
		}
		return tag.RowsAffected()
	}
	for id, running := pairRows, true; running; id++ {
		select {
		case err := <-altered:
			if testcluster.Code(err) == pgerr.DatatypeMismatch && !strings.Contains(statement, "USING") {
				statement += " USING v::" + r.to
				altered = f.admin.Go(statement)
			} else {
				f.must(err)
				running = false
			}
		default:
		}
		rows += write("INSERT INTO t SELECT %d, v FROM t WHERE id = %d", id, random.IntN(len(r.values)))
		write("UPDATE t SET v = (SELECT v FROM t WHERE id = %d), a = a + 1 WHERE id = %d", random.IntN(len(r.values)), id-random.IntN(4))
		rows -= write("DELETE FROM t WHERE id = %d", id-pairRows/2)
	}
	f.want("rows", f.admin.Int("SELECT count(*) FROM t"), rows)
}

func (f *fixture) wantIndexesEqualTable() {
	f.wantSound(f.admin.Rows("SELECT indexname FROM pg_indexes WHERE tablename = 't' AND indexname <> 't_pkey'")...)
	read := func(query string) string { return strings.Join(slices.Sorted(slices.Values(f.admin.Rows(query))), ";") }
	f.admin.Do("SET enable_indexscan = off")
	want := read("SELECT id, v FROM t")
	f.admin.Do("RESET enable_indexscan; SET enable_seqscan = off")
	for _, ix := range pairIndexes {
		query := "SELECT id, v FROM t WHERE " + ix.condition
		f.want(query, read(query), want)
		if plan := read("EXPLAIN " + query); !strings.Contains(plan, "Index") {
			f.Errorf("%s reads no index: %s", query, plan)
		}
	}
}
