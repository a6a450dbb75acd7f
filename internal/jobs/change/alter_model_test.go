//go:build !race

package change

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This model takes each form of ALTER TABLE through every sequence of versions that its job can
// publish: to the end, or to a failure or a cancellation at any step, or through one restart. The statements, the job's
// transitions and the catalog are the shipped ones. It checks that each two neighbouring versions
// are safe together. That no others are in use at once, and that a build in these states is right,
// is shown by the models of the index states, the side log and unique indexes.

// A modelJob is a job's record and the catalog, as etcd has them. Equal ones have the same pointer.
type modelJob struct {
	job
	schema, before *catalog.Schema // the current version, and the one before it
}

type modelJobs map[string]*modelJob

func (known modelJobs) intern(j job, schema, before *catalog.Schema) *modelJob {
	key := string(encode([]any{j, schema.Version, schema.Objects(), before.Objects(), schema.Reservers(), before.Reservers()}))
	if known[key] == nil {
		known[key] = &modelJob{j, schema, before}
	}
	return known[key]
}

// publish makes the transition of j, which is m's record or a changed copy.
func (known modelJobs) publish(m *modelJob, j job) *modelJob {
	edit := m.schema.Edit()
	if _, err := j.transition(edit, 1); err != nil {
		panic(err)
	}
	return known.intern(j, edit.Schema(), m.schema)
}

func (known modelJobs) amend(m *modelJob, change func(*job)) *modelJob {
	j := m.job
	change(&j)
	return known.intern(j, m.schema, m.before)
}

// unpublished is the session of a database that has no publication.
type unpublished struct{ ddl.PublishingSession }

func (unpublished) IsDivided(context.Context, *catalog.Schema, *catalog.Table) (bool, error) {
	return false, nil
}

// modelDDL applies statements to a private schema, as if their tables had no rows. It returns the last one's alteration too.
func modelDDL(t *testing.T, schema *catalog.Schema, ids *uint32, statements string) (_ *catalog.Schema, a *catalog.Alteration) {
	for statement := range strings.SplitSeq(statements, ";") {
		tree, err := syntax.Parse(statement)
		c := ddl.Context{Env: &expr.Env{Zone: time.UTC, Session: unpublished{}}, User: access.User{Name: catalog.Administrator}}
		c.Edit = schema.EditPrivately(func() (uint32, error) { *ids++; return 1<<24 + *ids, nil })
		if err == nil {
			_, err = c.Apply(tree)
		}
		a = c.Alteration
		if a != nil {
			c.Edit.Put(a.Target)
		}
		if err == nil {
			schema, err = c.Edit.Finish()
		}
		if err != nil {
			t.Fatal(statement, ": ", err)
		}
	}
	return schema, a
}

func noRows(catalog.TableID) bool { return false }

// modelSchema returns a published schema with the given tables.
func modelSchema(t *testing.T, ids *uint32, statements string) *catalog.Schema {
	private, _ := modelDDL(t, catalog.Empty(), ids, statements)
	edit := catalog.Empty().Edit()
	for _, c := range private.Changes(noRows) {
		edit.Install(c, 0, new(catalog.Garbage))
	}
	return edit.Schema()
}

type alterModel struct {
	modelJobs
	first, last *catalog.Table // the definitions before and after the statement
}

func (m alterModel) Next(s *modelJob, visit func(string, *modelJob)) {
	if s.rules().cancellable() && s.Error == nil {
		visit("the job fails or is cancelled", m.amend(s, func(j *job) { j.Error = errModel }))
	}
	if s.rules().cancellable() && s.Error == nil && s.Restarts == 0 && s.Kind == createIndex {
		visit("a write leaves out its entries", m.amend(s, func(j *job) { j.Error = gate.Inconclusive(errModel).Error }))
	}
	j := s.job
	switch s.next() {
	case stepFinish:
	case stepSnapshot:
		visit("a snapshot is chosen", m.amend(s, func(j *job) { j.Snapshot = 1 }))
	case stepFill:
		visit("the rows are filled", m.amend(s, func(j *job) { j.Phase = building }))
	case stepValidate:
		visit("an index is validated", m.amend(s, func(j *job) { j.Closing = true }))
	case stepBackfill:
		if j.SideLog {
			visit("an index is backfilled", m.amend(s, func(j *job) { j.CaughtUp = 1 }))
			return
		}
		fallthrough
	default:
		if j.Closing && j.Error == nil && j.Kind == createIndex {
			visit("a write has objected", m.amend(s, func(j *job) { j.Error = errModel }))
		}
		visit("a version is published", m.publish(s, j))
	}
}

