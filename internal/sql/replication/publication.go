package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
)

// An Edit is what a statement does to some publications.
type Edit struct {
	Command string
	Names   []string
	// MissingOK says that feed.ErrNoPublication is only worth a notice.
	MissingOK bool
	// Change is for feed.Service.ChangePublication.
	Change func(name string, p *feed.Publication) (*feed.Publication, error)
}

// A Resolver finds a table that a statement names, if that can be published.
type Resolver func(*pg.RangeVar) (*catalog.Table, error)

// EditOf returns nil unless a statement is about publications.
func EditOf(tree *pg.Node, database catalog.TableID, resolve Resolver) *Edit {
	existing := func(command string, change func(*feed.Publication) (*feed.Publication, error), names ...string) *Edit {
		return &Edit{Command: command, Names: names, Change: func(name string, p *feed.Publication) (*feed.Publication, error) {
			if p == nil {
				return nil, feed.ErrNoPublication(name)
			}
			return change(p)
		}}
	}
	switch create, alter, drop, owner := tree.GetCreatePublicationStmt(), tree.GetAlterPublicationStmt(), tree.GetDropStmt(), tree.GetAlterOwnerStmt(); {
	case create != nil:
		return &Edit{Command: "CREATE PUBLICATION", Names: []string{create.Pubname}, Change: func(name string, other *feed.Publication) (*feed.Publication, error) {
			if other != nil {
				return nil, pgerr.New(pgerr.DuplicateObject, "publication %q already exists", name)
			}
			p := &feed.Publication{ID: 1<<30 + rand.Uint32N(1<<30), Database: database, Name: name, AllTables: create.ForAllTables, Operations: feed.AllOperations}
			return p, alterPublication(p, &pg.AlterPublicationStmt{Options: create.Options, Pubobjects: create.Pubobjects, Action: pg.AlterPublicationAction_AP_SetObjects}, resolve)
		}}
	case alter != nil:
		return existing("ALTER PUBLICATION", func(p *feed.Publication) (*feed.Publication, error) { return p, alterPublication(p, alter, resolve) }, alter.Pubname)
	case owner.GetObjectType() == pg.ObjectType_OBJECT_PUBLICATION: // as pg_dump writes
		return existing("ALTER PUBLICATION", func(p *feed.Publication) (*feed.Publication, error) {
			if owner.Newowner.Rolename != catalog.Administrator {
				return nil, pgerr.Unsupported("a publication that another than %s owns", catalog.Administrator)
			}
			return p, nil
		}, owner.Object.GetString_().GetSval())
	case drop.GetRemoveType() == pg.ObjectType_OBJECT_PUBLICATION:
		edit := existing("DROP PUBLICATION", func(*feed.Publication) (*feed.Publication, error) { return nil, nil })
		for _, object := range drop.Objects {
			edit.Names = append(edit.Names, object.GetString_().GetSval())
		}
		edit.MissingOK = drop.MissingOk
		return edit
	}
	return nil
}

func alterPublication(p *feed.Publication, statement *pg.AlterPublicationStmt, resolve Resolver) error {
	for _, option := range statement.Options {
		if err := setOption(p, option.GetDefElem().Defname, option.GetDefElem().Arg); err != nil {
			return err
		}
	}
	if len(statement.Pubobjects) > 0 && p.AllTables {
		return pgerr.New(pgerr.NotInPrerequisiteState, "publication %q is defined as FOR ALL TABLES", p.Name)
	}
	if len(statement.Pubobjects) > 0 && statement.Action == pg.AlterPublicationAction_AP_SetObjects {
		p.Tables = nil
	}
	for _, object := range statement.Pubobjects {
		named := object.GetPublicationObjSpec().GetPubtable()
		if named == nil || named.WhereClause != nil || len(named.Columns) > 0 {
			return pgerr.Unsupported("a publication of a schema, or of some rows or columns of a table,")
		}
		t, err := resolve(named.Relation)
		if err != nil {
			return err
		}
		switch i, drops := slices.Index(p.Tables, t.ID), statement.Action == pg.AlterPublicationAction_AP_DropObjects; {
		case drops && i < 0:
			return pgerr.New(pgerr.UndefinedObject, "relation %q is not part of the publication", t.Name)
		case drops:
			p.Tables = slices.Delete(p.Tables, i, i+1)
		case i < 0:
			p.Tables = append(p.Tables, t.ID)
		case statement.Action == pg.AlterPublicationAction_AP_AddObjects:
			return pgerr.New(pgerr.DuplicateObject, "relation %q is already member of publication %q", t.Name, p.Name)
		}
	}
	return nil
}

var operationNames = map[string]feed.Operations{"insert": feed.Insert, "update": feed.Update, "delete": feed.Delete, "truncate": feed.Truncate}

func setOption(p *feed.Publication, name string, argument *pg.Node) error {
	value := argument.GetString_().GetSval()
	if word := argument.GetTypeName().GetNames(); len(word) > 0 { // that is how the grammar takes one without quotes
		value = word[0].GetString_().GetSval()
	}
	switch name {
	case "publish":
		p.Operations = 0
		for _, word := range strings.FieldsFunc(strings.ToLower(value), func(r rune) bool { return r == ',' || r == ' ' }) {
			if operationNames[word] == 0 {
				return pgerr.New(pgerr.SyntaxError, "unrecognized value for publication option \"publish\": %q", word)
			}
			p.Operations |= operationNames[word]
		}
	case "part":
		if _, err := fmt.Sscanf(value+"\n", "%d/%d\n", &p.Part, &p.Parts); err != nil || p.Part < 0 || p.Part >= p.Parts || p.Parts > feed.MaxRecords {
			return pgerr.New(pgerr.InvalidParameterValue, "part must be such as '0/4', the first of four, and there can be at most %d", feed.MaxRecords)
		}
	case "publish_via_partition_root": // there are no partitions
	default:
		return pgerr.New(pgerr.SyntaxError, "unrecognized publication parameter: %q", name)
	}
	return nil
}
