package feed

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var (
	seed   = flag.Uint64("seed", 1, "of the generated blocks")
	blocks = flag.Int("blocks", 90, "how many to generate")
)

// A shape is what a generator must know of a table to write valid statements.
type shape struct {
	name    string
	keyless bool
	hasW    bool // a column that comes and goes
	hasNote bool // the last column that it was made with is not called remark
}

// A generator writes random blocks. Each table has the columns id, u, which is unique, and v, which rewrites change.
type generator struct {
	*rand.Rand
	tables [4]shape // the last refers to the one before it
	ids    int
	names  int
	// rewrites allows those. After one in a block that has written, a split waits until the retention has passed.
	rewrites bool
}

func (g *generator) create(i int) string {
	g.names++
	g.tables[i] = shape{name: fmt.Sprint("t", g.names), keyless: i == 1, hasNote: true}
	key, more := " PRIMARY KEY", ""
	if i == 1 {
		key = ""
	} else if i == 3 {
		more = ", parent int REFERENCES " + g.tables[2].name
	}
	return fmt.Sprintf("CREATE TABLE %s (id int%s, u int UNIQUE, v numeric%s, note text); ALTER TABLE %[1]s REPLICA IDENTITY FULL", g.tables[i].name, key, more)
}

// write returns statements that write a table. Only a swap takes a unique value that another row has had.
func (g *generator) write(i int) string {
	t, id := g.tables[i], func(n int) int { return n*len(g.tables) + i } // no two tables share an id
	some := fmt.Sprintf("id %% 3 = %d", g.IntN(3))
	if g.IntN(2) == 0 {
		some = fmt.Sprint("id > ", id(g.ids-1-g.IntN(4)))
	}
	switch n := g.IntN(11); {
	case n < 4:
		g.ids += 3
		return fmt.Sprintf("INSERT INTO %s (id, u, v) SELECT n, n, 0 FROM generate_series(%d, %d, %d) n", t.name, id(g.ids-2), id(g.ids), len(g.tables))
	case n < 6:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", t.name, some)
	case n == 6 && t.hasW:
		return fmt.Sprintf("UPDATE %s SET w = %s WHERE %s", t.name, []string{"NULL", "id"}[g.IntN(2)], some)
	case n == 7 && !t.keyless:
		return fmt.Sprintf("INSERT INTO %s AS t (id, u, v) VALUES (%d, -%[2]d, 0) ON CONFLICT (id) DO UPDATE SET v = t.v + 1", t.name, id(1+g.IntN(g.ids)))
	case n == 8:
		return fmt.Sprintf(`DO $$ DECLARE a record; b record; BEGIN
			SELECT id, u INTO a FROM %s WHERE u > 0 ORDER BY id LIMIT 1; SELECT id, u INTO b FROM %[1]s WHERE u > 0 AND id > a.id ORDER BY id LIMIT 1;
			IF FOUND THEN UPDATE %[1]s SET u = 0 WHERE id = a.id; UPDATE %[1]s SET u = a.u WHERE id = b.id; UPDATE %[1]s SET u = b.u WHERE id = a.id; END IF; END $$`, t.name)
	}
	return fmt.Sprintf("UPDATE %s SET v = v + %d WHERE %s", t.name, g.IntN(3), some)
}

func (g *generator) alter(i int) string {
	t := &g.tables[i]
	alter := "ALTER TABLE " + t.name
	switch n := g.IntN(9); {
	case n < 2:
		t.hasW = !t.hasW
		return alter + map[bool]string{true: " ADD w int", false: " DROP w"}[t.hasW]
	case n < 4:
		return "TRUNCATE " + t.name + " CASCADE"
	case n < 6 && g.rewrites:
		return alter + " ALTER v TYPE numeric USING v + 100"
	case n == 6:
		t.hasNote = !t.hasNote
		return alter + map[bool]string{true: " RENAME remark TO note", false: " RENAME note TO remark"}[t.hasNote]
	case n == 7 && i != 2:
		drop := "DROP TABLE " + t.name
		return drop + "; " + g.create(i)
	}
	g.names++
	t.name = fmt.Sprint("t", g.names)
	return alter + " RENAME TO " + t.name
}

func (g *generator) block() []string {
	statements, saved := []string{"BEGIN"}, [][4]shape(nil)
	favourite, altersOneIn := g.IntN(len(g.tables)), []int{3, 3, 8, 1000}[g.IntN(4)]
	for range 1 + g.IntN(9) {
		i := favourite
		if g.IntN(4) == 0 {
			i = g.IntN(len(g.tables))
		}
		switch n := g.IntN(12); {
		case n == 0:
			saved, statements = append(saved, g.tables), append(statements, fmt.Sprint("SAVEPOINT s", len(saved)))
		case n < 3 && len(saved) > 0:
			saved = saved[:1+g.IntN(len(saved))]
			g.tables, statements = saved[len(saved)-1], append(statements, fmt.Sprint("ROLLBACK TO s", len(saved)-1))
		case g.IntN(altersOneIn) == 0:
			statements = append(statements, g.alter(i))
		default:
			statements = append(statements, g.write(i))
		}
	}
	return append(statements, "COMMIT")
}

