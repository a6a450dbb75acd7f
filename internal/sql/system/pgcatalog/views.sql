-- The views of pg_catalog and information_schema, with the columns that PostgreSQL 15 documents. They name
-- only what is in pg_catalog, which already hides what the user may not see. A semicolon ends a line only between two views.

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
    rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin;

CREATE VIEW pg_shadow AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
    rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, NULL::text[] AS useconfig
FROM pg_authid WHERE rolcanlogin;

CREATE VIEW pg_stat_user_tables AS SELECT * FROM pg_stat_all_tables;

CREATE VIEW pg_stat_user_indexes AS SELECT * FROM pg_stat_all_indexes;

CREATE VIEW pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_matviews AS
SELECT information_schema._pg_schema_name(relnamespace) AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
    relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(oid) AS definition
FROM pg_class WHERE relkind = 'm';

CREATE VIEW pg_sequences AS
SELECT information_schema._pg_schema_name(relnamespace) AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner, seqtypid::regtype AS data_type,
    seqstart AS start_value, seqmin AS min_value, seqmax AS max_value, seqincrement AS increment_by, seqcycle AS cycle,
    seqcache AS cache_size, pg_sequence_last_value(seqrelid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid;

CREATE VIEW information_schema.information_schema_catalog_name AS SELECT current_database() AS catalog_name;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner,
    NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema, NULL::name AS default_character_set_name,
    NULL::varchar AS sql_path
FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
    CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'r' THEN 'BASE TABLE' ELSE 'VIEW' END::varchar AS table_type,
    NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation,
    NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema, NULL::name AS user_defined_type_name,
    CASE WHEN relkind = 'r' AND nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into,
    'NO'::varchar AS is_typed, NULL::varchar AS commit_action
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v');

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition::varchar AS view_definition,
    'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable, 'NO'::varchar AS is_insertable_into,
    'NO'::varchar AS is_trigger_updatable, 'NO'::varchar AS is_trigger_deletable, 'NO'::varchar AS is_trigger_insertable_into
FROM pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name, attname AS column_name,
    attnum::int AS ordinal_position, CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END::varchar AS column_default,
    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
    CASE WHEN typcategory = 'A' THEN 'ARRAY' WHEN typtype = 'e' THEN 'USER-DEFINED' ELSE format_type(atttypid, NULL) END::varchar AS data_type,
    information_schema._pg_char_max_length(atttypid, atttypmod) AS character_maximum_length,
    information_schema._pg_char_octet_length(atttypid, atttypmod) AS character_octet_length,
    information_schema._pg_numeric_precision(atttypid, atttypmod) AS numeric_precision,
    information_schema._pg_numeric_precision_radix(atttypid, atttypmod) AS numeric_precision_radix,
    information_schema._pg_numeric_scale(atttypid, atttypmod) AS numeric_scale,
    information_schema._pg_datetime_precision(atttypid, atttypmod) AS datetime_precision,
    NULL::varchar AS interval_type, NULL::int AS interval_precision,
    NULL::name AS character_set_catalog, NULL::name AS character_set_schema, NULL::name AS character_set_name,
    CASE WHEN collname IS NOT NULL THEN current_database() END AS collation_catalog,
    CASE WHEN collname IS NOT NULL THEN 'pg_catalog'::name END AS collation_schema, collname AS collation_name,
    NULL::name AS domain_catalog, NULL::name AS domain_schema, NULL::name AS domain_name,
    current_database() AS udt_catalog, tn.nspname AS udt_schema, typname AS udt_name,
    NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int AS maximum_cardinality,
    attnum::name AS dtd_identifier, 'NO'::varchar AS is_self_referencing,
    CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END::varchar AS is_identity,
    CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar AS identity_generation,
    seqstart::varchar AS identity_start, seqincrement::varchar AS identity_increment,
    seqmax::varchar AS identity_maximum, seqmin::varchar AS identity_minimum,
    CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS identity_cycle,
    CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
    CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END::varchar AS generation_expression,
    CASE WHEN relkind = 'r' AND n.nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END::varchar AS is_updatable
FROM pg_class c
JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_attribute ON attrelid = c.oid
JOIN pg_type t ON t.oid = atttypid
JOIN pg_namespace tn ON tn.oid = typnamespace
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
LEFT JOIN pg_collation co ON co.oid = attcollation AND collname <> 'default'
LEFT JOIN (pg_depend JOIN pg_sequence ON seqrelid = objid AND deptype = 'i') ON refobjid = attrelid AND refobjsubid = attnum
WHERE relkind IN ('r', 'v') AND NOT attisdropped;

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, information_schema._pg_schema_name(relnamespace) AS sequence_schema, relname AS sequence_name,
    format_type(seqtypid, NULL)::varchar AS data_type, information_schema._pg_numeric_precision(seqtypid, -1) AS numeric_precision,
    2 AS numeric_precision_radix, 0 AS numeric_scale, seqstart::varchar AS start_value, seqmin::varchar AS minimum_value,
    seqmax::varchar AS maximum_value, seqincrement::varchar AS increment, CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE objid = seqrelid AND deptype = 'i') AND has_sequence_privilege(seqrelid, 'SELECT, UPDATE, USAGE');

