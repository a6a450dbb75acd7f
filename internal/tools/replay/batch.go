// Package replay reads the changes of logical replication, and applies them to tables in batches.
//
// A batch keeps only the outcome for each row. It is applied as one DELETE and one COPY for each table, so the
// tables must have no foreign keys or triggers yet. Any prefix of a stream satisfies the unique indexes of its
// source, so a batch can end within a transaction.
package replay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
)

// A batch must fit a transaction on the smallest node.
const batchBytes, batchChanges = 1 << 20, 2000

// compositeKeysAtOnce bounds a DELETE by keys of several columns, which compares each row that it finds with each key.
const compositeKeysAtOnce = 100

// maxArguments is how many a function takes.
const maxArguments = 100

// ErrDiverged says that a table lacks a row that a change needs.
var ErrDiverged = errors.New("a change is to a row that the copy does not have")

// A Table is where the changes to one relation go.
type Table struct {
	Name     string   // as SQL
	Truncate string   // the statement that empties it
	Columns  []string // in the order of the stream
	Key      []int    // the positions of its primary key, if it has one
}

// A row has each value in COPY's text format.
type row []string

// null is COPY's. unchanged stands for a large value that an update has not sent, and is no value's text.
const null, unchanged = `\N`, `\U`

var (
	escape    = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)
	toLiteral = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r", `\t`, "\t", "'", "''")
)

func (r row) line() string { return strings.Join(r, "\t") }

func rowOf(tuple *pglogrepl.TupleData) row {
	if tuple == nil {
		return nil
	}
	r := row{} // one without columns is a row too
	for _, column := range tuple.Columns {
		switch column.DataType {
		case pglogrepl.TupleDataTypeNull:
			r = append(r, null)
		case pglogrepl.TupleDataTypeToast:
			r = append(r, unchanged)
		default:
			r = append(r, escape.Replace(string(column.Data)))
		}
	}
	return r
}

// completed returns r with its unchanged values taken from the version before.
func (r row) completed(before row) row {
	r = slices.Clone(r)
	for i := range r {
		if r[i] == unchanged {
			r[i] = before[i]
		}
	}
	return r
}

// A Batch is the outcome of some changes.
type Batch struct {
	// Zone, if set, is the time zone in which rows are checked. They are matched by their text in the session's own, which is UTC.
	Zone string
	// Resolve returns the table for a relation, or nil to ignore its changes.
	Resolve func(*pglogrepl.RelationMessage) (*Table, error)
	// Refused, if set, is told of each row that a table does not take, or lacks. The batch then goes on without it.
	Refused func(table, line string, err error)

	tables         map[uint32]*Table
	outcomes       []*outcome // in order: a table gets another when it is described anew
	changes, bytes int
}

// An outcome is what a batch does to a table.
type outcome struct {
	*Table
	refused   func(table, line string, err error) // the batch's
	truncated bool
	// With a key: the stored rows to delete, and the rows to insert, both by the line of their key.
	deleted  map[string]row
	inserted map[string]insertion
	// Without one: how many more there are to be of each row, by its line.
	gained map[string]int
}

type insertion struct {
	row
	origin string // the key of the stored row that has its unchanged values
}

// Len returns how many changes the batch has.
func (b *Batch) Len() int { return b.changes }

// Tables returns those that the batch changes.
func (b *Batch) Tables() (tables []*Table) {
	for _, o := range b.outcomes {
		tables = append(tables, o.Table)
	}
	return tables
}

// Full reports whether it is time to apply the batch.
func (b *Batch) Full() bool { return b.changes >= batchChanges || b.bytes >= batchBytes }

// Reset empties the batch. It still knows the relations.
func (b *Batch) Reset() { b.outcomes, b.changes, b.bytes = nil, 0, 0 }