func (m alterModel) Broken(s *modelJob) string {
	old, next := s.before.TableByID(m.first.ID), s.schema.TableByID(m.first.ID)
	if !s.before.Offline(old) && !s.schema.Offline(next) {
		for _, pair := range [][2]*catalog.Table{{old, next}, {next, old}} {
			if problem := reliesOn(pair[0], pair[1]); problem != "" {
				return problem
			}
		}
	}
	want := m.last
	if s.Error != nil {
		want = m.first
	}
	if s.next() == stepFinish && gate.IsInconclusive(s.Error) {
		return "the job has not started again"
	}
	if s.next() == stepFinish && s.Error == nil && s.Restarts > 0 {
		want = want.Clone()
		for i, ix := range want.Indexes {
			if m.first.Index(ix.ID) != nil || i >= len(next.Indexes) {
				continue
			}
			if next.Index(ix.ID) != nil {
				return "an index has been built again under its old id"
			}
			want.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.ID = next.Indexes[i].ID })
		}
	}
	if s.next() == stepFinish && (describeTable(next) != describeTable(want) || len(s.schema.Reservers()) > 0) {
		return fmt.Sprintf("the job ends with\n%s\nand not\n%s", describeTable(next), describeTable(want))
	}
	return ""
}

// reliesOn returns what a statement under one definition assumes, and a write under another does not keep true.
func reliesOn(reader, writer *catalog.Table) string {
	if reader.Primary().ID != writer.Primary().ID {
		return "two nodes keep the rows in different places"
	}
	enforced := slices.Clone(writer.Checks)
	for _, ix := range writer.Indexes {
		if ix.Published {
			enforced = append(enforced, ix.Asserts...)
		}
	}
	for _, ix := range reader.Indexes {
		other := catalog.Index{}
		if found := writer.Index(ix.ID); found != nil {
			other = *found
		}
		if ix.State.Reads() && (!other.State.Inserts() || !other.Published) || ix.State.Inserts() && !other.State.Deletes() && ix.Name != "" {
			return fmt.Sprintf("index %s is %s beside %s", ix.Name, ix.State, other.State)
		}
	}
	for slot, column := range reader.Columns {
		holds := func(is func(catalog.Check) bool) bool {
			return slices.ContainsFunc(enforced, func(c catalog.Check) bool { return is(c) && slices.Contains(c.Expr.Columns(), slot) })
		}
		if slot >= len(writer.Columns) {
			if column.Filled && (writer.Alteration == nil || !writer.Alteration.Target.Columns[slot].Filled) {
				return "a row can lack its default in " + column.Name
			}
			continue
		}
		other := writer.Columns[slot]
		if column.NotNull && !other.NotNull && !other.Dropped && !holds(func(c catalog.Check) bool { return c.NotNull }) {
			return "a NULL can be written in " + column.Name
		}
		if column.Type.Is(datum.Int4) && other.Type.Is(datum.Int8) && !holds(func(c catalog.Check) bool { return c.State == catalog.Dropping }) {
			return "too large a number can be written in " + column.Name
		}
	}
	return ""
}

func describeTable(t *catalog.Table) string {
	text := fmt.Sprint(t.Definition(catalog.Empty()), len(t.Checks), t.IsRetiring())
	for _, ix := range t.Indexes {
		text += fmt.Sprintln(ix.ID, ix.State, ix.Definition(catalog.Empty(), t))
	}
	return text
}

func TestEveryVersionOfAnAlterTableIsSafeBesideTheLast(t *testing.T) {
	t.Parallel()
	for _, commands := range []string{
		"ADD d int DEFAULT 1 NOT NULL", "ADD d serial UNIQUE", "ADD d uuid DEFAULT gen_random_uuid()", "DROP b", "DROP id",
		"ALTER c SET NOT NULL", "ALTER a DROP NOT NULL", "ADD CHECK (a > 0)", "ADD CHECK (a > 0) NOT VALID", "ADD UNIQUE (a), ADD UNIQUE (c)",
		"DROP CONSTRAINT t_b_key", "DROP CONSTRAINT t_b_key, ADD UNIQUE (b, c)", "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (c)",
		"ALTER id TYPE bigint", "ALTER b TYPE text", "ALTER id TYPE text, ADD d serial, DROP a, ALTER c SET NOT NULL",
	} {
		t.Run(commands, func(t *testing.T) {
			var ids uint32
			schema := modelSchema(t, &ids, "CREATE TABLE public.t (id int PRIMARY KEY, a int NOT NULL, b int UNIQUE, c int)")
			private, a := modelDDL(t, schema, &ids, "ALTER TABLE public.t "+commands)
			m := alterModel{modelJobs{}, schema.Table(catalog.InPublic("t")), private.Table(catalog.InPublic("t"))}
			j := newJob(changeTables, "")
			j.ID, j.Changes, j.Alteration, j.Detached = 1, private.Changes(noRows), a, true
			if a != nil {
				j.Table, j.Spare = a.Target.ID, 1<<25
			}
			modelcheck.All(m, m.intern(j, schema, schema)).ExpectSafe(t, "a version is published", "the job fails or is cancelled")
		})
	}
}
