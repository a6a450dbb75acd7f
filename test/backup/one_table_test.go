package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

const shopTables = `
	CREATE TYPE mood AS ENUM ('low', 'high'); CREATE SEQUENCE shared; CREATE SEQUENCE "it's"; CREATE SEQUENCE orders_id_seq;
	CREATE FUNCTION orders(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN n + 1;
	CREATE TABLE buyers (id serial PRIMARY KEY); INSERT INTO buyers DEFAULT VALUES;
	CREATE TABLE orders (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, own bigint DEFAULT nextval('"it''s"') UNIQUE,
		lent bigint DEFAULT nextval('shared'), buyer int DEFAULT 1 REFERENCES buyers, m mood DEFAULT 'low', note text DEFAULT 'public.orders',
		twice int GENERATED ALWAYS AS (2 * buyer) STORED, day date DEFAULT '2020-01-01' CHECK (day < now()), CHECK (orders(id) > 0));
	ALTER SEQUENCE "it's" OWNED BY orders.own; CREATE INDEX by_note ON orders (lower(note)); ALTER INDEX by_note SET (visible = false);
	CREATE TABLE lines (id int REFERENCES orders); CREATE VIEW recent AS SELECT id FROM orders; GRANT SELECT ON orders, buyers TO PUBLIC;
	INSERT INTO orders (buyer) SELECT 1 FROM generate_series(1, 300)`

func TestOneTableIsRestoredIntoALiveCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1h"}})
	conn, incremental := c.Node(1).Connect(), options(c, t.TempDir())
	incremental.Incremental = true
	conn.Do(shopTables)
	must(backup.Backup(t.Context(), incremental))
	conn.Do("UPDATE orders SET note = 'changed' WHERE id < 10; DELETE FROM orders WHERE id > 290; INSERT INTO orders DEFAULT VALUES; INSERT INTO buyers DEFAULT VALUES")
	moment, rows := fmt.Sprint(conn.Int("SELECT ledgerline.snapshot()")), conn.Rows("SELECT to_json(o)::text FROM orders o ORDER BY id")
	conn.Do("DELETE FROM orders; INSERT INTO orders (buyer) SELECT 2 FROM generate_series(1, 500)")
	must(backup.Backup(t.Context(), incremental))
	conn.Do("SELECT setval(pg_get_serial_sequence('orders', 'id'), 9000), setval('shared', 9000), setval('orders_id_seq', 1)")

	var said strings.Builder
	restore := func(table, as string) (backup.Summary, error) {
		o := options(c, incremental.Dir)
		o.At, o.Table, o.As, o.Progress = moment, table, as, &said
		return backup.Restore(t.Context(), o)
	}
	live := func() []string {
		return slices.Concat(conn.Rows("SELECT statement FROM ledgerline.definitions"), conn.Rows("SELECT to_json(o)::text FROM orders o ORDER BY id"), conn.Rows("TABLE buyers ORDER BY id"))
	}
	before := live()
	refused(t, "exists already")(restore("orders", ""))
	refused(t, "has no table")(restore("recent", "other"))
	refused(t, "is no name")(restore("orders; DROP TABLE buyers", ""))
	refused(t, "no schema")(restore("orders", "absent.orders"))
	refused(t, "out of its database")(restore("orders", "other.public.orders"))
	refused(t, "--as needs --table")(restore("", "other"))
	conn.Do("CREATE PUBLICATION everything FOR ALL TABLES")
	refused(t, "is of all tables")(restore("orders", "other"))
	conn.Do("DROP PUBLICATION everything")

	// A copy has indexes and sequences of its own, and leaves all else as it was.
	if summary := must(restore("ORDERS", `"Orders then"`)); summary.Tables != 1 || summary.Rows != 300 {
		t.Errorf("got %+v", summary)
	}
	if got := conn.Rows(`SELECT to_json(o)::text FROM "Orders then" o ORDER BY id`); !slices.Equal(got, rows) {
		t.Errorf("got %q, want %q", got, rows)
	}
	expect(t, conn, `SELECT string_agg(name || visible, ' ' ORDER BY name) FROM ledgerline.indexes WHERE table_name = 'Orders then'`,
		"Orders then_by_notefalse Orders then_own_keytrue Orders then_pkeytrue")
	expect(t, conn, `SELECT string_agg(contype::text, '' ORDER BY contype::text) FROM pg_constraint WHERE conrelid = '"Orders then"'::regclass`, "ccpu")
	expect(t, conn, `INSERT INTO "Orders then" (lent) VALUES (0) RETURNING id BETWEEN 302 AND 8999, n > 301, own > 301, note`, "t|t|t|public.orders")
	conn.Do(`DROP TABLE "Orders then"`)
	if after := live(); !slices.Equal(after, before) {
		t.Errorf("got %q, want %q", after, before)
	}

	// A dropped table comes back, once its type has.
	conn.Do("DROP TABLE orders CASCADE; DROP TYPE mood; CREATE INDEX by_note ON buyers (id)")
	refused(t, `type "mood" does not exist`)(restore("orders", ""))
	expect(t, conn, "SELECT count(*) FROM pg_tables", "2")
	conn.Do("CREATE TYPE mood AS ENUM ('low', 'high')")
	said.Reset()
	must(restore("public.orders", ""))
	if got := conn.Rows("SELECT to_json(o)::text FROM orders o ORDER BY id"); !slices.Equal(got, rows) {
		t.Errorf("got %q, want %q", got, rows)
	}
	_, owed, _ := strings.Cut(said.String(), "have not been run:\n")
	conn.Do(owed)
	expect(t, conn, `SELECT count(*), has_table_privilege('public', 'orders', 'SELECT'), (SELECT count(*) FROM pg_constraint WHERE contype = 'f') FROM recent`, "291|t|2")
	expect(t, conn, "INSERT INTO orders DEFAULT VALUES RETURNING id > 301, lent", "t|9001")
	expect(t, conn, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'ledgerline_restore%'", "0")
}