// Add takes the next message of a stream.
func (b *Batch) Add(message pglogrepl.Message) (err error) {
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		if b.tables == nil {
			b.tables = map[uint32]*Table{}
		}
		b.tables[m.RelationID], err = b.Resolve(m)
	case *pglogrepl.InsertMessage:
		b.change(m.RelationID, nil, rowOf(m.Tuple))
	case *pglogrepl.DeleteMessage:
		b.change(m.RelationID, rowOf(m.OldTuple), nil)
	case *pglogrepl.UpdateMessage:
		before, after := rowOf(m.OldTuple), rowOf(m.NewTuple)
		if m.OldTuple == nil { // its key is the same
			before = after
		}
		for i := range after {
			if after[i] == unchanged && before[i] != null {
				after[i] = before[i]
			}
		}
		b.change(m.RelationID, before, after)
	case *pglogrepl.TruncateMessage:
		for _, id := range m.RelationIDs {
			if o := b.outcomeOf(id); o != nil {
				*o = *newOutcome(o.Table)
				o.truncated = true
			}
		}
	}
	return err
}

func newOutcome(t *Table) *outcome {
	return &outcome{Table: t, deleted: map[string]row{}, inserted: map[string]insertion{}, gained: map[string]int{}}
}

// outcomeOf counts a change to a relation. It returns nil if that is ignored.
func (b *Batch) outcomeOf(relation uint32) *outcome {
	t := b.tables[relation]
	if t == nil {
		return nil
	}
	b.changes++
	if i := slices.IndexFunc(b.outcomes, func(o *outcome) bool { return o.Table == t }); i >= 0 {
		return b.outcomes[i]
	}
	b.outcomes = append(b.outcomes, newOutcome(t))
	return b.outcomes[len(b.outcomes)-1]
}

func (b *Batch) change(relation uint32, before, after row) {
	o := b.outcomeOf(relation)
	if o == nil {
		return
	}
	for _, value := range slices.Concat(before, after) {
		b.bytes += len(value)
	}
	var origin string
	switch {
	case before == nil:
	case o.Key == nil:
		o.gained[before.line()]--
	default:
		key := o.keyOf(before)
		origin = key.line()
		if earlier, pending := o.inserted[origin]; pending {
			delete(o.inserted, origin)
			after, origin = after.completed(earlier.row), earlier.origin
		} else {
			o.deleted[origin] = key
		}
	}
	switch {
	case after == nil:
	case o.Key == nil:
		o.gained[after.line()]++
	default:
		o.inserted[o.keyOf(after).line()] = insertion{after, origin}
	}
}

func (t *Table) keyOf(r row) (key row) {
	for _, position := range t.Key {
		key = append(key, r[position])
	}
	return key
}

// Apply makes the batch's changes, in the transaction that a connection has open. It can be called again.
func (b *Batch) Apply(ctx context.Context, conn *pgx.Conn) error {
	for _, o := range b.outcomes {
		o.refused = b.Refused
		if err := o.apply(ctx, conn, b.Zone); err != nil {
			return fmt.Errorf("applying changes to %s: %w", o.Name, err)
		}
	}
	return nil
}

func (o *outcome) apply(ctx context.Context, conn *pgx.Conn, zone string) error {
	if o.truncated {
		if _, err := conn.Exec(ctx, o.Truncate); err != nil {
			return err
		}
	}
	var columns row
	for _, name := range o.Columns {
		columns = append(columns, pgx.Identifier{name}.Sanitize())
	}
	deleteRows := o.deleteByKey
	if o.Key == nil {
		deleteRows = o.deleteByValue
	}
	lines, err := deleteRows(ctx, conn, columns)
	if err != nil || len(lines) == 0 {
		return err
	}
	if zone == "" || zone == "UTC" {
		return o.insert(ctx, conn, columns, lines)
	}
	const setZone = "SELECT pg_catalog.set_config('timezone', $1, true)"
	if _, err = conn.Exec(ctx, setZone, zone); err == nil {
		err = o.insert(ctx, conn, columns, lines)
	}
	if err == nil {
		_, err = conn.Exec(ctx, setZone, "UTC")
	}
	return err
}

