package pgcatalog

import (
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// letters are how an aclitem writes privileges, in its order.
var letters = []struct {
	letter, name string
	privilege    catalog.Privileges // 0 for one that only a superuser has
}{
	{"a", "INSERT", catalog.Insert}, {"r", "SELECT", catalog.Select}, {"w", "UPDATE", catalog.Update}, {"d", "DELETE", catalog.Delete},
	{"D", "TRUNCATE", catalog.Truncate}, {"x", "REFERENCES", 0}, {"t", "TRIGGER", 0},
	{"X", "EXECUTE", 0}, {"U", "USAGE", catalog.Usage}, {"C", "CREATE", catalog.Create}, {"T", "TEMPORARY", catalog.Temporary}, {"c", "CONNECT", catalog.Connect},
}

func lettersOf(held catalog.Privileges) (text string) {
	for _, l := range letters {
		text += choose(held&l.privilege != 0, l.letter, "")
	}
	return text
}

// aclItem returns an aclitem's text. An empty grantee is PUBLIC.
func aclItem(grantee, granted, grantor string) string {
	quote := func(name string) string { return choose(name == "", "", expr.QuoteIdentifier(name)) }
	return quote(grantee) + "=" + granted + "/" + quote(grantor)
}

// defaultACL is acldefault, for an object of the kind that a letter names.
func (s *snapshot) defaultACL(kind string, owner uint32) []string {
	name := s.roleName(owner)
	items := []string{}
	if granted := map[string]string{"d": "Tc", "f": "X", "l": "U", "T": "U"}[kind]; granted != "" {
		items = append(items, aclItem("", granted, name))
	}
	own := map[string]string{"r": "arwdDxt", "s": "rwU", "d": "CTc", "f": "X", "l": "U", "L": "rw", "n": "UC", "t": "C", "F": "U", "S": "U", "T": "U"}
	if granted := own[kind]; granted != "" {
		items = append(items, aclItem(name, granted, name))
	}
	return items
}

// acl returns relacl, which is NULL until something has been granted.
func (s *snapshot) acl(r *relation) (items []string) {
	if r.sequence != nil {
		items = s.aclItems(r.sequence.ACL(), r.owner)
	} else if r.table != nil && r.oid == uint32(r.table.ID) {
		for _, role := range s.granteesOf(r.table) {
			granted := lettersOf(role.Grants[r.table.ID])
			if isPublic := role.Name == catalog.Everyone; granted != "" && (isPublic || roleOID(role) != r.owner) {
				items = append(items, aclItem(choose(isPublic, "", role.Name), granted, s.roleName(r.owner)))
			}
		}
	}
	if items == nil {
		return nil
	}
	return append(s.defaultACL(choose(r.kind == sequenceKind, "s", "r"), r.owner), items...)
}

var aclItemParts = regexp.MustCompile(`^((?:"[^"]*")*|[^="]*)=(\w*)/(.*)$`)

// explodeACL is aclexplode.
func (s *snapshot) explodeACL(acl datum.Datum) (rows []row) {
	oid := func(name string) datum.Datum {
		found, _ := s.oidNamed(datum.RegRole, name)
		for _, owner := range s.owners {
			found = choose(expr.QuoteIdentifier(owner.Name) == name, roleOID(owner), found)
		}
		return valueOf(found)
	}
	for item := range acl.Elements() {
		match := aclItemParts.FindStringSubmatch(item.Text())
		for _, l := range letters {
			if match != nil && strings.Contains(match[2], l.letter) {
				rows = append(rows, row{oid(match[3]), oid(match[1]), valueOf(l.name), valueOf(false)})
			}
		}
	}
	return rows
}

// An inquiry says whether a role has one privilege on the object that the arguments from number first on name.
// It returns nil if they are an OID that nothing has.
type inquiry func(c call, role *catalog.Role, first int, privilege string) (any, error)

// privilegeFunctions declares has_table_privilege or a function like it, with and without a role, and for each way to name the object.
func privilegeFunctions(name string, inquire inquiry, objects ...string) (list []function) {
	for _, role := range []string{"", "name, ", "oid, "} {
		for _, object := range objects {
			list = append(list, function{name + "(" + role + object + ", text) bool", func(c call) (any, error) { return c.hasPrivilege(role != "", inquire) }})
		}
	}
	return list
}

// hasPrivilege reports whether the role has any of a list of privileges.
func (c call) hasPrivilege(namesRole bool, inquire inquiry) (held any, err error) {
	role := c.user.Role(c.schema)
	switch {
	case namesRole && c.Type(0).Is(datum.OID):
		role = c.roleByOID(c.oid(0))
	case namesRole && c.text(0) == catalog.Everyone:
		role = c.schema.Role(catalog.Everyone)
	case namesRole && c.roleNamed(c.text(0)) == nil:
		return nil, missingRole(c.text(0))
	case namesRole:
		role = c.roleNamed(c.text(0))
	}
	if role == nil {
		return false, nil
	}
	for item := range strings.SplitSeq(strings.ToUpper(c.text(c.Len()-1)), ",") {
		privilege, _, withOption := strings.Cut(strings.TrimSpace(item), " WITH ")
		if !slices.Contains(privilegeNames, privilege) {
			return nil, pgerr.New(pgerr.InvalidParameterValue, "unrecognized privilege type: %q", strings.TrimSpace(item))
		}
		one, err := inquire(c, role, choose(namesRole, 1, 0), privilege)
		if one == nil || err != nil {
			return nil, err
		}
		held = held == true || one == true && (role.Superuser || !withOption)
	}
	return held, nil
}

var privilegeNames = strings.Fields("INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER EXECUTE USAGE CREATE TEMPORARY TEMP CONNECT MEMBER")

func onRelation(c call, role *catalog.Role, first int, privilege string) (any, error) {
	r, err := c.relation(first)
	switch {
	case pgerr.Is(err, pgerr.UndefinedTable) && c.isHidden(c.text(first)):
		return false, nil
	case r == nil:
		return nil, err
	case role.Superuser:
		return true, nil
	case r.table == nil:
		return privilege == "SELECT" && !slices.Contains(secret, r.name), nil
	case r.sequence != nil:
		return c.schema.PrivilegesOn(role, *r.sequence)&catalog.PrivilegeNames[strings.ToLower(privilege)] != 0, nil
	}
	return c.schema.Privileges(role, r.table.ID)&catalog.PrivilegeNames[strings.ToLower(privilege)] != 0, nil
}

func onSequence(c call, role *catalog.Role, first int, privilege string) (any, error) {
	asked := catalog.PrivilegeNames[strings.ToLower(privilege)] & catalog.SequencePrivileges
	if asked == 0 {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "unrecognized privilege type: %q", privilege)
	}
	r, err := c.relation(first)
	switch {
	case pgerr.Is(err, pgerr.UndefinedTable) && c.isHidden(c.text(first)): // as that of a hidden table's column is
		found, err := plan.FindSequence(c.schema, c.path, c.text(first))
		return err == nil && c.schema.PrivilegesOn(role, found)&asked != 0, err
	case r == nil:
		return nil, err
	case r.sequence == nil:
		return nil, pgerr.New(pgerr.WrongObjectType, "%q is not a sequence", r.name)
	}
	return c.schema.PrivilegesOn(role, *r.sequence)&asked != 0, nil
}

