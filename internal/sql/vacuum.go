package sql

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// vacuum runs VACUUM and ANALYZE. Without FULL the former has nothing to do, since MVCC garbage collection runs continuously.
func vacuum(ctx context.Context, p planner, statement *pg.VacuumStmt) (command string, err error) {
	schema, err := p.schema(ctx)
	if err != nil {
		return "", err
	}
	tables := make([]*catalog.Table, max(len(statement.Rels), 1)) // nil stands for all
	for i, item := range statement.Rels {
		if tables[i], err = p.settings.Planner.Table(schema, item.GetVacuumRelation().Relation); err != nil {
			return "", err
		}
	}
	command = "ANALYZE"
	if statement.IsVacuumcmd {
		command = "VACUUM"
		if hasOption(statement, "full") {
			err = p.engine.vacuumFull(ctx, schema, tables)
		}
		if !hasOption(statement, "analyze") {
			return command, err
		}
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		err = p.engine.Statistics.Analyze(ctx, tables[i])
	}
	return command, err
}

func hasOption(statement *pg.VacuumStmt, name string) bool {
	return slices.ContainsFunc(statement.Options, func(node *pg.Node) bool {
		option := node.GetDefElem()
		word, number := strings.ToLower(option.Arg.GetString_().GetSval()), option.Arg.GetInteger()
		return option.Defname == name && word != "false" && word != "off" && (number == nil || number.Ival != 0)
	})
}

// vacuumFull frees the space of the tables' expired versions. It takes no lock.
func (e *Engine) vacuumFull(ctx context.Context, schema *catalog.Schema, tables []*catalog.Table) error {
	if tables[0] == nil {
		tables = schema.Tables()
	}
	var indexes []base.IndexID
	for _, t := range tables {
		for _, index := range t.Indexes {
			indexes = append(indexes, index.ID)
		}
	}
	return e.Txns.Vacuum(ctx, indexes)
}