func TestATableAppearsOnlyWhenItIsWhole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1h"}})
	main, o := c.Node(1).Connect(), options(c, t.TempDir())
	o.Incremental = true
	main.Do("CREATE DATABASE other")
	conn := c.Node(1).ConnectAs("ledgerline", "other")
	conn.Do(`CREATE SCHEMA "A.b"; CREATE TYPE mood AS ENUM ('low'); CREATE TABLE "A.b".log (id serial, m mood); CREATE INDEX ON "A.b".log (id);
		INSERT INTO "A.b".log (m) VALUES ('low')`)
	must(backup.Backup(t.Context(), o))
	conn.Do(`TRUNCATE "A.b".log`)
	conn.Do(`INSERT INTO "A.b".log VALUES (5, 'low'), (5, 'low'), (6, NULL)`)
	snapshot := must(backup.Backup(t.Context(), o)).Snapshot
	conn.Do(`INSERT INTO "A.b".log VALUES (7, NULL)`)
	o.Table, o.As = `other."A.b".log`, "public.log"

	// Rows that no longer fit their type keep the table in the restore's schema.
	conn.Do("ALTER TYPE mood RENAME VALUE 'low' TO 'down'")
	_, err := backup.Restore(t.Context(), o)
	_, discard, _ := strings.Cut(fmt.Sprint(err), "or run: ")
	expect(t, conn, "SELECT to_regclass('public.log') IS NULL", "t")
	main.Do(discard)
	conn.Do("ALTER TYPE mood RENAME VALUE 'down' TO 'low'")

	// An interrupted run goes on, but only to the same moment.
	marker := discard[strings.LastIndex(discard, "ledgerline_restore_") : len(discard)-len(" CASCADE")]
	conn.Do(fmt.Sprintf("CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.log (id serial, m mood)", marker))
	main.Do(fmt.Sprintf("CREATE TABLE %[1]s (part int, batch int, PRIMARY KEY (part, batch)); CREATE VIEW obstacle AS TABLE %[1]s", marker))
	refused(t, "other objects depend on it")(backup.Restore(t.Context(), o))
	expect(t, conn, "SELECT to_regclass('public.log') IS NULL", "t")
	main.Do("DROP VIEW obstacle")
	o.At = fmt.Sprint(snapshot - 1)
	refused(t, "is unfinished")(backup.Restore(t.Context(), o))
	o.At = ""
	must(backup.Restore(t.Context(), o))
	expect(t, conn, `SELECT count(*), sum(id), count(m), (SELECT count(*) FROM "A.b".log), (SELECT count(*) FROM pg_indexes WHERE tablename = 'log') FROM public.log`, "3|16|2|4|2")
	expect(t, main, "SELECT count(*) FROM pg_tables", "0")

	// Beside its original, the hidden index of a table without a key needs another name too.
	o.As = "log_then"
	must(backup.Restore(t.Context(), o))
	expect(t, conn, `SELECT count(*) FROM "A.b".log_then`, "3")
}