-- The standard counts NOT NULL as a check constraint, whose name is made of the numbers of its schema, table and column.
CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, information_schema._pg_schema_name(relnamespace) AS constraint_schema, conname AS constraint_name,
    current_database() AS table_catalog, information_schema._pg_schema_name(relnamespace) AS table_schema, relname AS table_name,
    CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END::varchar AS constraint_type,
    CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END::varchar AS is_deferrable,
    CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar AS initially_deferred, 'YES'::varchar AS enforced,
    CASE contype WHEN 'u' THEN CASE WHEN conindid IN (SELECT indexrelid FROM pg_index WHERE indnullsnotdistinct) THEN 'NO' ELSE 'YES' END END::varchar AS nulls_distinct
FROM (
    SELECT conrelid, conname, contype, condeferrable, condeferred, conindid FROM pg_constraint WHERE contype <> 'x'
    UNION ALL
    SELECT attrelid, concat(relnamespace, '_', attrelid, '_', attnum, '_not_null')::name, 'c', false, false, 0::oid
    FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE attnotnull
) constraints JOIN pg_class c ON c.oid = conrelid AND relkind = 'r';

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, information_schema._pg_schema_name(connamespace) AS constraint_schema, conname AS constraint_name,
    substr(pg_get_constraintdef(oid), length('CHECK ') + 1)::varchar AS check_clause
FROM pg_constraint WHERE contype = 'c'
UNION
SELECT current_database(), information_schema._pg_schema_name(relnamespace), concat(relnamespace, '_', attrelid, '_', attnum, '_not_null')::name, (attname || ' IS NOT NULL')::varchar
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attnotnull AND relkind = 'r';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, information_schema._pg_schema_name(relnamespace) AS constraint_schema, conname AS constraint_name,
    current_database() AS table_catalog, information_schema._pg_schema_name(relnamespace) AS table_schema, relname AS table_name, attname AS column_name,
    array_position(conkey, attnum) AS ordinal_position,
    array_position(indkey, confkey[array_position(conkey, attnum)]) + 1 AS position_in_unique_constraint
FROM pg_constraint
JOIN pg_class c ON c.oid = conrelid
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
LEFT JOIN pg_index ON indexrelid = conindid AND contype = 'f'
WHERE contype NOT IN ('c', 'x');

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, information_schema._pg_schema_name(relnamespace) AS table_schema, relname AS table_name, attname AS column_name,
    current_database() AS constraint_catalog, information_schema._pg_schema_name(connamespace) AS constraint_schema, conname AS constraint_name
FROM pg_constraint
JOIN pg_class c ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (coalesce(confkey, conkey));

CREATE VIEW information_schema.constraint_table_usage AS
SELECT current_database() AS table_catalog, information_schema._pg_schema_name(relnamespace) AS table_schema, relname AS table_name,
    current_database() AS constraint_catalog, information_schema._pg_schema_name(connamespace) AS constraint_schema, conname AS constraint_name
FROM pg_constraint JOIN pg_class c ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END WHERE contype NOT IN ('c', 'x');

