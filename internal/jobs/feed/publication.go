package feed

import (
	"context"
	"fmt"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/schema/catalog"
)

const publicationPrefix = "feed/publications/"

// Operations is a set of the kinds of change. They are stored, so their values are fixed.
type Operations uint8

// The operations.
const (
	Insert Operations = 1 << iota
	Update
	Delete
	Truncate

	anyRow        = Insert | Update | Delete
	AllOperations = anyRow | Truncate
)

// A Publication selects changes.
type Publication struct {
	ID         uint32
	Database   catalog.TableID
	Name       string
	AllTables  bool              `json:",omitzero"`
	Tables     []catalog.TableID `json:",omitzero"` // some may have been dropped
	Operations Operations
	// It has only the rows in this one of so many equal ranges of hashes, unless Parts is 0.
	Part, Parts int `json:",omitzero"`
}

// CanPublish reports whether an object can be in a publication.
func CanPublish(schema *catalog.Schema, t *catalog.Table) bool {
	return isBackedUp(schema, t) && !t.Unlogged
}

func isBackedUp(schema *catalog.Schema, t *catalog.Table) bool {
	return t != nil && t.IsTable() && t.Materialized == nil && !schema.IsTemporary(t.Namespace)
}

// everything stands for the publication of a backup, which has all databases.
var everything = Publication{Operations: AllOperations}

// Has reports whether the publication has a table. One that it lists can be unlogged only if it was
// added while that change was under way, and is then sent all the same.
func (p *Publication) Has(schema *catalog.Schema, t *catalog.Table) bool {
	if p.Database == everything.Database || t != nil && slices.Contains(p.Tables, t.ID) {
		return isBackedUp(schema, t)
	}
	if !CanPublish(schema, t) {
		return false
	}
	database := schema.DatabaseOf(t.Namespace)
	return p.AllTables && database != nil && p.Database == database.ID
}

func (p *Publication) hashes() hashspace.Range { return hashspace.Part(p.Part, max(p.Parts, 1)) }

// Publications returns those of a database, by name.
func (s *Service) Publications(ctx context.Context, database catalog.TableID) ([]Publication, error) {
	return list[Publication](ctx, s, publicationPrefix+publicationKey(database, ""))
}

func publicationKey(database catalog.TableID, name string) string {
	return fmt.Sprint(database, "/", name)
}

// ChangePublication replaces a publication by what change makes of it. Nil stands for none, and change may be called several times.
// It first removes the publications of databases that have been dropped.
func (s *Service) ChangePublication(ctx context.Context, database catalog.TableID, name string, change func(*Publication) (*Publication, error)) error {
	all, err := list[Publication](ctx, s, publicationPrefix)
	if err != nil {
		return err
	}
	schema, err := s.Leases.Newest(ctx)
	for _, p := range all {
		if err == nil && schema.Scope(p.Database) == nil {
			err = update(ctx, s, publicationPrefix, publicationKey(p.Database, p.Name), func(*Publication) (*Publication, error) { return nil, nil })
		}
	}
	if err != nil {
		return err
	}
	return update(ctx, s, publicationPrefix, publicationKey(database, name), change)
}

// ErrNoPublication returns the error for a name that no publication has.
func ErrNoPublication(name string) *pgerr.Error {
	return pgerr.New(pgerr.UndefinedObject, "publication %q does not exist", name)
}

// A selection is the publications that a consumer has named. There is at least one.
type selection []Publication

func (s *Service) selectPublications(ctx context.Context, database catalog.TableID, names []string) (chosen selection, err error) {
	if len(names) == 0 {
		return selection{everything}, nil
	}
	all, err := s.Publications(ctx, database)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		i := slices.IndexFunc(all, func(p Publication) bool { return p.Name == name })
		if i < 0 {
			return nil, ErrNoPublication(name)
		}
		chosen = append(chosen, all[i])
		if all[i].hashes() != chosen[0].hashes() {
			return nil, pgerr.Unsupported("reading publications of different parts through one slot")
		}
	}
	return chosen, nil
}

// isBackup reports whether the consumer has named no publication.
func (s selection) isBackup() bool { return s[0].Database == everything.Database }

func (s selection) operationsOn(schema *catalog.Schema, t *catalog.Table) (operations Operations) {
	for i := range s {
		if s[i].Has(schema, t) {
			operations |= s[i].Operations
		}
	}
	return operations
}
