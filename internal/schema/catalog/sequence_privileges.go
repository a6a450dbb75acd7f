package catalog

// SequencePrivileges are those that there are on a sequence.
const SequencePrivileges = Usage | Select | Update

// DrawPrivileges let a user draw from a sequence and read it. Whoever may write a table has them on the sequences that
// its columns own.
const DrawPrivileges = Usage | Select

// ACL returns what has been granted on a sequence. One from before wire.V7 that no column owns is open to all users.
func (n NamedSequence) ACL() ACL {
	switch {
	case n.Granted != nil:
		return *n.Granted
	case n.Owner == nil:
		return ACL{Everyone: DrawPrivileges}
	}
	return ACL{}
}

// PrivilegesOn returns what a role may do with a sequence.
func (s *Schema) PrivilegesOn(role *Role, sequence NamedSequence) Privileges {
	if s.Owns(role, sequence.Record) {
		return SequencePrivileges
	}
	acl := sequence.ACL()
	held := acl.Everyone
	for group := range s.WithGroups(role) {
		held |= acl.Grants[group.ID]
	}
	if sequence.Owner != nil && s.Privileges(role, sequence.Owner.ID)&(Insert|Update) != 0 {
		held |= DrawPrivileges
	}
	return held
}

// NewSequenceACL returns what a creator's default privileges grant on a new sequence in a namespace.
func (s *Schema) NewSequenceACL(creator *Role, namespace TableID) *ACL {
	var acl ACL
	if scope := s.Scope(namespace); scope != nil {
		for _, id := range []TableID{scope.Namespace, scope.ID} {
			for role, held := range s.Grantees(creator.SequenceDefaults[id]) {
				acl = acl.With([]RoleRef{role.Ref()}, held, true)
			}
		}
	}
	return &acl
}
