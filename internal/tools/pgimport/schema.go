package pgimport

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
)

// A stage is a part of the schema. It is a key of stateTable once its statements have run.
type stage string

const (
	beforeRows stage = "the tables"
	afterRows  stage = "the indexes"
	atSwitch   stage = "the foreign keys and triggers"
)

// psqlCommand matches those with which pg_dump brackets its script.
var psqlCommand = regexp.MustCompile(`(?m)^\\(un)?restrict \w+$`)

// dump returns the statements of a part of pg_dump's script.
func (r *run) dump(ctx context.Context, dsn string, part ...string) (texts []string, trees []*pg.Node, err error) {
	var complaints strings.Builder
	command := exec.CommandContext(ctx, r.PgDump, append(part, "--no-owner", "--no-privileges", "--no-tablespaces",
		"--no-publications", "--no-subscriptions", "--no-password", "--encoding=UTF8", "--dbname="+dsn)...)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		return nil, nil, refuse("%s: %v\n%s", r.PgDump, err, &complaints)
	}
	script := psqlCommand.ReplaceAllString(string(output), "")
	parsed, err := pg.Parse(script)
	if err != nil {
		return nil, nil, refuse("reading the output of %s: %v", r.PgDump, err)
	}
	for _, s := range parsed.Stmts {
		texts, trees = append(texts, strings.TrimSpace(script[s.StmtLocation:s.StmtLocation+s.StmtLen])), append(trees, s.Stmt)
	}
	return texts, trees, nil
}

// stageOf is for a statement that pg_dump puts after the rows. A primary key comes before them, since adding it later would rewrite the table.
func stageOf(tree *pg.Node) stage {
	for _, command := range tree.GetAlterTableStmt().GetCmds() {
		switch command.GetAlterTableCmd().GetDef().GetConstraint().GetContype() {
		case pg.ConstrType_CONSTR_PRIMARY:
			return beforeRows
		case pg.ConstrType_CONSTR_UNIQUE:
			if !command.GetAlterTableCmd().Def.GetConstraint().Deferrable { // which a part of a transaction need not satisfy
				return afterRows
			}
		}
	}
	if tree.GetIndexStmt() != nil {
		return afterRows
	}
	return atSwitch
}

// doneAlready lists the errors of a statement that an earlier try has run.
var doneAlready = []pgerr.Code{pgerr.DuplicateTable, pgerr.DuplicateObject, "42P06", "42723", "42P16", pgerr.NotInPrerequisiteState}

// once returns the step that runs a stage's statements, unless that is done. It records each before it runs, so that only one can be in doubt.
func (r *run) once(s stage) func(context.Context) error {
	const done = "done"
	return func(ctx context.Context) error {
		if r.state[string(s)] == done {
			return nil
		}
		settings, statements, err := r.statementsOf(ctx, s)
		if err != nil {
			return err
		}
		if err := r.noteStatements(ctx, s, statements); err != nil {
			return err
		}
		conn, err := r.connectInZone(ctx, r.target.Config().ConnString())
		if err != nil {
			return err
		}
		defer hangUp(conn)
		if _, err := conn.Exec(ctx, strings.Join(settings, ";\n")); err != nil {
			return err
		}
		defer r.board.Remove("schema")
		last, wasRefused := strings.CutPrefix(r.state[string(s)], refusedPrefix)
		doubtful, resumed := slices.Index(statements, last), last != ""
		for i := max(doubtful, 0); i < len(statements); i++ {
			r.board.Show("schema", int64(i), int64(len(statements)), "making "+string(s))
			unsure := i == doubtful && !wasRefused || doubtful < 0 && resumed // or the source's schema has been corrected
			if err := r.runStatement(ctx, conn, s, statements[i], unsure); err != nil {
				return err
			}
		}
		return r.record(ctx, string(s), done)
	}
}

// refusedPrefix goes before a stage's last statement in stateTable if the target has refused it, so that it is not in doubt.
const refusedPrefix = "refused: "

// runStatement takes an object that exists for the work of an earlier try, if it is unsure whether that has run the statement.
func (r *run) runStatement(ctx context.Context, conn *pgx.Conn, s stage, statement string, unsure bool) error {
	if err := r.record(ctx, string(s), statement); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, statement)
	switch {
	case err == nil:
		return nil
	case unsure && slices.Contains(doneAlready, codeOf(err)): // it may be another object after all
		return r.record(ctx, s.checksumKey(), mixed)
	case !isTransient(err):
		_ = r.record(ctx, string(s), refusedPrefix+statement) // or else the schemas will be compared
	}
	return fmt.Errorf("%w\n%s", err, statement)
}

func (r *run) statementsOf(ctx context.Context, s stage) (settings, statements []string, err error) {
	for _, section := range []string{"pre-data", "post-data"} {
		if section == "pre-data" && s != beforeRows {
			continue
		}
		texts, trees, err := r.dump(ctx, r.From, "--section="+section)
		if err != nil {
			return nil, nil, err
		}
		for i, tree := range trees {
			if create := tree.GetCreateFunctionStmt(); create != nil {
				if texts[i], err = r.closingRoutine(ctx, texts[i], create); err != nil {
					return nil, nil, err
				}
			}
			if tree.GetVariableSetStmt() != nil || tree.GetSelectStmt() != nil {
				settings = append(settings, texts[i])
			} else if section == "pre-data" || stageOf(tree) == s {
				statements = append(statements, texts[i])
			}
		}
	}
	return settings, statements, nil
}
