package sql

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/table"
)

// NewSender returns what runs the session's replication commands, for Replicate.
func (s *Session) NewSender(conn replication.Conn) *replication.Sender {
	return &replication.Sender{
		Feed: s.engine.Feed, Clock: s.engine.Jobs.Clock, Conn: conn, PID: uint32(s.variables.pid),
		Authorize: s.authorizeReplication, UseSnapshot: s.variables.importSnapshot,
	}
}

// authorizeReplication comes before each command, and before each period of a stream, which may last for months.
func (s *Session) authorizeReplication(schema *catalog.Schema, database catalog.TableID, isBackup bool) error {
	user := s.variables.user
	role := user.Role(schema)
	if isBackup && !role.Superuser {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied: only a superuser may read the changes of all databases")
	}
	return cmp.Or(role.CheckReplication(), user.CheckScope(schema, schema.Scope(database), catalog.Connect))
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
	if err == nil && s.Encoding() != nil {
		err = pgerr.Unsupported("replication with a client_encoding other than UTF8")
	}
	if err != nil {
		return err
	}
	s.block.enter()
	schema, err := s.planner.confirmedSchema(ctx)
	if err != nil {
		return err
	}
	if sender.Database, err = replication.DatabaseOf(schema, s.settings.Planner.Path); err != nil {
		return err
	}
	if err := s.authorizeReplication(schema, sender.Database.ID, false); err != nil {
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
	b := &s.block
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
			p = new(stored[i])
		}
		own := publicationEdit{edit, database, name, len(b.detached)}
		if p, err = b.applyEdits(own, p); err != nil {
			return err
		}
		if _, err := edit.Change(name, p); p == nil && edit.MissingOK {
			s.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "publication %q does not exist, skipping", name))
		} else if err != nil {
			return err
		}
		isFirst := !slices.ContainsFunc(b.edits, own.hasTargetOf)
		b.edits = append(b.edits, own)
		b.detached = append(b.detached, func(ctx context.Context) error {
			if !isFirst { // that has made them all in one write, so no consumer finds the publication missing
				return nil
			}
			edited := func(p *feed.Publication) (*feed.Publication, error) { return b.applyEdits(own, p) }
			if err := s.engine.Feed.ChangePublication(ctx, database, name, edited); err != nil {
				return err
			}
			if err := s.announcePublications(ctx, database, edit.Command); err != nil {
				return pgerr.New(pgerr.CompletionUnknown, "publication %q has changed, but some nodes may not know that yet: %v", name, err)
			}
			return nil
		})
	}
	return nil
}

// announcePublications returns once every node knows that a database's publications have changed. It touches the database's
// record: see feed.Service.Publishes.
func (s *Session) announcePublications(ctx context.Context, database catalog.TableID, command string) error {
	c := schemaChange{jobs: s.engine.Jobs}
	_, err := c.runJob(ctx, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		schema, err := planner{engine: s.engine}.confirmedSchema(ctx)
		if err != nil {
			return 0, err
		}
		edit, t := schema.EditPrivately(nil), s.engine.Tables.Begin(txn.ReadCommitted, false)
		defer t.Rollback()
		edit.Touch(database)
		if err := t.SetSchema(edit.Schema()); err != nil {
			return 0, err
		}
		id, _, err := jobs.Commit(ctx, command, t, edit.Schema())
		return id, err
	})
	if pgerr.Is(err, pgerr.SerializationFailure) { // another has changed the record first, and some nodes may not have that yet
		return s.announcePublications(ctx, database, command)
	}
	return err
}

// IsListed implements ddl.PublishingSession.
func (v *variables) IsListed(ctx context.Context, database, table catalog.TableID) (bool, error) {
	all, err := v.block.engine.Feed.Publications(ctx, database)
	return slices.ContainsFunc(all, func(p feed.Publication) bool { return slices.Contains(p.Tables, table) }), err
}

// IsDivided implements ddl.PublishingSession.
func (v *variables) IsDivided(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error) {
	all, err := v.block.engine.Feed.PublicationsOf(ctx, schema, t)
	return slices.ContainsFunc(all, func(p feed.Publication) bool { return p.Parts > 1 }), err
}

// A publicationEdit is what one of a block's statements does to one publication.
type publicationEdit struct {
	*replication.Edit
	database catalog.TableID
	name     string
	position int // among the block's detached jobs
}

func (e publicationEdit) hasTargetOf(other publicationEdit) bool {
	return e.database == other.database && e.name == other.name
}

// applyEdits returns what the block makes of the publication that an edit is about. Nil stands for none.
func (b *txnBlock) applyEdits(target publicationEdit, p *feed.Publication) (_ *feed.Publication, err error) {
	for _, e := range b.edits {
		if err == nil && e.hasTargetOf(target) && (p != nil || !e.MissingOK) {
			p, err = e.Change(e.name, p)
		}
	}
	return p, err
}
