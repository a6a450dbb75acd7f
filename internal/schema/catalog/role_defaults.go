package catalog

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// This file has what a role's sessions begin with, and what its new tables do.

// maxDefaultBytes bounds those of one role, as they are stored.
const maxDefaultBytes = 64 << 10

// A Setting is one of ALTER ROLE SET. Those of ALTER DATABASE SET belong to the role Everyone.
type Setting struct {
	Database    TableID `json:",omitzero"` // 0 for all
	Name, Value string
}

// valueSettings can change what a query returns.
var valueSettings = []string{"timezone", "search_path", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output", "default_text_search_config"}

// ChangesValues reports whether a setting is one of those, or an application's own.
func (s Setting) ChangesValues() bool {
	name := strings.ToLower(s.Name)
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "ledgerline.") || slices.Contains(valueSettings, name)
}

// A SettingChange sets or resets one. To reset the empty name resets all those of its Database.
type SettingChange struct {
	Setting
	Reset bool `json:",omitzero"`
}

// A DefaultChange is the effect of ALTER DEFAULT PRIVILEGES on one role, in one database or namespace.
type DefaultChange struct {
	Scope      TableID // the id of its record
	Grantees   []RoleRef
	Privileges Privileges
	Grant      bool `json:",omitzero"`
	Sequences  bool `json:",omitzero"` // and not tables; since wire.V7
}

// changeDefaults also forgets those of scopes that have been dropped. Either change may be nil.
func (s *Schema) changeDefaults(role *Role, set *SettingChange, grant *DefaultChange) error {
	role.Settings = slices.DeleteFunc(slices.Clone(role.Settings), func(old Setting) bool {
		return old.Database != 0 && s.tables[old.Database] == nil || set != nil && old.Database == set.Database && (old.Name == set.Name || set.Name == "")
	})
	if set != nil && !set.Reset {
		role.Settings = append(role.Settings, set.Setting)
	}
	role.Defaults = s.changedDefaults(role.Defaults, grant, false)
	role.SequenceDefaults = s.changedDefaults(role.SequenceDefaults, grant, true)
	if stored, _ := json.Marshal([]any{role.Settings, role.Defaults, role.SequenceDefaults}); len(stored) > maxDefaultBytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "the settings and default privileges of a role can take at most %d KB", maxDefaultBytes>>10)
	}
	return nil
}

// changedDefaults returns the default privileges on tables, or those on sequences, after a change that may be nil.
func (s *Schema) changedDefaults(old map[TableID]ACL, grant *DefaultChange, sequences bool) map[TableID]ACL {
	defaults := map[TableID]ACL{}
	maps.Copy(defaults, old)
	if grant != nil && grant.Sequences == sequences {
		defaults[grant.Scope] = defaults[grant.Scope].With(grant.Grantees, grant.Privileges, grant.Grant)
	}
	maps.DeleteFunc(defaults, func(scope TableID, acl ACL) bool {
		return s.tables[scope] == nil || acl.Everyone == 0 && len(acl.Grants) == 0
	})
	return defaults
}

// SettingsFor returns those of a role's new session in a database. A later one overrides an earlier one.
func (s *Schema) SettingsFor(role *Role, database TableID) []Setting {
	of := func(role *Role, database TableID) []Setting {
		return slices.DeleteFunc(slices.Clone(role.Settings), func(setting Setting) bool { return setting.Database != database })
	}
	return slices.Concat(of(s.roles[Everyone], 0), of(s.roles[Everyone], database), of(role, 0), of(role, database))
}

// ValueSettings returns the settings that code needs, to mean what it would in a role's new session in an object's database.
// They are the parameters of a startup message, and always include search_path.
func (s *Schema) ValueSettings(role *Role, object *Table) map[string]string {
	values := map[string]string{"database": s.HomeOf(object).Database, "search_path": `"$user", public`}
	if database := s.DatabaseOf(object.Namespace); database != nil {
		for _, setting := range s.SettingsFor(role, database.ID) {
			if setting.ChangesValues() {
				values[strings.ToLower(setting.Name)] = setting.Value
			}
		}
	}
	return values
}

// GrantDefaults grants a creator's default privileges on an object that it has made, if that is a table or a view.
func (e *Edit) GrantDefaults(creator *Role, t *Table) error {
	if len(creator.Defaults) == 0 || !t.IsTable() && t.View == nil {
		return nil
	}
	namespace := e.next.Scope(t.Namespace)
	for _, scope := range []TableID{namespace.Namespace, namespace.ID} {
		for role, held := range e.next.Grantees(creator.Defaults[scope]) {
			if err := e.ChangeRole(RoleChange{Name: role.Name, ID: role.ID, Tables: []TableID{t.ID}, Grant: held}); err != nil {
				return err
			}
		}
	}
	return nil
}
