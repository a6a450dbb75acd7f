package pgcatalog

import (
	"net/netip"
	"slices"
	"time"

	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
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
	relations := slices.Clip(s.relations)
	// A subscriber takes its tables from here, and would silently drop the changes to any other. Its user reads those anyway.
	if len(publications) > 0 && s.user.Role(s.schema).CheckReplication() == nil {
		for _, t := range s.local.Tables() {
			if s.byOID[uint32(t.ID)] == nil {
				relations = append(relations, &relation{oid: uint32(t.ID), name: t.Name, kind: tableKind, columns: t.Columns, table: t})
			}
		}
	}
	for i := range publications {
		for _, r := range relations {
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
			replication.Restart(slot).String(), position, choose(slot.Confirmed < service.Txns.SafePoint(), "lost", "reserved"), false)
	}
	return err
}

// fillConsumers has a row for each slot in use. Only the position that its consumer has confirmed is known to other
// nodes, so that stands for all three, and its age for their lags.
func (c *Catalog) fillConsumers(w *writer) error {
	add := w.columns(`pid usesysid usename application_name client_addr client_port backend_start state
		write_lsn flush_lsn replay_lsn write_lag flush_lag replay_lag sync_priority sync_state`)
	service := c.storage.ChangeFeed()
	slots, err := service.Slots(w.env.Context)
	if err != nil || len(slots) == 0 {
		return err
	}
	sessions, err := c.storage.Sessions(w.env)
	if err != nil {
		return err
	}
	now, err := service.Clock.Now()
	for _, slot := range slots {
		at := slices.IndexFunc(sessions, func(s activity.Session) bool { return uint32(s.PID) == slot.Holder.PID })
		if at < 0 || slot.Holder.Until <= now.Earliest {
			continue
		}
		s, position := sessions[at], replication.After(slot.Confirmed).String()
		var user, address, port any
		if role := c.snapshot(w.env).schema.Role(s.User); role != nil {
			user = roleOID(role)
		}
		if client, err := netip.ParseAddrPort(s.Client); err == nil {
			address, port = datum.NewNetwork(netip.PrefixFrom(client.Addr(), client.Addr().BitLen())), int(client.Port())
		}
		lag := datum.NewInterval(datetime.Interval{Micros: time.Duration(max(now.Latest-slot.Confirmed, 0)).Microseconds()})
		add(int(s.PID), user, s.User, s.Application, address, port, datum.NewTimestamp(time.UnixMicro(s.Started)), "streaming",
			position, position, position, lag, lag, lag, 0, "async")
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
