package client

import (
	"fmt"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file says which experiments there are. experiment.go runs them.

const (
	// experimentRows are in each table before the writers start, with ids from 1.
	experimentRows    = 2000
	experimentColumns = "(id bigint PRIMARY KEY, u bigint, divisor int CHECK (divisor >= 0), s text)"

	// manyWriters is far more than the factor by which check lets a mean wait grow,
	// so that writers who queue for one value exceed it.
	manyWriters = 60
	// fewWriters keep reaching all shards while other writes are tried, so that the
	// control meets any stall that those meet.
	fewWriters = 6
	// insertGap is the least time from one insert of a writer to its next.
	insertGap = 50 * time.Millisecond

	// These make 26 MB, and a node of 1GB takes about 30 MB of rows in one transaction.
	// With two more copies in an index they pass the 64 MB that any node takes.
	largeRows, largeRowBytes = 13_000, 2000
	// tooLong is over the 4,096 bytes that an index key may have.
	tooLong = "repeat('k', 5000)"
)

// A design describes an experiment.
type design struct {
	name   string
	unique bool
	key    string // of the index

	writers     []writerDesign // each runs on both tables, from before the build until after it
	stageLength time.Duration  // the least time for which the build is kept running, and then paused
	once        []writeDesign  // each is sent to both tables while the build is paused
	// atPublishing is sent to both tables whenever a build is about to publish its index.
	atPublishing []writeDesign

	allowed []string // see history.Experiment
	timed   bool     // the time that the build takes to finish is compared with a third table's
	large   bool     // it is left out of a light run
}

// A writeDesign is one transaction, as statements to send in turn. In them $t
// stands for the table, and $id for the first of idsPerWrite ids that no row has.
type writeDesign struct {
	kind       string
	statements []string
	copies     int // see history.TimedWrite
}

const idsPerWrite = 1000

func (w writeDesign) render(table string, id int64) (statements []string) {
	replacer := strings.NewReplacer("$t", table, "$id", fmt.Sprint(id))
	for _, statement := range w.statements {
		statements = append(statements, replacer.Replace(statement))
	}
	return statements
}

func write(kind string, statements ...string) writeDesign {
	return writeDesign{kind: kind, statements: statements}
}

// A writerDesign is a number of writers, each of which keeps sending a round of writes that
// share their $id.
type writerDesign struct {
	count int
	gap   time.Duration // the least time from the start of one round to the next
	round []writeDesign
}

// inserters add rows that have each of the three values of s, one of which is wide.
func inserters(count int) writerDesign {
	return writerDesign{count, insertGap, []writeDesign{write(history.PlainInsert,
		"INSERT INTO $t VALUES ($id, $id, 1, '0'), ($id + 1, $id + 1, 1, '1'), ($id + 2, $id + 2, 1, repeat('2', 1000))")}}
}

// briefDuplicate repeats the u of one of the first rows, and at once takes it back. A scan
// will seldom see the duplicate, so a build that only scans again after each duplicate goes on
// for minutes.
var briefDuplicate = []writeDesign{
	write("an insert of a duplicate", fmt.Sprintf("INSERT INTO $t VALUES ($id, 1 + $id / %d %% %d, 1, '0')", idsPerWrite, experimentRows)),
	write("a delete of the duplicate", "DELETE FROM $t WHERE id = $id"),
}

// neverCommitted are writes that leave no row with these values of u, divisor and s.
func neverCommitted(what, values string) []writeDesign {
	insert := "INSERT INTO $t VALUES ($id, " + values + ")"
	return []writeDesign{
		write(what+" under a primary key that is taken", "INSERT INTO $t VALUES (1, "+values+")"),
		write(what+" beside a primary key that is taken", insert+", (2, NULL, 1, '0')"),
		write(what+" beside a row that fails a CHECK", insert+", ($id + 1, NULL, -1, '0')"),
		write(what+" that ON CONFLICT skips", "INSERT INTO $t VALUES (1, "+values+") ON CONFLICT (id) DO NOTHING"),
		write(what+" that is rolled back", "BEGIN", insert, "ROLLBACK"),
		write(what+" that is rolled back to a savepoint", "BEGIN", "SAVEPOINT s", insert, "ROLLBACK TO s", "INSERT INTO $t VALUES ($id, NULL, 1, '0')", "COMMIT"),
		write(what+" that its transaction replaces", "BEGIN", insert, "UPDATE $t SET u = NULL, divisor = 1, s = '0' WHERE id = $id", "COMMIT"),
	}
}

var (
	manyInserters, fewInserters = []writerDesign{inserters(manyWriters)}, []writerDesign{inserters(fewWriters)}
	onlyDone                    = []string{history.Done}
	doneOrDuplicate             = []string{history.Done, "23505"}
)

var designs = []design{
	{name: "plain-few-values", key: "(s)", writers: manyInserters, stageLength: time.Second, allowed: onlyDone},
	{name: "unique-few-values", unique: true, key: "(s)", writers: manyInserters, stageLength: time.Second, allowed: []string{"23505"}},
	{
		name: "steady-duplicates", unique: true, key: "(u)", timed: true, allowed: doneOrDuplicate,
		writers: []writerDesign{inserters(fewWriters), {1, insertGap, briefDuplicate}},
	},
	// In the previous design, a scan may see a duplicate by luck and end the build. Here none can.
	{name: "duplicates-at-publishing", unique: true, key: "(u)", writers: fewInserters, atPublishing: briefDuplicate, timed: true, allowed: doneOrDuplicate},
	{name: "uncommitted-duplicate", unique: true, key: "(u)", writers: fewInserters, once: neverCommitted("a duplicate", "7, 1, '0'"), allowed: onlyDone},
	{name: "uncommitted-long-key", key: "(s)", writers: fewInserters, once: neverCommitted("a long key", "NULL, 1, "+tooLong), allowed: onlyDone},
	{name: "uncommitted-zero-divisor", key: "((100 / divisor))", writers: fewInserters, once: neverCommitted("a zero divisor", "NULL, 0, '0'"), allowed: onlyDone},
	{
		name: "committed-long-key", key: "(s)", writers: fewInserters, allowed: []string{"54000"},
		once: []writeDesign{write("an insert of a long key", "INSERT INTO $t VALUES ($id, NULL, 1, "+tooLong+")")},
	},
	{
		name: "large-write", key: "(upper(s)) INCLUDE (s)", writers: fewInserters, large: true, allowed: onlyDone,
		once: []writeDesign{{kind: "an insert of 26 MB", copies: 2, statements: []string{
			fmt.Sprintf("INSERT INTO $t SELECT -n, NULL, 1, n::text || repeat('x', %d) FROM generate_series(1, %d) AS n", largeRowBytes, largeRows),
		}}},
	},
}
