-- Every kind of stored call, and then overloads that fit them better. Whatever those redirect says "new".
CREATE TYPE size AS ENUM ('s');
CREATE FUNCTION f(n numeric) RETURNS text IMMUTABLE RETURN 'old';
CREATE FUNCTION g(c char, b bit, s size[]) RETURNS text RETURN concat(c, b, s);
CREATE FUNCTION body(n int, v varchar) RETURNS text SECURITY DEFINER RETURN f(n) || (SELECT x FROM f(n => $1) x) || lower(v) || g('ab', '10', '{s}');
CREATE FUNCTION inlined(n int) RETURNS text IMMUTABLE RETURN f(n);
CREATE FUNCTION parameter(s text DEFAULT f(1) || lower('A'::varchar)) RETURNS text RETURN s;
CREATE TABLE t (n int CHECK (f(n) = 'old'), v varchar CHECK (lower(v) <> 'new'), d text DEFAULT f(1) || lower('A'::varchar), fired bool);
CREATE UNIQUE INDEX ON t (nullif(f(n), 'old'));
CREATE UNIQUE INDEX ON t (nullif(lower(v), 'a'));
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fired := true; RETURN NEW; END';
CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW WHEN (f(NEW.n) || lower(NEW.v) = 'olda') EXECUTE FUNCTION fire();
CREATE VIEW v AS SELECT f(n) || lower(v) AS x FROM t GROUP BY f(n), v;
CREATE MATERIALIZED VIEW m AS SELECT f(1) || lower('A'::varchar) AS x;

CREATE FUNCTION f(n int) RETURNS text IMMUTABLE RETURN 'new';
CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN 'new';

CREATE PROCEDURE check_callers() LANGUAGE plpgsql AS $$ DECLARE got text; BEGIN
  INSERT INTO t VALUES (1, 'A'), (2, 'A');
  REFRESH MATERIALIZED VIEW m;
  SELECT DISTINCT concat_ws('|', d, fired, body(1, 'A'), inlined(1), parameter(), (TABLE v), (TABLE m), f(1)) INTO got FROM t;
  ASSERT got = 'olda|t|oldoldaab10{s}|old|olda|olda|olda|new', got;
END $$;
