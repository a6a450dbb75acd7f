package backup

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A restore is made of statements that only add, into a cluster that may have roles and privileges of its own, and it
// takes an object that exists for the work of an earlier try. So it ends by reading the cluster's definitions back.
// Their texts may differ from the backup's in harmless ways, as they come from another release, or name another route.
// So it compares which objects there are, and who may do what with them.

// A grant is one privilege on one object. Its parts are as SQL writes them.
type grant struct {
	database, privilege, object, grantee string
}

var grantCommand = regexp.MustCompile(`(?s)^GRANT ([A-Z, ]+) ON (.+) TO (` + identifier + `)$`)

// grantsIn takes the GRANT statements among some definitions apart.
func grantsIn(definitions []definition) (grants []grant) {
	for _, d := range definitions {
		if d.Kind != "grant" && d.Kind != "option" {
			continue
		}
		in, _, commands := d.split()
		for _, command := range splitOutsideQuotes(commands, ";\n") {
			parts := grantCommand.FindStringSubmatch(command)
			if parts == nil {
				continue
			}
			objects := []string{parts[2]}
			if d.Kind == "grant" { // the others are about one object, which may be a routine with parameters
				objects = splitOutsideQuotes(parts[2], ", ")
			}
			for privilege := range strings.SplitSeq(parts[1], ", ") {
				for _, object := range objects {
					grants = append(grants, grant{in.database, privilege, object, parts[3]})
				}
			}
		}
	}
	return grants
}

func (g grant) isOnScope() bool {
	return strings.HasPrefix(g.object, "SCHEMA ") || strings.HasPrefix(g.object, "DATABASE ")
}

func (g grant) revocation() string {
	return fmt.Sprintf("%sREVOKE %s ON %s FROM %s", tableName{database: g.database}.enter(), g.privilege, g.object, g.grantee)
}

func (r *restore) readDefinitions(ctx context.Context) (definitions []definition, err error) {
	err = r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) (err error) {
		definitions, err = collect[definition](ctx, conn, "SELECT kind, name, statement, false, '', '' FROM ledgerline.definitions")
		return err
	})
	return definitions, err
}

// surplus returns the grants among some definitions that the backup lacks.
func (r *restore) surplus(definitions []definition) []grant {
	own := map[grant]bool{}
	for _, g := range grantsIn(r.Definitions) {
		own[g] = true
	}
	return slices.DeleteFunc(grantsIn(definitions), func(g grant) bool { return own[g] })
}

// alignScopes is for the main database and its public, which the cluster has already. It takes from PUBLIC and the
// backup's roles what they lack in the backup. The operator's other roles keep what they have.
func (r *restore) alignScopes(ctx context.Context) error {
	present, err := r.readDefinitions(ctx)
	if err != nil {
		return err
	}
	var changes []definition
	for _, g := range r.surplus(present) {
		name := splitName(g.grantee)[0]
		if g.isOnScope() && (name == "public" || slices.ContainsFunc(r.Definitions, func(d definition) bool { return d.Kind == "role" && d.Name == name })) {
			r.say("The cluster's privileges differ from the backup's: %s", g.revocation())
			changes = append(changes, definition{Kind: "grant", Name: name, Statement: g.revocation()})
		}
	}
	return r.define(ctx, changes)
}

// comparedKinds are those of the definitions that make an object, which has the same name in every release.
var comparedKinds = []string{"database", "type", "table", "view", "routine", "trigger", "role"}

// compare notes the backup's objects that the cluster lacks for no known reason, and the privileges on its relations
// that the backup lacks.
func (r *restore) compare(ctx context.Context) error {
	present, err := r.readDefinitions(ctx)
	if err != nil {
		return err
	}
	type object struct{ kind, name string }
	accounted, relations := map[object]bool{}, map[tableName]bool{}
	for _, d := range present {
		accounted[object{strings.Replace(d.Kind, "draft", "view", 1), d.Name}] = true
	}
	for _, f := range r.refused {
		accounted[object{f.Kind, f.Name}] = true
	}
	for _, d := range r.Definitions {
		isCompared := slices.Contains(comparedKinds, d.Kind) || d.Kind == "index" && !r.outdated // see defineOne
		if isCompared && !accounted[object{d.Kind, d.Name}] {
			r.noted = append(r.noted, fmt.Errorf("the cluster lacks the %s %q: %s", d.Kind, d.Name, d.Statement))
		}
		if d.Kind == "table" || d.Kind == "view" || d.Kind == "sequence" {
			relations[listedName(d.Name)] = true
		}
	}
	if !r.Recorded { // its statements spell names otherwise
		return nil
	}
	for _, g := range r.surplus(present) {
		name := strings.TrimPrefix(g.object, "SEQUENCE ")
		if dottedName.MatchString(name) && relations[tableName{database: g.database}.beside(name)] {
			r.noted = append(r.noted, fmt.Errorf("the cluster has a privilege that the backup lacks: %s", g.revocation()))
		}
	}
	return nil
}
