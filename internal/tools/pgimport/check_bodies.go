package pgimport

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
)

var explainable = regexp.MustCompile(`(?i)^(SELECT|INSERT|UPDATE|DELETE|MERGE|WITH)\b`)

// checkBodies looks into the routines, which pg_dump's script has the cluster take unread. It notes only features that
// are missing, since a name that is unknown here may be a variable, or be found through the caller's search_path.
func (c *check) checkBodies(ctx context.Context) {
	c.refusalOf(ctx, "SET check_function_bodies = on; RESET search_path")
	for _, routine := range c.routines {
		_, err := c.target.Exec(ctx, "CREATE OR REPLACE"+strings.TrimPrefix(routine, "CREATE"))
		for _, query := range queriesOf(routine) {
			if codeOf(err) != pgerr.FeatureNotSupported && explainable.MatchString(query) {
				err = c.target.PgConn().Exec(ctx, "EXPLAIN "+query).Close()
			}
		}
		if refused, ok := errors.AsType[*pgconn.PgError](err); ok && codeOf(err) == pgerr.FeatureNotSupported {
			c.note(refused.Message, routine)
		} else if err != nil && isTransient(err) {
			c.err = err
		}
	}
}

func isProcedural(routine string) bool {
	parsed, err := pg.Parse(routine)
	return err == nil && slices.ContainsFunc(parsed.Stmts[0].Stmt.GetCreateFunctionStmt().GetOptions(), func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "language" && option.GetDefElem().GetArg().GetString_().GetSval() == "plpgsql"
	})
}

// queriesOf returns the statements and the expressions in a routine of PL/pgSQL, which are read only when they run.
func queriesOf(routine string) (queries []string) {
	if !isProcedural(routine) { // the parser would end the process if it found no body in quotes
		return nil
	}
	const statementMode, expressionMode = 0.0, 2.0 // PostgreSQL's RawParseMode
	var visit func(node any)
	visit = func(node any) {
		switch node := node.(type) {
		case []any:
			for _, item := range node {
				visit(item)
			}
		case map[string]any:
			if query, ok := node["query"].(string); ok && node["parseMode"] == statementMode {
				queries = append(queries, query)
			} else if ok && node["parseMode"] == expressionMode {
				queries = append(queries, "SELECT "+query)
			}
			for _, key := range slices.Sorted(maps.Keys(node)) {
				visit(node[key])
			}
		}
	}
	var tree any
	if text, err := pg.ParsePlPgSqlToJSON(routine); err == nil && json.Unmarshal([]byte(text), &tree) == nil {
		visit(tree)
	}
	return queries
}
