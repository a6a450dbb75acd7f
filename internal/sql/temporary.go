package sql

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
)

// This file ends temporary tables: with their transaction, their session, or its node's process.

// temporaries has the names of the temporary namespaces of a node's open sessions.
type temporaries struct {
	open  sync.Map
	ended chan struct{} // one has been removed
}

// claimTemporary returns the name of the session's namespace. That is never used again, so no later session can inherit a table.
func (s *Session) claimTemporary() (string, base.NodeID, error) {
	if s.calls.isConfined || s.calls.isExpiry { // whose later code may be another user's
		return "", 0, errConfined
	}
	if s.settings.Planner.Path.Temporary == "" {
		name := fmt.Sprint(catalog.TemporaryName, "_", rand.Int64())
		s.engine.temporaries.open.Store(name, nil)
		s.settings.SetTemporary(name)
	}
	return s.settings.Planner.Path.Temporary, s.engine.Plane.Self(), nil
}

func (s *Session) releaseTemporary() {
	if name := s.settings.Planner.Path.Temporary; name != "" && !s.block.internal {
		s.engine.temporaries.open.Delete(name)
		select {
		case s.engine.temporaries.ended <- struct{}{}:
		default:
		}
	}
}

const dropTemporary = "DROP SCHEMA pg_temp CASCADE"

// discardTemporary runs DISCARD TEMP.
func (s *Session) discardTemporary(ctx context.Context, alone bool) error {
	path := s.settings.Planner.Path
	if path.Temporary == "" {
		return nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil || schema.Namespace(path, path.Temporary) == nil {
		return err
	}
	q, err := s.engine.plans.parse(dropTemporary, nil)
	if err != nil {
		return err
	}
	var p Portal
	p.bind(&Statement{query: q}, nil, nil)
	defer p.close()
	s.block.period++
	readOnly := s.block.readOnly // as in PostgreSQL, that does not keep a session from clearing up
	s.block.readOnly = false
	_, err = s.runLockedDDL(ctx, &p, alone)
	s.block.readOnly = readOnly
	return err
}

// dropAtCommit has the block's commit drop a table.
func (s *Session) dropAtCommit(id catalog.TableID) {
	s.block.beforeDDL = append(s.block.beforeDDL, func(ctx context.Context) error {
		schema, err := s.planner.schema(ctx)
		if err != nil || schema.TableByID(id) == nil {
			return err
		}
		env := s.ddlEnv(ctx)
		defer env.Memory.Close()
		c := s.ddlContext(env, s.block.editPrivately(ctx, schema), func(*pgerr.Error) {})
		if err := c.Drop(schema.TableByID(id)); err != nil {
			return err
		}
		if schema, err = c.Edit.Finish(); err != nil {
			return err
		}
		return s.block.txn.SetSchema(schema)
	})
}

// DropTemporaries drops the temporary tables of the node's sessions that have ended, and those of nodes that have been
// removed, until ctx ends. A node that is only silent may still have its sessions, which that would end: see home.go.
func (e *Engine) DropTemporaries(ctx context.Context) {
	const interval = 5 * time.Second
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.temporaries.ended:
		case <-time.After(interval):
		}
		drops := contain.NewGroup()
		drops.SetLimit(16) // which share their schema versions
		schema := e.Leases.Latest()
		for _, t := range schema.Temporaries() {
			if _, open := e.temporaries.open.Load(t.Name); !open && t.Scope.Node == e.Plane.Self() || e.Placement.Removed(t.Scope.Node) {
				drops.Go(func() error { return e.dropTemporary(ctx, schema.ScopeName(t.Namespace), t.Name) })
			}
		}
		if err := drops.Wait(); err != nil && ctx.Err() == nil {
			slog.Warn("could not drop the temporary tables of a session that has ended", "error", err, "retry_in", interval)
		}
	}
}

func (e *Engine) dropTemporary(ctx context.Context, database, name string) error {
	login := Login{User: access.User{Name: catalog.Administrator}, Superuser: true, Internal: true}
	s, err := e.Connect(login, map[string]string{"user": catalog.Administrator, "database": database}, silentClient{})
	if err != nil {
		return err
	}
	defer s.Close()
	s.settings.SetTemporary(name)
	return s.Query(ctx, dropTemporary)
}

// A silentClient is that of DDL whose outcome alone matters.
type silentClient struct{ Client }

func (silentClient) Notice(string, *pgerr.Error) {}
func (silentClient) ParameterStatus(_, _ string) {}
func (silentClient) Complete(Tag) error          { return nil }
func (silentClient) Terminate(*pgerr.Error)      {}