// A subscriber keeps each row's messages, and a copy of the tables.
type subscriber struct {
	*consumer
	relations map[uint32]*pglogrepl.RelationMessage
	histories map[string][]string          // by the row's id
	copies    map[uint32]map[string]string // by table and id: its id, u and v
	isCopy    bool                         // it has all operations, so each change must fit the copy
	lastAt    map[string]pglogrepl.LSN     // by the row's id
	// missed has, by table, the rows that a real subscriber keeps beside the copy. In a table without a key it looks for the
	// whole old row, so a write that follows a rewrite does not find its row.
	missed map[uint32][]string
}

func newSubscriber(c *consumer, isCopy bool) *subscriber {
	s := &subscriber{c, map[uint32]*pglogrepl.RelationMessage{}, map[string][]string{}, map[uint32]map[string]string{}, isCopy, map[string]pglogrepl.LSN{},
		map[uint32][]string{}}
	c.watch = s.take
	return s
}

func (s *subscriber) take(at pglogrepl.LSN, message pglogrepl.Message) {
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		s.relations[m.RelationID] = m
	case *pglogrepl.InsertMessage:
		s.change(at, m.RelationID, "", text(m.Tuple))
	case *pglogrepl.UpdateMessage:
		s.change(at, m.RelationID, text(m.OldTuple), text(m.NewTuple))
	case *pglogrepl.DeleteMessage:
		s.change(at, m.RelationID, text(m.OldTuple), "")
	case *pglogrepl.TruncateMessage:
		for _, id := range m.RelationIDs {
			delete(s.copies, id)
			delete(s.missed, id)
		}
	}
}

func (s *subscriber) change(at pglogrepl.LSN, table uint32, before, after string) {
	id, _, _ := strings.Cut(max(before, after), "|")
	described := s.relations[table].RelationName
	for _, column := range s.relations[table].Columns {
		described += " " + column.Name
	}
	s.histories[id] = append(s.histories[id], fmt.Sprintf("(%s) %s -> %s", described, before, after))
	if !s.isCopy {
		return
	}
	if at <= s.lastAt[id] {
		s.t.Errorf("%s: row %s has a change at %v after one at %v", s.name, id, at, s.lastAt[id])
	}
	s.lastAt[id] = at
	if s.copies[table] == nil {
		s.copies[table] = map[string]string{}
	}
	rows := s.copies[table]
	if before != "" && isKeyless(id) {
		sought := strings.Join(strings.Split(before, "|")[:3], "|")
		if i := slices.Index(s.missed[table], sought); i >= 0 && after == "" {
			s.missed[table] = slices.Delete(s.missed[table], i, i+1)
			return
		}
		if held, has := rows[id]; has && held != sought {
			s.missed[table] = append(s.missed[table], held)
		}
	}
	if _, has := rows[id]; has != (before != "") {
		s.t.Errorf("%s: the last change does not fit the copy: %q", s.name, s.histories[id])
	}
	delete(rows, id)
	if after == "" {
		return
	}
	values := strings.Split(after, "|")
	for _, other := range rows {
		if strings.Split(other, "|")[1] == values[1] {
			s.t.Errorf("%s: the last change takes the unique value of %s: %q", s.name, other, s.histories[id])
		}
	}
	rows[id] = strings.Join(values[:3], "|")
}

// isKeyless reports whether the row with an id is in the generator's table without a key.
func isKeyless(id string) bool { return must(strconv.Atoi(id))%len(generator{}.tables) == 1 }

// TestEachRowHasPostgresMessages runs random blocks of writes, savepoints and DDL here and in PostgreSQL. Without truncations a
// publication gets no refill, so each row must have the same messages in both. With them, a copy must stay equal to the tables.
func TestEachRowHasPostgresMessages(t *testing.T) {
	t.Parallel()
	compareWithPostgres(t, false)
}

// The same holds if each block fills a table, unless its commit is refused.
func TestEachSpilledRowHasPostgresMessages(t *testing.T) {
	t.Parallel()
	compareWithPostgres(t, true)
}

// fill returns a statement that inserts enough rows to spill.
func (g *generator) fill(i int) string {
	const rows = 10
	g.ids += rows
	step := len(g.tables)
	return fmt.Sprintf("INSERT INTO %s (id, u, v) SELECT n, n, 0 FROM generate_series(%d, %d, %d) n", g.tables[i].name, (g.ids-rows+1)*step+i, g.ids*step+i, step)
}

