CREATE USER app PASSWORD 'secret' CREATEDB REPLICATION; CREATE ROLE staff; CREATE ROLE boss SUPERUSER; GRANT staff TO app;

CREATE DATABASE other OWNER app;

CREATE EXTENSION pg_trgm; CREATE SCHEMA shop AUTHORIZATION app; GRANT USAGE ON SCHEMA shop TO staff, PUBLIC; COMMENT ON SCHEMA shop IS 'schema';
CREATE TYPE mood AS ENUM ('low', 'high'); CREATE TYPE pair AS (a int, b text);
CREATE SEQUENCE tickets AS int START 5 INCREMENT 2 MINVALUE 3 MAXVALUE 99 CACHE 4 CYCLE; COMMENT ON SEQUENCE tickets IS 'sequence';
GRANT USAGE ON SEQUENCE tickets TO staff;

CREATE FUNCTION twice(n int DEFAULT 1) RETURNS int IMMUTABLE STRICT LEAKPROOF PARALLEL SAFE COST 7 RETURN 2 * n;
CREATE FUNCTION moods() RETURNS SETOF mood LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public ROWS 3 AS 'SELECT ''low''::mood';
REVOKE EXECUTE ON FUNCTION moods FROM PUBLIC; GRANT EXECUTE ON FUNCTION moods TO staff; ALTER FUNCTION moods OWNER TO app;
CREATE PROCEDURE nothing(p pair, ps pair[], n int DEFAULT twice()) LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';

CREATE TABLE shop.buyers (id int GENERATED ALWAYS AS IDENTITY (MINVALUE 1 MAXVALUE 900) PRIMARY KEY WITH (route_by = 'range(id, 10)'), name text COLLATE "C" NOT NULL,
	CONSTRAINT named UNIQUE NULLS NOT DISTINCT (name) DEFERRABLE INITIALLY DEFERRED);
CREATE UNLOGGED TABLE keyless (words tsvector, body text, price numeric(4, 1) DEFAULT 1.25, EXCLUDE (price WITH =));
CREATE TABLE covered (id int, note text, PRIMARY KEY (id) INCLUDE (note));
CREATE TABLE orders (id serial PRIMARY KEY, buyer int, ticket int DEFAULT nextval('tickets'), m mood DEFAULT 'low', made date, n int DEFAULT twice(),
	total int GENERATED ALWAYS AS (n + 1) STORED, CONSTRAINT positive CHECK (n > 0),
	CONSTRAINT bought FOREIGN KEY (buyer) REFERENCES shop.buyers MATCH FULL ON DELETE SET NULL (buyer) ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)
	WITH (ttl_column = made, ttl = '9 days', ttl_interval = '2 hours', ttl_paused);
ALTER SEQUENCE tickets OWNED BY orders.ticket; ALTER TABLE orders REPLICA IDENTITY FULL; ALTER TABLE keyless OWNER TO app;

ALTER TABLE orders ADD CONSTRAINT small CHECK (n < 9) NOT VALID;

ALTER TABLE orders ADD CONSTRAINT late FOREIGN KEY (n) REFERENCES orders NOT VALID;

CREATE INDEX by_mood ON orders (m DESC, (n + 1)) INCLUDE (made) WHERE n > 1;

CREATE INDEX by_name ON shop.buyers (name text_pattern_ops);

CREATE INDEX beside ON orders (made) WITH (route_by = 'id');

CREATE INDEX by_body ON keyless USING gin (body gin_trgm_ops);

ALTER INDEX beside SET (visible = false);

CREATE FUNCTION four() RETURNS int RETURN twice(2);
CREATE TRIGGER noting BEFORE INSERT OR UPDATE OF n ON orders FOR EACH ROW WHEN (NEW.n > 1) EXECUTE FUNCTION noted('argument');
ALTER TABLE orders DISABLE TRIGGER noting;
CREATE TRIGGER wording BEFORE INSERT ON keyless FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', body);
CREATE VIEW recent WITH (security_barrier) AS SELECT id, twice(abs(n)) FROM orders JOIN shop.buyers USING (id) WHERE m = 'low'::mood;
CREATE MATERIALIZED VIEW kept AS SELECT id FROM orders WITH NO DATA;
COMMENT ON TABLE orders IS 'table'; COMMENT ON COLUMN orders.n IS 'column'; COMMENT ON INDEX by_mood IS 'index'; COMMENT ON TRIGGER noting ON orders IS 'trigger';
COMMENT ON CONSTRAINT positive ON orders IS 'check'; COMMENT ON CONSTRAINT bought ON orders IS 'key'; COMMENT ON CONSTRAINT named ON shop.buyers IS 'unique';
GRANT SELECT, UPDATE ON orders TO staff; GRANT SELECT ON recent TO PUBLIC; GRANT SELECT ON orders TO app; ALTER VIEW recent OWNER TO app;

ALTER ROLE app IN DATABASE other SET lock_timeout = '3s';

ALTER DEFAULT PRIVILEGES FOR ROLE app IN SCHEMA shop GRANT SELECT ON TABLES TO staff;

ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT USAGE ON SEQUENCES TO staff;
