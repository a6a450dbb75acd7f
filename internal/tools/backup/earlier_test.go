package backup

import "testing"

func TestOnlyAViewsOwnOptionIsDropped(t *testing.T) {
	const lookalike = " AS SELECT 'CREATE VIEW x WITH (security_barrier = true, owner_rights)'"
	for old, want := range map[string]string{
		`CREATE VIEW public."a b" WITH (security_barrier = false, owner_rights)`: `CREATE VIEW public."a b" WITH (security_barrier = false)`,
		"CREATE VIEW public.v WITH (security_barrier = false)":                   "CREATE VIEW public.v WITH (security_barrier = false)",
		"CREATE MATERIALIZED VIEW public.m":                                      "CREATE MATERIALIZED VIEW public.m",
	} {
		definitions := []definition{{Kind: "view", Statement: old + lookalike}}
		dropOwnerRights(definitions)
		if got := definitions[0].Statement; got != want+lookalike {
			t.Errorf("got %s, want %s", got, want+lookalike)
		}
	}
}