func (o *outcome) insert(ctx context.Context, conn *pgx.Conn, columns row, lines []string) error {
	for i := range lines {
		lines[i] += "\n"
	}
	statement := fmt.Sprintf("COPY %s (%s) FROM STDIN", o.Name, strings.Join(columns, ", "))
	if columns == nil {
		statement = "COPY " + o.Name + " FROM STDIN"
	}
	if o.refused != nil {
		return CopyWhatFits(ctx, conn, statement, lines, func(line string, err error) { o.refused(o.Name, line, err) })
	}
	_, err := conn.PgConn().CopyFrom(ctx, strings.NewReader(strings.Join(lines, "")), statement)
	return err
}

// goesOnWithout reports whether a row may be missing, and if so tells of it.
func (o *outcome) goesOnWithout(line string) bool {
	if o.refused != nil {
		o.refused(o.Name, line, ErrDiverged)
	}
	return o.refused != nil
}

// deleteByKey returns the lines that are then to be inserted.
func (o *outcome) deleteByKey(ctx context.Context, conn *pgx.Conn, columns row) (lines []string, err error) {
	var keys []string
	for _, key := range o.deleted {
		var literals []string
		for _, value := range key {
			literals = append(literals, "'"+toLiteral.Replace(value)+"'")
		}
		keys = append(keys, "("+strings.Join(literals, ",")+")")
	}
	var wanted row
	for _, i := range o.inserted {
		if slices.Contains(i.row, unchanged) {
			wanted = columns
		}
	}
	origins, atOnce := map[string]row{}, batchChanges
	if len(o.Key) > 1 {
		atOnce = compositeKeysAtOnce
	}
	for some := range slices.Chunk(keys, atOnce) {
		deleted, err := o.deleteWhere(ctx, conn, "("+strings.Join(o.keyOf(columns), ", ")+")", some, wanted)
		if err != nil {
			return nil, err
		}
		for _, r := range deleted {
			origins[o.keyOf(r).line()] = r
		}
	}
	for _, i := range o.inserted {
		if origins[i.origin] == nil && slices.Contains(i.row, unchanged) {
			return nil, ErrDiverged
		}
		lines = append(lines, i.completed(origins[i.origin]).line())
	}
	return lines, nil
}

// deleteByValue is deleteByKey for a table that has none. It scans the table, deletes more copies of a row than it must, and has the rest inserted again.
func (o *outcome) deleteByValue(ctx context.Context, conn *pgx.Conn, columns row) (lines []string, err error) {
	if columns == nil {
		columns = row{"''"}
	}
	deleted, err := o.deleteLost(ctx, conn, columns)
	if err != nil {
		return nil, err
	}
	copies := maps.Clone(o.gained)
	for _, r := range deleted {
		copies[r.line()]++
	}
	for line, n := range copies {
		if n < 0 && !o.goesOnWithout(line) {
			return nil, ErrDiverged
		}
		lines = append(lines, slices.Repeat([]string{line}, max(n, 0))...)
	}
	return lines, nil
}

// deleteWhere deletes the rows for which an expression has one of some values, and returns some of their columns.
func (o *outcome) deleteWhere(ctx context.Context, conn *pgx.Conn, expression string, values, returning []string) (deleted []row, err error) {
	if len(values) == 0 {
		return nil, nil
	}
	statement := fmt.Sprintf("DELETE FROM %s WHERE %s IN (%s)", o.Name, expression, strings.Join(values, ","))
	if returning != nil {
		statement += " RETURNING " + strings.Join(returning, ", ")
	}
	results, err := conn.PgConn().Exec(ctx, statement).ReadAll()
	if err != nil {
		return nil, err
	}
	if o.Key != nil && results[0].CommandTag.RowsAffected() != int64(len(values)) && !o.goesOnWithout("one of "+strings.Join(values, ",")) {
		return nil, ErrDiverged
	}
	for _, values := range results[0].Rows {
		r := slices.Repeat(row{null}, len(values))
		for i, value := range values {
			if value != nil {
				r[i] = escape.Replace(string(value))
			}
		}
		deleted = append(deleted, r)
	}
	return deleted, nil
}
