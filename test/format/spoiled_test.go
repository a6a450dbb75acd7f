package format

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestIndexesThatFormatFiveHasSpoiledAreNotTrustedAndAreRebuilt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive, Shards: 2})
	conn := c.Node(1).Connect()
	for _, statement := range []string{
		"CREATE TABLE orders (id int PRIMARY KEY, amount numeric(10, 2) UNIQUE); INSERT INTO orders VALUES (1, 2.5), (2, 4)",
		"ALTER TABLE orders ALTER amount TYPE numeric",
		"CREATE TABLE accounts (code char(3) PRIMARY KEY, owner int); CREATE INDEX by_owner ON accounts (owner); INSERT INTO accounts VALUES ('a', 7)",
		"ALTER TABLE accounts ALTER code TYPE bpchar",
		"CREATE TABLE objects (id int PRIMARY KEY, a int); CREATE INDEX by_oid ON objects ((a::oid)); INSERT INTO objects VALUES (1, -5), (2, 7)",
		"ALTER TABLE objects ALTER a TYPE bigint",
		"DELETE FROM objects WHERE id = 1",
		"CREATE TABLE events (id int PRIMARY KEY, at text); CREATE INDEX by_time ON events (at); INSERT INTO events VALUES (1, 'now'), (2, '2020-01-01')",
		"ALTER TABLE events ALTER at TYPE timestamptz USING at::timestamptz",
		"DELETE FROM events WHERE id = 1",
		"CREATE TABLE unaltered (amount numeric UNIQUE)",
	} {
		conn.Do(statement)
	}
	const unalteredID = "SELECT 'unaltered_amount_key'::regclass::oid"
	unaltered := conn.Text(unalteredID)
	expectAnswers := func() {
		conn := c.Node(1).Connect()
		conn.Do("SET enable_seqscan = off")
		for query, want := range map[string]string{
			"SELECT sum(amount) FROM orders WHERE amount > 0":                    "6.50",
			"SELECT id FROM orders WHERE amount > 0 AND coalesce(amount, 0) = 0": "",
			"SELECT octet_length(code) FROM accounts WHERE owner = 7":            "3",
			"SELECT id FROM objects WHERE a::oid > 0":                            "2",
			"SELECT id FROM events WHERE at > '2000-01-01'":                      "2",
		} {
			testcluster.Eventually(t, "service", func() error { // a node has just restarted
				rows, err := conn.TryRows(query)
				if testcluster.Code(err) == pgerr.CannotConnectNow {
					return err
				}
				if got := strings.Join(rows, " "); err != nil || got != want {
					t.Errorf("%s: got %q and %v, want %q", query, got, err, want)
				}
				return nil
			})
		}
	}
	rebuild := upgradeAndHold(c, "change.rebuilding")
	expectAnswers()
	conn = c.Node(1).Connect()
	expectLookup(t, conn, "orders_amount_key", "SELECT amount FROM orders WHERE amount = 4", "4.00")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO orders VALUES (3, 4)")
	rebuild()
	await(t, conn, "SELECT count(*) FROM ledgerline.jobs WHERE statement LIKE 'REINDEX%' AND status = 'done'", "4")
	expect(t, conn, invalidIndexes, "")
	expectSound(t, conn, "orders_amount_key", "by_owner", "by_oid", "by_time")
	expectAnswers()

	conn.Do("ALTER TABLE unaltered ADD at timestamptz CHECK (at <= now())")
	expect(t, conn, invalidIndexes, "")
	expect(t, conn, unalteredID, unaltered)
}

func TestTheUpgradeFindsASpoiledIndexThatTheCatalogDoesNotBetray(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive, Shards: 2})
	conn := c.Node(1).Connect()
	for _, statement := range []string{
		`CREATE TABLE events (id int PRIMARY KEY, at text, n text, u int UNIQUE); CREATE INDEX "by 'Time'" ON events (at)`,
		"INSERT INTO events VALUES (1, 'now', '1', 1), (2, '2020-01-01', '2', 2)",
		"ALTER TABLE events ALTER at TYPE timestamptz USING at::timestamptz",
		"ALTER TABLE events ALTER n TYPE int USING n::int",
		"DELETE FROM events WHERE id = 1",
	} {
		conn.Do(statement)
	}
	const strays, soundID = `SELECT extra FROM ledgerline.check_index('by ''Time''')`, "SELECT 'events_u_key'::regclass::oid"
	expect(t, conn, strays, "1")
	sound := conn.Text(soundID)

	upgradeAndHold(c, "change.rebuilding")()
	conn = c.Node(1).Connect()
	await(t, conn, "SELECT count(*) FROM ledgerline.jobs WHERE statement ~ '^REINDEX|events_u_key matches' AND status = 'done'", "2")
	expect(t, conn, strays, "0")
	expect(t, conn, soundID, sound)
	expectLookup(t, conn, `"by 'Time'"`, "SELECT id FROM events WHERE at = '2020-01-01'", "2")
}
