package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/settings"
)

// This file has what a session does about databases, beside their DDL.

// Database returns the name of the session's.
func (s *Session) Database() string { return s.settings.Planner.Path.DatabaseName() }

// OtherDatabase is Database, or "" for the main one.
func (s *Session) OtherDatabase() string {
	if s.settings.Planner.Path.InMain() {
		return ""
	}
	return s.Database()
}

// startingSettings returns those of a new session, if its user may connect to its database.
func (e *Engine) startingSettings(login Login, params map[string]string) (settings.Session, error) {
	if params["database"] == catalog.MaintenanceDatabase {
		params["database"] = catalog.MainDatabaseName
	}
	session, err := settings.NewSession(e.Settings, params, login.Superuser)
	if err != nil || login.Internal {
		return session, err
	}
	path := session.Planner.Path
	// An operator must get in during an outage too. For anyone else, a node that has just started first needs the catalog.
	if e.Leases.Latest().IsFirst() && (!path.InMain() || login.User.Name != catalog.Administrator) {
		if _, err := (planner{engine: e}).schema(context.Background()); err != nil {
			return session, err
		}
	}
	schema := e.Leases.Latest()
	if err := login.User.CheckConnect(schema, path.DatabaseName()); err != nil {
		return session, err
	}
	stored, values := schema.SettingsFor(login.User.Role(schema), schema.Database(path.Database).ID), cmp.Or(e.Settings, settings.Defaults())
	if len(stored) == 0 {
		return session, nil
	}
	for _, setting := range stored {
		changed, _ := values.With(setting.Name, setting.Value) // it was checked when it was stored, and must lock nobody out
		values = cmp.Or(changed, values)
	}
	return settings.NewSession(values, params, login.Superuser)
}

// beforeDatabaseChange refuses to make or drop a database in a block, and to take one from under other sessions.
func (s *Session) beforeDatabaseChange(ctx context.Context, tree *pg.Node, alone bool) error {
	drop, rename := tree.GetDropdbStmt(), tree.GetRenameStmt()
	switch {
	case !alone && (drop != nil || tree.GetCreatedbStmt() != nil):
		return pgerr.New(pgerr.ActiveTransaction, "CREATE DATABASE and DROP DATABASE cannot run inside a transaction block")
	case drop != nil:
		return s.vacate(ctx, drop.Dbname, len(drop.Options) > 0 && !s.block.readOnly) // the one option is FORCE
	case rename.GetRenameType() == pg.ObjectType_OBJECT_DATABASE:
		return s.vacate(ctx, rename.Subname, false)
	}
	return nil
}

// vacate waits, as long as PostgreSQL does, until a database has no session. One that comes later finds no table.
func (s *Session) vacate(ctx context.Context, name string, force bool) error {
	const patience, pause = 5 * time.Second, 50 * time.Millisecond
	schema, err := s.planner.schema(ctx)
	if err != nil || schema.Database(name) == nil || name == s.Database() || name == catalog.MainDatabaseName {
		return err // the statement has the error for those
	}
	user := s.variables.user
	if err := user.CheckOwns(schema, schema.Database(name)); err != nil {
		return err
	}
	for began, wasEmpty := time.Now(), false; ; async.Sleep(ctx, pause) {
		late := time.Since(began) > patience
		sessions, err := s.engine.Activity.List(ctx)
		sessions = slices.DeleteFunc(sessions, func(other activity.Session) bool { return other.Database != name || other.PID == s.block.pid })
		if err != nil || len(sessions) == 0 && wasEmpty { // one list may lack a node that has stalled
			return err
		}
		wasEmpty = len(sessions) == 0
		if late && !wasEmpty {
			return pgerr.New(pgerr.ObjectInUse, "database %q is being accessed by other users", name).WithDetail("Other sessions using the database: %d.", len(sessions))
		}
		for i := 0; force && i < len(sessions); i++ {
			signal := &activity.Signal{PID: sessions[i].PID, Terminate: true, Superuser: user.Role(schema).Superuser, User: user.Name}
			if _, err := s.engine.Activity.Send(ctx, signal); err != nil {
				return err
			}
		}
	}
}
