package pgimport

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
)

// Check returns all that an import would refuse in the source's settings and schema. It reads no rows, and
// runs the schema's statements at the first of the DSNs, which must be of a cluster that is thrown away.
func Check(ctx context.Context, options Options) (obstacles []string, err error) {
	c := &check{run: &run{Options: options}}
	if err := c.connectToSource(ctx); err != nil {
		return nil, err
	}
	defer hangUp(c.source)
	if c.target, err = connect(ctx, c.DSNs[0]); err != nil {
		return nil, err
	}
	defer hangUp(c.target)
	if c.tables, err = collect[table](ctx, c.source, listTables); err != nil {
		return nil, err
	}
	steps := []func(context.Context) error{c.checkOrder, c.checkLargeObjects}
	if c.Follow {
		steps = append(steps, c.checkLevel, c.checkLogged, c.checkIdentities)
	}
	for _, step := range steps {
		err := step(ctx)
		if _, refused := errors.AsType[refusal](err); refused {
			c.obstacles = append(c.obstacles, err.Error())
		} else if err != nil {
			return nil, err
		}
	}
	if err := c.checkVirtualColumns(ctx); err != nil { // the schema cannot be read
		if _, refused := errors.AsType[refusal](err); !refused {
			return nil, err
		}
		return append(c.obstacles, err.Error()), nil
	}
	for _, s := range []stage{beforeRows, afterRows, atSwitch} {
		settings, statements, err := c.statementsOf(ctx, s)
		if err != nil {
			return nil, err
		}
		for _, statement := range slices.Concat(settings, statements) {
			c.try(ctx, statement)
			if c.err != nil {
				return nil, c.err
			}
		}
	}
	c.checkBodies(ctx)
	return c.obstacles, c.err
}

type check struct {
	*run
	obstacles []string
	routines  []string // the statements that have made one
	err       error    // the first that says nothing about the schema
}

// refusalOf runs a statement, and returns why it was refused, or "".
func (c *check) refusalOf(ctx context.Context, statement string) string {
	if c.err != nil {
		return ""
	}
	_, err := c.target.Exec(ctx, statement)
	refused, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || isTransient(err) {
		c.err = err
		return ""
	}
	undefined := []pgerr.Code{pgerr.UndefinedTable, pgerr.UndefinedObject, pgerr.UndefinedFunction}
	if len(c.obstacles) > 0 && slices.Contains(undefined, pgerr.Code(refused.Code)) {
		return refused.Message + " (perhaps for a reason above)"
	}
	return refused.Message
}

func (c *check) note(why, where string) {
	if why != "" {
		c.obstacles = append(c.obstacles, why+"\n    "+strings.ReplaceAll(where, "\n", "\n    "))
	}
}

// comments matches what pg_dump puts before a statement.
var comments = regexp.MustCompile(`\A(\s*--.*\n)*\s*`)

func (c *check) try(ctx context.Context, statement string) {
	why := c.refusalOf(ctx, statement)
	if why == "" {
		if bare := comments.ReplaceAllString(statement, ""); strings.HasPrefix(bare, "CREATE FUNCTION ") || strings.HasPrefix(bare, "CREATE PROCEDURE ") {
			c.routines = append(c.routines, bare)
		}
		return
	}
	if parsed, err := pg.Parse(statement); err == nil && parsed.Stmts[0].Stmt.GetCreateStmt() != nil {
		c.takeApart(ctx, parsed)
	} else {
		c.note(why, comments.ReplaceAllString(statement, ""))
	}
}

// takeApart finds every reason for which a table is refused, by making it again and again with one more of its
// parts. It leaves the table with those that were accepted, so that what depends on it can be tried too.
func (c *check) takeApart(ctx context.Context, parsed *pg.ParseResult) {
	whole := parsed.Stmts[0].Stmt.GetCreateStmt()
	name := pgx.Identifier{whole.Relation.Schemaname, whole.Relation.Relname}.Sanitize()
	made := &pg.CreateStmt{Relation: pg.MakeSimpleRangeVar(whole.Relation.Relname, 0), Oncommit: whole.Oncommit}
	made.Relation.Schemaname = whole.Relation.Schemaname
	remake := func(table *pg.CreateStmt) string {
		parsed.Stmts[0].Stmt = &pg.Node{Node: &pg.Node_CreateStmt{CreateStmt: table}}
		text, err := pg.Deparse(parsed)
		if err != nil {
			c.err = err
		}
		c.refusalOf(ctx, "DROP TABLE IF EXISTS "+name)
		return c.refusalOf(ctx, text)
	}
	columnAt := func(column *pg.ColumnDef) *pg.Node { return &pg.Node{Node: &pg.Node_ColumnDef{ColumnDef: column}} }
	// First the types, since a column's expression may name a later one.
	var columns []*pg.ColumnDef
	for _, part := range whole.TableElts {
		if column := part.GetColumnDef(); column != nil {
			bare := &pg.ColumnDef{Colname: column.Colname, TypeName: column.TypeName, CollClause: column.CollClause}
			made.TableElts, columns = append(made.TableElts, columnAt(bare)), append(columns, column)
			if why := remake(made); why != "" {
				c.note(why, fmt.Sprintf("the column %q of %s", column.Colname, name))
				bare.TypeName, bare.CollClause, column.Constraints = &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("text")}, Typemod: -1}, nil, nil
			}
		}
	}
	for i, column := range columns {
		if bare := made.TableElts[i].GetColumnDef(); len(column.Constraints) > 0 {
			bare.Constraints = column.Constraints
			if why := remake(made); why != "" {
				c.note(why, fmt.Sprintf("the column %q of %s", column.Colname, name))
				bare.Constraints = nil
			}
		}
	}
	for _, part := range whole.TableElts {
		if part.GetColumnDef() == nil {
			made.TableElts = append(made.TableElts, part)
			if why := remake(made); why != "" {
				c.note(why, fmt.Sprintf("the constraint %q of %s", part.GetConstraint().GetConname(), name))
				made.TableElts = made.TableElts[:len(made.TableElts)-1]
			}
		}
	}
	whole.TableElts = made.TableElts
	if why := remake(whole); why != "" {
		c.note(why, "the table "+name)
		remake(made)
	}
}
