BEGIN;

-- This fails if the database has objects of its own, which would be listed.
DROP SCHEMA public;
CREATE SCHEMA public;

-- The extensions that Ledgerline has built in. No database here can have another, and so none has another's names.
CREATE EXTENSION btree_gin;
CREATE EXTENSION pg_stat_statements;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION unaccent;
CREATE EXTENSION "uuid-ossp";

CREATE FUNCTION pg_temp.extension_of(object oid) RETURNS text RETURN coalesce(
	(SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE objid = object AND deptype = 'e'
		AND extname <> 'plpgsql'), '-'); -- every database has plpgsql

CREATE FUNCTION pg_temp.spelled(namespace oid, name name) RETURNS text RETURN
	CASE WHEN namespace = 'information_schema'::regnamespace THEN 'information_schema.' ELSE '' END || name;

CREATE FUNCTION pg_temp.type_name(type oid) RETURNS text RETURN (
	SELECT coalesce(e.typname || '[]', t.typname) FROM pg_type t LEFT JOIN pg_type e ON e.typarray = t.oid WHERE t.oid = type);

-- No catalog lists some names, so the server is asked about each candidate.
CREATE FUNCTION pg_temp.knows(query text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
	EXECUTE query;
	RETURN true;
EXCEPTION WHEN undefined_object OR invalid_parameter_value OR feature_not_supported THEN
	RETURN false;
END $$;

WITH lasting AS (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema', 'public')),
entry (kind, name, object, words) AS (
	SELECT 'function', pg_temp.spelled(pronamespace, proname), oid, (
		SELECT string_agg(CASE
			WHEN provariadic <> 0 AND n = pronargs THEN pg_temp.type_name(provariadic) || '...'
			ELSE pg_temp.type_name(type)
		END || CASE WHEN n > pronargs - pronargdefaults THEN '?' ELSE '' END, ' ' ORDER BY n)
		FROM unnest(proargtypes) WITH ORDINALITY AS argument (type, n))
	FROM pg_proc -- no statement can call a function that takes or gives the type internal
	WHERE pronamespace IN (TABLE lasting) AND 'internal'::regtype <> ALL (proargtypes::oid[] || prorettype)
UNION ALL
	SELECT 'operator', oprname, oid, concat_ws(' ', pg_temp.type_name(oprleft), pg_temp.type_name(oprright)) FROM pg_operator
UNION ALL
	SELECT 'type', pg_temp.spelled(typnamespace, typname), oid, NULL FROM pg_type WHERE typnamespace IN (TABLE lasting)
UNION ALL
	SELECT 'cast', pg_temp.type_name(castsource), oid, concat_ws(' ', pg_temp.type_name(casttarget), castcontext, castmethod) FROM pg_cast
UNION ALL
	SELECT 'relation', pg_temp.spelled(relnamespace, relname), oid,
		(SELECT string_agg(attname, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND relkind <> 'i')
	FROM pg_class c WHERE relnamespace IN (TABLE lasting)
UNION ALL
	SELECT 'system-column', attname, NULL, NULL FROM pg_attribute WHERE attnum < 0
UNION ALL
	SELECT 'operator-class', opcname, c.oid, amname FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod
UNION ALL
	SELECT 'text-search-configuration', cfgname, oid, NULL FROM pg_ts_config
UNION ALL
	SELECT 'schema', nspname, NULL, NULL FROM pg_namespace WHERE nspname ~ '^(pg_[a-z]+|information_schema)$'
UNION ALL
	SELECT 'role', rolname, NULL, NULL FROM pg_roles WHERE rolname ^@ 'pg_'
UNION ALL
	SELECT 'setting', lower(name), NULL, NULL FROM pg_settings
UNION ALL
	SELECT 'setting', name, NULL, NULL
	FROM string_to_table('default_with_oids is_superuser role seed session_authorization sort_mem ssl_renegotiation_limit vacuum_mem', ' ') name
	WHERE pg_temp.knows(format('SHOW %I', name))
UNION ALL
	SELECT 'unit', name, NULL, NULL
	FROM regexp_split_to_table('c cent centuries century d day days dec decade decades decs dow doy epoch h hour hours hr hrs
		isodow isoyear j jd julian m microsecon microsecond microseconds mil millennia millennium millisecon millisecond
		milliseconds mils min mins minute minutes mm mon mons month months ms msec msecond mseconds msecs qtr quarter s sec
		second seconds secs timezone timezone_h timezone_hour timezone_m timezone_minute us usec usecond useconds usecs
		w week weeks y year years yr yrs', '\s+') name
	WHERE pg_temp.knows(format('SELECT date_part(%L, now())', name))
)
SELECT DISTINCT concat_ws(' ', kind, name, pg_temp.extension_of(object), words) COLLATE "C" FROM entry ORDER BY 1;

ROLLBACK;
