// Package pgcatalog presents the schema as PostgreSQL's system catalogs: the tables and functions of
// pg_catalog, and the views of information_schema. The ordinary executor queries them.
//
// tables.txt declares the tables, and views.sql defines the views over them. All rows and all
// answers of functions come from a snapshot: the objects of one schema that one user may see.
//
// Invariants:
//
//   - A statement sees one schema, which its Session chooses. That includes its own transaction's DDL.
//   - A snapshot has nothing of a relation on which its user has no privilege, and no other user's
//     role. So no table, view or function here needs a check of its own.
//   - An object has the same OID on every node, for as long as it has the same id in the schema
//     or, if it has no id, the same name.
package pgcatalog

import (
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Session is what expr.Env.Session must be.
type Session interface {
	CatalogSchema() *catalog.Schema
	User() access.User
	Path() catalog.Path
	Setting(name string) (string, error)
}

// Storage answers the questions that the schema cannot.
type Storage interface {
	// IndexBytes returns the total size of some indexes.
	IndexBytes(env *expr.Env, ids []base.IndexID) (int64, error)
	// IndexReads returns how often each of some indexes has been read.
	IndexReads(env *expr.Env, ids []base.IndexID) ([]int64, error)
	// TableStatistics returns those of each of some tables.
	TableStatistics(env *expr.Env, tables []*catalog.Table) ([]TableStatistics, error)
	ChangeFeed() *feed.Service
	// Sessions returns those that the user may know of.
	Sessions(env *expr.Env) ([]activity.Session, error)
}

// TableStatistics are what pg_stat_all_tables shows of a table.
type TableStatistics struct {
	Counts *querystats.TableCounts // nil if they are not known
	Rows   datum.Datum             // an estimate, or NULL
}

// A Catalog has a node's system catalogs.
type Catalog struct {
	system    *plan.System
	storage   Storage
	sequences *catalog.Sequences
	started   time.Time
	builtIn   func() []*relation // the system's own tables and views

	mu sync.Mutex
	// recent holds snapshots only until the next garbage collection. A tool's run of queries
	// shares their rows, and a node that nobody is inspecting keeps none.
	recent [8]weak.Pointer[snapshot]
	oldest int
}

// fillers compute the rows of the tables that have any.
var fillers = map[string]func(*snapshot, *writer){
	"pg_am":              (*snapshot).fillAccessMethods,
	"pg_attrdef":         (*snapshot).fillDefaults,
	"pg_attribute":       (*snapshot).fillAttributes,
	"pg_authid":          (*snapshot).fillAuthID,
	"pg_class":           (*snapshot).fillClass,
	"pg_collation":       (*snapshot).fillCollations,
	"pg_constraint":      (*snapshot).fillConstraints,
	"pg_database":        (*snapshot).fillDatabase,
	"pg_depend":          (*snapshot).fillDependencies,
	"pg_description":     (*snapshot).fillDescriptions,
	"pg_enum":            (*snapshot).fillEnums,
	"pg_index":           (*snapshot).fillIndexes,
	"pg_language":        (*snapshot).fillLanguages,
	"pg_namespace":       (*snapshot).fillNamespaces,
	"pg_opclass":         (*snapshot).fillOperatorClasses,
	"pg_proc":            (*snapshot).fillProcedures,
	"pg_rewrite":         (*snapshot).fillRules,
	"pg_roles":           (*snapshot).fillRoles,
	"pg_sequence":        (*snapshot).fillSequences,
	"pg_shdescription":   (*snapshot).fillSharedDescriptions,
	"pg_auth_members":    (*snapshot).fillMembers,
	"pg_db_role_setting": (*snapshot).fillRoleSettings,
	"pg_default_acl":     (*snapshot).fillDefaultACLs,
	"pg_tablespace":      (*snapshot).fillTablespaces,
	"pg_type":            (*snapshot).fillTypes,

	"pg_trigger":                  (*snapshot).fillTriggers,
	"information_schema.triggers": (*snapshot).fillTriggerInformation,
	"information_schema.routines": (*snapshot).fillRoutineInformation,

	"pg_ts_config":            (*snapshot).fillSearchConfigs,
	"pg_extension":            (*snapshot).fillExtensions,
	"pg_available_extensions": (*snapshot).fillAvailableExtensions,
}

// liveFillers compute the rows that a snapshot does not determine, for each statement.
var liveFillers = map[string]func(*Catalog, *writer) error{
	"pg_publication":        (*Catalog).fillPublications,
	"pg_publication_rel":    (*Catalog).fillPublicationMembers,
	"pg_publication_tables": (*Catalog).fillPublicationTables,
	"pg_replication_slots":  (*Catalog).fillSlots,
	"pg_stat_replication":   (*Catalog).fillConsumers,
	"pg_settings":           (*Catalog).fillSettings,
	"pg_stat_all_tables":    (*Catalog).fillTableStatistics,
	"pg_stat_all_indexes":   (*Catalog).fillIndexStatistics,
}

// secret lists the relations that are for superusers only.
var secret = []string{"pg_authid", "pg_shadow"}

//go:embed views.sql
var viewDefinitions string

// AddTo adds the catalogs to a System. It returns the names of those that any user may use.
func AddTo(system *plan.System, storage Storage, sequences *catalog.Sequences) (open []string) {
	c := &Catalog{system: system, storage: storage, sequences: sequences, started: time.Now(), builtIn: sync.OnceValue(func() []*relation { return builtInRelations(system) })}
	for _, t := range tables() {
		system.Views[t.name], open = c.source(t), append(open, t.name)
	}
	for name, view := range views() {
		system.Queries[name], open = view, append(open, name)
	}
	for _, f := range c.functions() {
		system.Functions[f.Name], open = append(system.Functions[f.Name], f), append(open, f.Name)
	}
	for _, set := range c.sets() {
		system.Sets[set.Name], open = set, append(open, set.Name)
	}
	return slices.DeleteFunc(open, func(name string) bool { return slices.Contains(secret, name) })
}

func (c *Catalog) source(t *table) *plan.Source {
	rows := func(env *expr.Env, _ row) ([]row, error) { return c.snapshot(env).rowsOf(t, env, 0) }
	if fill := liveFillers[t.name]; fill != nil {
		rows = func(env *expr.Env, _ row) ([]row, error) {
			w := &writer{table: t, env: env}
			err := fill(c, w)
			return w.rows, cmp.Or(err, w.err)
		}
	}
	source := &plan.Source{Name: t.name, OID: t.oid, Columns: t.columns, Rows: rows}
	if fillers[t.name] != nil {
		source.Large = largeSource{c, t}
	} else if t.name == "pg_stat_all_tables" {
		source.Large = tableStatistics{c, t}
	}
	return source
}

var views = sync.OnceValue(func() map[string]*logical.View {
	views := map[string]*logical.View{}
	for text := range strings.SplitSeq(strings.TrimSuffix(viewDefinitions, ";\n"), ";\n") {
		tree, err := syntax.Parse(text)
		if err != nil {
			panic(fmt.Sprintf("pgcatalog: %v in %s", err, text))
		}
		statement := tree.GetViewStmt()
		name := bind.SystemName(statement.View.Schemaname, statement.View.Relname)
		views[name] = &logical.View{Name: name, Query: statement.Query.GetSelectStmt()}
	}
	return views
})

// builtInRelations describes all the virtual tables and views of a System, those of other packages too.
func builtInRelations(system *plan.System) (relations []*relation) {
	const firstViewOID = 13500 // PostgreSQL's own views lie below
	names := slices.AppendSeq(slices.Collect(maps.Keys(system.Views)), maps.Keys(system.Queries))
	slices.Sort(names)
	for i, full := range names {
		r := &relation{oid: firstViewOID + uint32(i), namespace: catalogNamespace, name: full, kind: viewKind, owner: AdministratorOID}
		if schema, name, qualified := strings.Cut(full, "."); qualified {
			r.namespace, r.name = builtInNamespaces[schema], name
		}
		if r.namespace == 0 {
			continue
		}
		columns := columnsOf(system, full)
		if source := system.Views[full]; source != nil && source.OID != 0 {
			r.oid, columns = source.OID, columns[:len(columns)-1]
		}
		if r.oid < firstInitializedOID {
			r.kind = tableKind
		}
		for _, column := range columns {
			r.columns = append(r.columns, catalog.Column{Name: column.Name, Type: column.Type})
		}
		relations = append(relations, r)
	}
	return relations
}

func columnsOf(system *plan.System, name string) []plan.Column {
	if source := system.Views[name]; source != nil {
		return source.Columns
	}
	query := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: system.Queries[name].Query}}
	planned, err := plan.Build(query, plan.Input{System: system, Schema: catalog.Empty()})
	if err != nil {
		panic(fmt.Sprintf("pgcatalog: the view %s: %v", name, err))
	}
	return planned.Columns
}