CREATE VIEW information_schema.referential_constraints AS
SELECT current_database() AS constraint_catalog, information_schema._pg_schema_name(f.connamespace) AS constraint_schema, f.conname AS constraint_name,
    CASE WHEN u.oid IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
    information_schema._pg_schema_name(u.connamespace) AS unique_constraint_schema, u.conname AS unique_constraint_name,
    CASE f.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS match_option,
    (ARRAY['NO ACTION', 'RESTRICT', 'CASCADE', 'SET NULL', 'SET DEFAULT'])[strpos('arcnd', f.confupdtype)]::varchar AS update_rule,
    (ARRAY['NO ACTION', 'RESTRICT', 'CASCADE', 'SET NULL', 'SET DEFAULT'])[strpos('arcnd', f.confdeltype)]::varchar AS delete_rule
FROM pg_constraint f LEFT JOIN pg_constraint u ON u.conindid = f.conindid AND u.contype IN ('p', 'u') WHERE f.contype = 'f';

CREATE VIEW information_schema.column_udt_usage AS
SELECT udt_catalog, udt_schema, udt_name, table_catalog, table_schema, table_name, column_name FROM information_schema.columns;

CREATE VIEW information_schema.element_types AS
SELECT table_catalog AS object_catalog, table_schema AS object_schema, table_name AS object_name, 'TABLE'::varchar AS object_type,
    dtd_identifier AS collection_type_identifier,
    CASE e.typtype WHEN 'e' THEN 'USER-DEFINED' ELSE format_type(e.oid, NULL) END::varchar AS data_type,
    character_maximum_length, character_octet_length, character_set_catalog, character_set_schema, character_set_name,
    collation_catalog, collation_schema, collation_name, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision,
    interval_type, interval_precision, NULL::varchar AS domain_default, udt_catalog, udt_schema, e.typname AS udt_name,
    scope_catalog, scope_schema, scope_name, maximum_cardinality, ('a' || dtd_identifier)::name AS dtd_identifier
FROM information_schema.columns JOIN pg_type a ON a.typname = udt_name AND information_schema._pg_schema_name(a.typnamespace) = udt_schema
    AND data_type = 'ARRAY' JOIN pg_type e ON e.oid = a.typelem;

CREATE VIEW information_schema.view_table_usage AS
SELECT DISTINCT current_database() AS view_catalog, information_schema._pg_schema_name(v.relnamespace) AS view_schema, v.relname AS view_name,
    current_database() AS table_catalog, information_schema._pg_schema_name(t.relnamespace) AS table_schema, t.relname AS table_name
FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class JOIN pg_depend ON objid = r.oid JOIN pg_class t ON t.oid = refobjid
WHERE t.oid <> v.oid AND t.relkind IN ('r', 'v');

CREATE VIEW information_schema.enabled_roles AS SELECT rolname AS role_name FROM pg_roles;

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(grantor) AS grantor, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END AS grantee,
    current_database() AS table_catalog, information_schema._pg_schema_name(relnamespace) AS table_schema, relname AS table_name, privilege_type::varchar AS privilege_type,
    CASE grantee WHEN relowner THEN 'YES' ELSE 'NO' END::varchar AS is_grantable,
    CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END::varchar AS with_hierarchy
FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner)))
WHERE relnamespace NOT IN (11, 13000) AND relkind IN ('r', 'v');

CREATE VIEW information_schema.column_privileges AS
SELECT grantor, grantee, table_catalog, table_schema, table_name, attname AS column_name, privilege_type, is_grantable
FROM information_schema.table_privileges
JOIN pg_class c ON relname = table_name AND information_schema._pg_schema_name(relnamespace) = table_schema
JOIN pg_attribute ON attrelid = c.oid AND NOT attisdropped
WHERE privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'REFERENCES');

CREATE VIEW information_schema.role_column_grants AS SELECT * FROM information_schema.column_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW information_schema.role_table_grants AS SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW information_schema.collations AS
SELECT current_database() AS collation_catalog, 'pg_catalog'::name AS collation_schema, collname AS collation_name, 'NO PAD'::varchar AS pad_attribute
FROM pg_collation;

CREATE VIEW information_schema.character_sets AS
SELECT NULL::name AS character_set_catalog, NULL::name AS character_set_schema, 'UTF8'::name AS character_set_name,
    'UCS'::name AS character_repertoire, 'UTF8'::name AS form_of_use, current_database() AS default_collate_catalog,
    'pg_catalog'::name AS default_collate_schema, 'C'::name AS default_collate_name;
