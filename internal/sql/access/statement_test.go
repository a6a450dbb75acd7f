package access

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
)

func setPassword(t *testing.T, user User, password string) (catalog.RoleChange, error) {
	tree, err := syntax.Parse("ALTER USER app PASSWORD '" + password + "'")
	if err != nil {
		t.Fatal(err)
	}
	return AlterRole(tree.GetAlterRoleStmt(), user)
}

func TestADelayedChangeOfPasswordMissesANewRoleOfTheSameName(t *testing.T) {
	edit := catalog.Empty().Edit()
	apply := func(change catalog.RoleChange) {
		if err := edit.ChangeRole(change); err != nil {
			t.Fatal(err)
		}
	}
	apply(catalog.RoleChange{Name: "app", Create: true})
	schema := edit.Schema()
	delayed, err := setPassword(t, User{Name: "app", ID: schema.Role("app").ID}, "mine")
	if err != nil {
		t.Fatal(err)
	}
	edit = schema.Edit()
	apply(delayed)
	apply(catalog.RoleChange{Name: "app", Drop: true})
	apply(catalog.RoleChange{Name: "app", Create: true})
	if err := edit.ChangeRole(delayed); !pgerr.Is(err, pgerr.UndefinedObject) {
		t.Errorf("the dropped user set the new one's password: %v", err)
	}
}

func TestAHugePasswordIsRefused(t *testing.T) {
	if _, err := setPassword(t, User{Name: "app"}, strings.Repeat("\ufdfa", 1000)); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("got %v", err)
	}
}