// isHidden reports whether a name is that of a relation which the snapshot leaves out. Any query would tell the user as much.
func (s *snapshot) isHidden(name string) bool {
	parts, err := syntax.SplitName(name)
	return err == nil && s.schema.Has(s.schema.FindParts(s.path, parts))
}

// onColumn gives the privilege on the table, since there are none on single columns.
func onColumn(c call, role *catalog.Role, first int, privilege string) (any, error) {
	if r, _ := c.relation(first); r != nil {
		if c.Type(first + 1).IsInteger() {
			if number := int(c.At(first + 1).Int()); number < 1 || number > len(r.columns) || r.columns[number-1].Hidden {
				return nil, nil
			}
		} else if _, err := r.columnNamed(c.text(first + 1)); err != nil {
			return nil, err
		}
	}
	return onRelation(c, role, first, privilege)
}

// onObject returns the inquiry for a kind of object on which everybody has one privilege, and only superusers the others.
func onObject(kind datum.Kind, everybodys string) inquiry {
	return func(c call, role *catalog.Role, first int, privilege string) (any, error) {
		if c.Type(first).Is(datum.OID) {
			if c.nameOfOID(kind, c.oid(first)) == "" {
				return nil, nil
			}
		} else if _, err := c.oidNamed(kind, choose(kind == datum.RegNamespace, expr.QuoteIdentifier(c.text(first)), c.text(first))); err != nil {
			return nil, err
		}
		return role.Superuser || privilege == everybodys, nil
	}
}

func onRole(c call, role *catalog.Role, first int, _ string) (any, error) {
	if c.Type(first).Is(datum.OID) {
		return role.Superuser || c.schema.IsMember(role, c.oid(first)), nil
	}
	group := c.schema.Role(c.text(first))
	if c.roleNamed(c.text(first)) == nil && (group == nil || c.owners[group.ID] != group) {
		return nil, missingRole(c.text(first))
	}
	return role.Superuser || c.schema.IsMember(role, group.ID), nil
}
