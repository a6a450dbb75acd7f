package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/table"
)

// NewSender returns what runs the session's replication commands, for Replicate.
func (s *Session) NewSender(conn replication.Conn) *replication.Sender {
	return &replication.Sender{Feed: s.engine.Feed, Conn: conn, PID: uint32(s.variables.pid), UseSnapshot: s.variables.importSnapshot}
}

// Replicate is Query for a replication connection, which takes its own commands besides SQL.
func (s *Session) Replicate(ctx context.Context, sender *replication.Sender, text string) (err error) {
	command, err := replication.Parse(text)
	if command == nil && err == nil {
		return s.Query(ctx, text)
	}
	defer s.finishCall(&err)
	if err == nil {
		err = s.block.checkAllowed(new(pg.Node))
	}
	if err != nil {
		return err
	}
	s.block.enter()
	schema, err := s.planner.confirmedSchema(ctx)
	if err != nil {
		return err
	}
	if !s.variables.user.Role(schema).Superuser {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied: only a superuser may use replication")
	}
	if sender.Database, err = replication.DatabaseOf(schema, s.settings.Planner.Path); err != nil {
		return err
	}
	tag, err := sender.Run(ctx, command)
	if err == nil {
		err = s.block.endImplicit(ctx)
	}
	if err != nil {
		return err
	}
	return s.client.Complete(Tag{Command: tag})
}

// editPublications has the block's commit run a statement about publications. They are not in the catalog,
// so that cannot be atomic with other changes.
func (s *Session) editPublications(ctx context.Context, tree *pg.Node) (command string, err error) {
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return "", err
	}
	options := s.settings.Planner
	database, err := replication.DatabaseOf(schema, options.Path)
	if err != nil {
		return "", err
	}
	edit := replication.EditOf(tree, database.ID, func(name *pg.RangeVar) (*catalog.Table, error) {
		if t := schema.Object(options.Find(schema, name)); feed.CanPublish(schema, t) {
			return t, nil
		} else if t != nil {
			return nil, pgerr.New(pgerr.InvalidParameterValue, "cannot add relation %q to publication", t.Name)
		}
		return nil, pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", name.Relname)
	})
	return edit.Command, s.postponeEdit(ctx, database.ID, edit)
}

func (s *Session) postponeEdit(ctx context.Context, database catalog.TableID, edit *replication.Edit) error {
	b, first := &s.block, len(s.block.detached) == 0
	if err := b.checkWritable(edit.Command); err != nil && err != errDetachedInBlock {
		return err
	}
	if b.txn != nil && b.txn.WroteSince(table.Savepoint{}) {
		return pgerr.New(pgerr.ActiveTransaction, "%s cannot share a transaction with other changes", edit.Command)
	}
	stored, err := s.engine.Feed.Publications(ctx, database)
	if err != nil {
		return err
	}
	for _, name := range edit.Names {
		var p *feed.Publication
		if i := slices.IndexFunc(stored, func(p feed.Publication) bool { return p.Name == name }); i >= 0 {
			p = &stored[i]
		}
		// An earlier statement of the block may make or drop it, and then only the commit can tell.
		if _, err := edit.Change(name, p); first && p == nil && edit.MissingOK {
			s.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "publication %q does not exist, skipping", name))
		} else if first && err != nil {
			return err
		}
		b.detached = append(b.detached, func(ctx context.Context) error {
			return s.engine.Feed.ChangePublication(ctx, database, name, func(p *feed.Publication) (*feed.Publication, error) {
				if p == nil && edit.MissingOK {
					return nil, nil
				}
				return edit.Change(name, p)
			})
		})
	}
	return nil
}
