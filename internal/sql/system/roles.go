package system

import (
	"maps"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/expr"
)

// openToAll lists the views and functions that any user may use. All others are for superusers.
// Whatever is listed here must show a user nothing of another's sessions, or of a table on which
// the user has no privilege (see visibleTables).
var openToAll = []string{
	"pg_tables", "pg_indexes", "pg_cursors", "pg_prepared_statements", "pg_stat_statements", "pg_stat_statements_info",
	"version", "current_user", "current_role", "session_user", "user", "current_database", "current_catalog", "current_schema",
	"pg_is_in_recovery", "pg_export_snapshot", "current_setting", "set_config", "pg_sleep", "nextval", "setval", "currval", "lastval",
	"pg_notify", "pg_listening_channels", "pg_stat_activity", "pg_backend_pid", "pg_blocking_pids", "pg_cancel_backend", "pg_terminate_backend",
	"pg_current_xact_id", "txid_current", "pg_current_wal_lsn", "pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn", "pg_last_xact_replay_timestamp",
	"pg_create_logical_replication_slot", "pg_drop_replication_slot", // these check for REPLICATION
	"set_limit", "show_limit", "get_current_ts_config",
	"ledgerline.snapshot", "ledgerline.last_commit", "ledgerline.shard_of", "ledgerline.timestamp_at", "ledgerline.statements", "ledgerline.wait_history",
}

// rules says which of a System's views and functions are for superusers only.
func rules(system *plan.System, alsoOpen []string) access.Rules {
	functions := slices.AppendSeq(slices.Collect(maps.Keys(system.Functions)), maps.Keys(system.Sets))
	views := slices.AppendSeq(slices.Collect(maps.Keys(system.Views)), maps.Keys(system.Queries))
	open := slices.Concat(openToAll, alsoOpen)
	for _, f := range advisoryFunctions() {
		open = append(open, f.Name)
	}
	return access.NewRules(views, functions, open)
}

func isSuperuser(env *expr.Env) bool { return sessionOf(env).User().Role(schemaOf(env)).Superuser }

func isVisible(env *expr.Env, t *catalog.Table) bool {
	return t != nil && sessionOf(env).User().Privileges(schemaOf(env), t) != 0
}

// visibleTables returns the tables of its database on which the session's user has some privilege.
func visibleTables(env *expr.Env) []*catalog.Table {
	schema, path := schemaOf(env), sessionOf(env).Path()
	return slices.DeleteFunc(schema.Only(schema.Database(path.Database)).Lasting(path.Temporary).Tables(), func(t *catalog.Table) bool { return !isVisible(env, t) })
}