// runFill runs a block that begins with a fill in both systems, or in neither. It reports whether that has committed.
func (g *generator) runFill(t *testing.T, ours, theirs *testcluster.Conn) bool {
	i, before := g.IntN(len(g.tables)), g.tables
	statements := []string{"BEGIN", "TRUNCATE " + g.tables[i].name + " CASCADE"}
	if g.IntN(2) == 0 {
		ours.Do(statements[1])
		theirs.Do(statements[1])
		statements = statements[:1]
	}
	statements = append(statements, g.fill(i))
	if g.IntN(2) == 0 {
		statements = append(statements, g.write(i))
	}
	if g.IntN(2) == 0 {
		statements = append(statements, g.alter(i))
	}
	rest := g.block()
	statements = append(statements, rest[1:len(rest)-1]...)
	if g.IntN(4) == 0 {
		statements = append(statements, g.fill(i))
	}
	t.Log(strings.Join(statements, "; "))
	for _, statement := range statements {
		theirs.Do(statement)
		ours.Do(statement)
	}
	err := ours.Try("COMMIT")
	if testcluster.Code(err) == pgerr.ProgramLimitExceeded {
		g.tables = before
		theirs.Do("ROLLBACK")
		return false
	}
	must(0, err)
	theirs.Do("COMMIT")
	return true
}

func compareWithPostgres(t *testing.T, spills bool) {
	postgres := testcluster.Postgres(t, "-c", "wal_level=logical")
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1h"}}).Node(1)
	ours, theirs := n.Connect(), testcluster.Connect(t, postgres)
	const rowsOnly = "FOR ALL TABLES WITH (publish = 'insert, update, delete')"
	oracle := newSubscriber(subscribe(t, theirs, "oracle", rowsOnly), false)
	prompt, late := newSubscriber(subscribe(t, ours, "prompt", rowsOnly), false), newSubscriber(subscribe(t, ours, "late", rowsOnly), false)
	whole := newSubscriber(subscribe(t, ours, "whole", "FOR ALL TABLES"), true)
	low := newSubscriber(subscribe(t, ours, "low", "FOR ALL TABLES WITH (part = '0/2')"), true)
	high := newSubscriber(subscribe(t, ours, "high", "FOR ALL TABLES WITH (part = '1/2')"), true)
	for _, s := range []*subscriber{prompt, whole, low} {
		s.start(n)
	}

	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0)), ids: 1}
	run := func(statements ...string) {
		t.Log(strings.Join(statements, "; "))
		for _, statement := range statements {
			theirs.Do(statement)
			ours.Do(statement)
		}
	}
	run(g.create(0), g.create(1), g.create(2), g.create(3))
	var split int64
	n.SetFault("table.spill-early", spills)
	for committed, refused := 0, 0; spills && committed < *blocks/4; {
		g.rewrites = true
		if g.runFill(t, ours, theirs) {
			committed++
		} else {
			refused++
		}
		if refused > *blocks {
			t.Fatalf("%d fills were refused, and %d committed", refused, committed)
		}
	}
	for i := 0; i < *blocks && !spills; i++ {
		switch i {
		case *blocks / 6:
			split = ours.Int("SELECT ledgerline.split_shards(4)")
		case *blocks / 3:
			ours.Do("SELECT ledgerline.wait_job($1)", split)
			g.rewrites = true
		}
		run(g.block()...)
	}

	late.start(n)
	high.start(n)
	must(0, oracle.tryConnect(postgres))
	oracle.catchUp(theirs, func([]change) {})
	for _, s := range []*subscriber{prompt, late, whole, low, high} {
		s.catchUp(ours, func([]change) {})
	}
	if len(oracle.histories) < *blocks {
		t.Fatalf("PostgreSQL has sent only %d rows", len(oracle.histories))
	}
	for _, s := range []*subscriber{prompt, late} {
		for id := 1; id < (g.ids+1)*len(g.tables); id++ {
			if got, want := s.histories[fmt.Sprint(id)], oracle.histories[fmt.Sprint(id)]; !slices.Equal(got, want) {
				t.Fatalf("%s has for row %d\n%s\nand PostgreSQL\n%s", s.name, id, strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		}
	}
	for _, table := range g.tables {
		id := uint32(ours.Int("SELECT $1::regclass::oid::int8", table.name))
		want := slices.Sorted(slices.Values(theirs.Rows("SELECT id, u, v::text FROM " + table.name)))
		for _, parts := range [][]*subscriber{{whole}, {low, high}} {
			var got []string
			for _, s := range parts {
				got = slices.AppendSeq(append(got, s.missed[id]...), maps.Values(s.copies[id]))
			}
			slices.Sort(got)
			if !slices.Equal(got, want) {
				t.Errorf("%s's copy of %s is %v, and the table %v", parts[0].name, table.name, got, want)
			}
		}
	}
}
