package pgcatalog

import (
	"slices"

	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the tables and functions of logical replication.

func (c *Catalog) publications(env *expr.Env) ([]feed.Publication, error) {
	session := env.Session.(Session)
	database, err := replication.DatabaseOf(session.CatalogSchema(), session.Path())
	if err != nil {
		return nil, err
	}
	return c.storage.ChangeFeed().Publications(env.Context, database.ID)
}

func (c *Catalog) fillPublications(w *writer) error {
	add := w.columns("oid pubname pubowner puballtables pubinsert pubupdate pubdelete pubtruncate")
	publications, err := c.publications(w.env)
	for _, p := range publications {
		has := func(operation feed.Operations) bool { return p.Operations&operation != 0 }
		add(p.ID, p.Name, AdministratorOID, p.AllTables, has(feed.Insert), has(feed.Update), has(feed.Delete), has(feed.Truncate))
	}
	return err
}

// eachPublished visits the tables of every publication.
func (c *Catalog) eachPublished(env *expr.Env, visit func(*feed.Publication, *relation)) error {
	publications, err := c.publications(env)
	s := c.snapshot(env)
	for i := range publications {
		for _, r := range s.relations {
			if r.kind == tableKind && publications[i].Has(s.local, r.table) {
				visit(&publications[i], r)
			}
		}
	}
	return err
}

func (c *Catalog) fillPublicationMembers(w *writer) error {
	add := w.columns("oid prpubid prrelid")
	return c.eachPublished(w.env, func(p *feed.Publication, r *relation) {
		if !p.AllTables {
			add(p.ID+1+uint32(slices.Index(p.Tables, r.table.ID)), p.ID, r.oid)
		}
	})
}

func (c *Catalog) fillPublicationTables(w *writer) error {
	add := w.columns("pubname schemaname tablename attnames")
	return c.eachPublished(w.env, func(p *feed.Publication, r *relation) {
		var names []string
		for _, column := range r.attributes {
			names = append(names, column.Name)
		}
		add(p.Name, c.snapshot(w.env).local.ScopeName(r.table.Namespace), r.name, names)
	})
}

func (c *Catalog) publicationTables() *plan.Source {
	source := &plan.Source{Name: "pg_get_publication_tables", Args: []datum.Type{datum.Text.Type()}, Rows: func(env *expr.Env, args row) (rows []row, err error) {
		err = c.eachPublished(env, func(p *feed.Publication, r *relation) {
			if !args[0].IsNull() && p.Name == args[0].Text() {
				rows = append(rows, row{valueOf(r.oid), datum.Null, datum.Null})
			}
		})
		return rows, err
	}}
	source.Columns, _ = declaredColumns("relid oid, attrs int2vector?, qual text?")
	return source
}

func (c *Catalog) fillSlots(w *writer) error {
	add := w.columns("slot_name plugin slot_type datoid database temporary active active_pid restart_lsn confirmed_flush_lsn wal_status two_phase")
	service := c.storage.ChangeFeed()
	slots, err := service.Slots(w.env.Context)
	if err != nil || len(slots) == 0 {
		return err
	}
	now, err := service.Clock.Now()
	for _, slot := range slots {
		active, position := slot.Holder.Until > now.Earliest, replication.After(slot.Confirmed).String()
		add(slot.Name, replication.Plugin, "logical", uint32(slot.Database), c.snapshot(w.env).local.ScopeName(slot.Database), slot.Temporary, active, choose[any](active, slot.Holder.PID, nil),
			position, position, choose(slot.Confirmed < service.Txns.SafePoint(), "lost", "reserved"), false)
	}
	return err
}

func (r *relation) replicaIdentity() string {
	if r.kind != tableKind && r.kind != materializedKind {
		return "n"
	}
	return choose(r.table != nil && r.table.FullIdentity, "f", "d")
}

func isPublishable(c call) (any, error) {
	r, err := c.relation(0)
	return r != nil && r.kind == tableKind && feed.CanPublish(c.local, r.table), err
}

func replicaIdentityIndex(c call) (any, error) {
	for _, r := range c.relations {
		if r.index != nil && r.index.Primary && r.index.Constraint && uint32(r.table.ID) == c.oid(0) && !r.table.FullIdentity {
			return c.complete(datum.RegClass, datum.NewReg(r.oid, ""))
		}
	}
	return nil, nil
}
