package backup

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

var momentSeed = flag.Uint64("moment-seed", 1, "the seed of TestEachMomentOfARandomHistoryIsRestored")

// randomSteps are statements in which {a|b} is one of its choices. The cluster may refuse any of them.
var randomSteps = []string{
	"SELECT setval('app.{plain|ring|t_id_seq}', {1|20|90}, {true|false})",
	"ALTER SEQUENCE app.{plain|ring|t_id_seq} {INCREMENT -1|INCREMENT 3|CYCLE|NO CYCLE|MAXVALUE 95|MAXVALUE 300 CYCLE}",
	"{CREATE|CREATE|DROP} ROLE {ann|bob}",
	"ALTER ROLE {ann|bob} {LOGIN PASSWORD 'one'|PASSWORD 'two'|NOLOGIN|CREATEDB|SET TimeZone = 'CET'}",
	"{GRANT staff TO|REVOKE staff FROM} {ann|bob}",
	"GRANT {SELECT ON app.t|ALL ON app.t, app.u|USAGE ON SCHEMA app|EXECUTE ON FUNCTION app.f} TO {ann|staff|PUBLIC}",
	"REVOKE {SELECT ON app.t|ALL ON app.t, app.u|USAGE ON SCHEMA app|EXECUTE ON FUNCTION app.f} FROM {ann|staff|PUBLIC}",
	"{GRANT USAGE|GRANT ALL} ON {SEQUENCE app.ring|SEQUENCE app.t_id_seq|ALL SEQUENCES IN SCHEMA app} TO {ann|PUBLIC}",
	"{REVOKE ALL ON ALL SEQUENCES IN SCHEMA app FROM ann|ALTER DEFAULT PRIVILEGES IN SCHEMA app GRANT USAGE ON SEQUENCES TO staff}",
	"ALTER TABLE app.t {OWNER TO staff|OWNER TO ledgerline|ALTER n SET DEFAULT 5|ALTER n DROP DEFAULT}",
	"CREATE {UNIQUE INDEX by_k ON app.u (k)|INDEX by_n ON app.t (n)}",
	"{DROP INDEX app.by_k; INSERT INTO app.u VALUES (1, 1), (1, 1)|DROP INDEX app.by_n|TRUNCATE app.u}",
	"ALTER TABLE app.u {ADD CONSTRAINT fk FOREIGN KEY (parent) REFERENCES app.parent|DROP CONSTRAINT fk}",
	"{CREATE OR REPLACE VIEW app.v AS SELECT n FROM app.t|CREATE OR REPLACE VIEW app.v AS SELECT -n AS n FROM app.t|DROP VIEW app.v}",
	"{CREATE TRIGGER g BEFORE UPDATE ON app.t FOR EACH ROW EXECUTE FUNCTION app.f()|DROP TRIGGER g ON app.t}",
	"{CREATE TABLE app.later (id serial)|CREATE SEQUENCE app.newer|CREATE TYPE app.mood AS ENUM ('ok')|COMMENT ON TABLE app.t IS 'x'}",
}

// randomDraws follow each step, and take the ring round several times.
const randomDraws = "INSERT INTO app.t (n) SELECT nextval('app.{plain|ring|ring|t_id_seq}') FROM generate_series(1, {1|7|30|60})"

var choiceList = regexp.MustCompile(`\{[^}]*\}`)

// A position is that of a sequence, with what decides where it goes next.
type position struct{ last, called, increment, length, cycles int64 }

// A state is what a cluster has at a moment.
type state struct {
	listed    []string // the definitions but for the counters, and the rows
	positions map[string]position
}

func stateOf(conn *testcluster.Conn) state {
	s := state{positions: map[string]position{}, listed: slices.Sorted(slices.Values(slices.Concat(
		conn.Rows("SELECT statement FROM ledgerline.definitions WHERE statement NOT LIKE 'SELECT setval%'"),
		conn.Rows("SELECT id, n FROM app.t UNION ALL SELECT k, parent FROM app.u"))))}
	for _, name := range []string{"plain", "ring", "t_id_seq"} {
		var p position
		must(fmt.Sscanf(conn.Rows(fmt.Sprintf(`SELECT last_value, is_called::int, seqincrement, seqmax - seqmin, seqcycle::int
			FROM app.%s, pg_sequence WHERE seqrelid = 'app.%[1]s'::regclass`, name))[0],
			"%d|%d|%d|%d|%d", &p.last, &p.called, &p.increment, &p.length, &p.cycles))
		s.positions[name] = p
	}
	return s
}

// repeats reports whether a restored sequence gives a value again that the original would not have given so soon.
func (p position) repeats(original position) bool {
	ahead := (p.last-original.last)/p.increment + p.called - original.called
	return ahead < 0 || p.cycles == 1 && ahead > 1+p.length/64 // a node may have reserved that many
}

func TestEachMomentOfARandomHistoryIsRestored(t *testing.T) {
	t.Parallel()
	const steps, stepsInARun = 24, 12
	random := rand.New(rand.NewPCG(*momentSeed, 0))
	_, conn, chain := startChain(t, `CREATE SCHEMA app; CREATE SEQUENCE app.plain MAXVALUE 1000; CREATE SEQUENCE app.ring MAXVALUE 100 CYCLE;
		CREATE TABLE app.t (id serial, n bigint); CREATE TABLE app.parent (id int PRIMARY KEY); INSERT INTO app.parent VALUES (1);
		CREATE UNLOGGED TABLE app.u (k int, parent int); CREATE FUNCTION app.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE ROLE staff; CREATE ROLE ann; GRANT ALL ON app.t TO ann, staff; GRANT staff TO ann`)
	var done, moments []string
	var states []state
	try := func(template string) (statement string, succeeded bool) {
		statement = choiceList.ReplaceAllStringFunc(template, func(list string) string {
			all := strings.Split(strings.Trim(list, "{}"), "|")
			return all[random.IntN(len(all))]
		})
		return statement, conn.Try(statement) == nil
	}
	for order := random.Perm(len(randomSteps)); len(done) < steps; order = append(order[1:], order[0]) {
		statement, succeeded := try(randomSteps[order[0]])
		if !succeeded {
			continue
		}
		draws, _ := try(randomDraws) // the sequence may be used up
		done, states = append(done, statement+"; "+draws), append(states, stateOf(conn))
		moments = append(moments, conn.Text("SELECT ledgerline.snapshot()"))
		if len(done)%stepsInARun == 0 {
			must(backup.Backup(t.Context(), chain))
		}
	}
	for i, want := range states {
		conn.Do("DROP SCHEMA app CASCADE")
		conn.Do("DROP ROLE IF EXISTS ann, bob, staff")
		chain.At = moments[i]
		if _, err := backup.Restore(t.Context(), chain); err != nil {
			t.Fatalf("after step %d of %q: %v", i, done, err)
		}
		got := stateOf(conn)
		if !slices.Equal(got.listed, want.listed) {
			t.Fatalf("after step %d of %q a restore lacks %q, and adds %q", i, done, without(want.listed, got.listed), without(got.listed, want.listed))
		}
		for name, p := range got.positions {
			if p.repeats(want.positions[name]) {
				t.Fatalf("after step %d of %q the sequence %s was at %+v, and is restored at %+v", i, done, name, want.positions[name], p)
			}
		}
	}
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(line string) bool { return slices.Contains(some, line) })
}
