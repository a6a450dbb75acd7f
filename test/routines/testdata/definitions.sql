-- Every part of the definition of a routine or a trigger, for the tests of backups and dumps.
CREATE TYPE size AS ENUM ('s', 'l'); CREATE FUNCTION half(n int) RETURNS int LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 5 AS 'SELECT n / 2';
CREATE FUNCTION "Pick"(s size DEFAULT 'l', rest int[] DEFAULT '{}') RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp
	SET timezone = 'UTC' AS $$ BEGIN RETURN s || '$function$'; END $$;
CREATE TABLE sized (id int PRIMARY KEY CHECK (half(id) < 9), s text DEFAULT "Pick"('s'), n int); CREATE INDEX ON sized (half(n));
CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto; ALTER TABLE sized ADD token uuid DEFAULT uuid_generate_v5(uuid_ns_dns(), 'a'), ADD flags bit(3) DEFAULT B'101' CHECK (flags & B'100' = B'100');
CREATE FUNCTION rows_of(OUT id int, OUT s text) RETURNS SETOF record LANGUAGE sql STABLE ROWS 3 AS 'SELECT id, s FROM sized';
CREATE FUNCTION whole() RETURNS SETOF sized LANGUAGE sql AS 'TABLE sized'; CREATE VIEW called AS SELECT * FROM whole() NATURAL JOIN rows_of();
CREATE FUNCTION again(c called) RETURNS TABLE (n int) LANGUAGE sql AS 'SELECT c.n'; CREATE VIEW called_again AS SELECT again(called) FROM called;
CREATE PROCEDURE put(INOUT k int) LANGUAGE sql AS 'INSERT INTO sized (id) VALUES (k) RETURNING n';
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := coalesce(NEW.n, 0) + TG_ARGV[0]::int; RETURN NEW; END';
CREATE TRIGGER "Bump" BEFORE INSERT OR UPDATE OF s ON sized FOR EACH ROW WHEN (half(NEW.id) < 5 AND NEW.s <> 'l'::size::text) EXECUTE FUNCTION bump(1, 'it''s');
CREATE TRIGGER idle BEFORE INSERT ON sized FOR EACH ROW EXECUTE FUNCTION bump(100); ALTER TABLE sized DISABLE TRIGGER idle; CALL put(1);
CREATE TRIGGER same BEFORE UPDATE ON sized FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
COMMENT ON TRIGGER idle ON sized IS 'off'; COMMENT ON FUNCTION half IS 'rounds down'; REVOKE ALL ON FUNCTION whole FROM PUBLIC;
CREATE VIEW hashed AS SELECT digest(s, 'md5') FROM sized;
CREATE TYPE pair AS (s size, n numeric(4, 1)); COMMENT ON TYPE pair IS 'two'; CREATE FUNCTION paired() RETURNS pair LANGUAGE sql AS $$ SELECT 'l'::size, 1.5 $$;
