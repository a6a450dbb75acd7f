package bulk

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestActionsAndExpiryLendNoPrivileges(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	admin := n.Connect()
	admin.Do(`CREATE USER app; CREATE USER former; GRANT CREATE ON SCHEMA public TO app, former;
		CREATE TABLE parent (id int PRIMARY KEY, at timestamptz); CREATE TABLE calls (via text, who text);
		GRANT ALL ON parent, calls TO PUBLIC; INSERT INTO parent VALUES (1, NULL), (2, '2000-01-01');
		CREATE FUNCTION note(via text) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (via, current_user) RETURNING NULL::int';
		CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM note(TG_NAME); RETURN OLD; END'`)
	testcluster.Connect(t, n.DSN+"&user=app").Do(`
		CREATE TABLE reset (id int DEFAULT note('default') REFERENCES parent ON DELETE SET DEFAULT); INSERT INTO reset VALUES (1), (2);
		CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (2);
		CREATE TRIGGER after AFTER DELETE ON child FOR EACH ROW WHEN (note('when') IS NULL) EXECUTE FUNCTION fired()`)
	testcluster.Connect(t, n.DSN+"&user=former").Do(`
		CREATE TABLE left_behind (at timestamptz) WITH (ttl_column = at, ttl = '1 day', ttl_interval = '1 second');
		CREATE TRIGGER former BEFORE DELETE ON left_behind FOR EACH ROW EXECUTE FUNCTION fired()`)
	const calls = "SELECT via, who FROM calls ORDER BY via"

	admin.Do("DELETE FROM parent WHERE id = 1")
	expect(t, admin, calls, "default|app")

	admin.Do("ALTER TABLE parent SET (ttl_column = at, ttl = '1 day')")
	await(t, admin, "SELECT count(*) FROM parent", "0")
	expect(t, admin, calls, "after|app default|app default|app when|app")

	admin.Do("DELETE FROM calls; DROP USER former")
	admin.Do("INSERT INTO left_behind VALUES ('2000-01-01')")
	await(t, admin, "SELECT count(*) > 0 FROM ledgerline.jobs WHERE profile LIKE '1 rows changed%' AND statement LIKE '%left_behind%' OR profile LIKE '%could not be deleted%'", "t")
	expect(t, admin, calls, "")
	admin.Do("ALTER TABLE left_behind OWNER TO app")
	await(t, admin, calls, "former|app")
}