// snapshot returns what the session of a statement sees.
func (c *Catalog) snapshot(env *expr.Env) *snapshot {
	session := env.Session.(Session)
	return c.snapshotFrom(viewpoint{session.CatalogSchema(), session.User(), session.Path(), c.system, isDumping(session)})
}

func (c *Catalog) snapshotFrom(key viewpoint) *snapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pointer := range c.recent {
		if s := pointer.Value(); s != nil && s.viewpoint == key {
			return s
		}
	}
	s := newSnapshot(key, c.builtIn())
	c.recent[c.oldest], c.oldest = weak.Make(s), (c.oldest+1)%len(c.recent)
	return s
}

// rowsOf returns the rows of a table. The statement that computes them is charged for their memory.
// It fails with errEnough if that would be more than maxBytes, unless that is 0.
func (s *snapshot) rowsOf(t *table, env *expr.Env, maxBytes int) ([]row, error) {
	fill := fillers[t.name]
	if fill == nil {
		return nil, nil
	}
	if rows, ok := s.rows.Load(t); ok {
		return rows.([]row), nil
	}
	w := &writer{table: t, env: env, maxBytes: maxBytes}
	fill(s, w)
	if w.err != nil {
		env.Release(w.bytes)
		return nil, w.err
	}
	s.rows.Store(t, w.rows)
	return w.rows, nil
}

type row = []datum.Datum
