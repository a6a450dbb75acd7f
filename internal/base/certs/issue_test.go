package certs

import (
	"crypto/tls"
	"errors"
	"os"
	"testing"
)

func TestANewAuthorityCertifiesNoOldKey(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	issue := func(a *Authority, dir Dir) error {
		return errors.Join(a.IssueNode(dir, "db1"), a.IssueClient(dir, "app"))
	}
	for name, sign := range map[string]func(*Authority, Dir) error{"issuing": issue, "renewing": (*Authority).Renew} {
		dir := Dir(t.TempDir())
		seen := map[string]bool{}
		newKeys := func() int {
			before := len(seen)
			for _, files := range []Pair{dir.CA(), dir.Node(), dir.Client("app")} {
				pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
				check(err)
				seen[string(pair.Leaf.RawSubjectPublicKeyInfo)] = true
			}
			return len(seen) - before
		}
		authority, err := CreateAuthority(dir)
		check(err)
		check(issue(authority, dir))
		newKeys()
		check(sign(authority, dir))
		if n := newKeys(); n != 0 {
			t.Errorf("%s under the same authority has replaced %d keys", name, n)
		}

		check(os.Remove(dir.CA().Cert))
		authority, err = CreateAuthority(dir)
		check(err)
		check(sign(authority, dir))
		if n := newKeys(); n != 3 {
			t.Errorf("%s under a new authority has replaced %d keys of 3", name, n)
		}
	}
}

func TestIssuingKeepsTheOldAuthorityWhileItIsBeingReplaced(t *testing.T) {
	old, oldErr := CreateAuthority(Dir(t.TempDir()))
	next, nextErr := CreateAuthority(Dir(t.TempDir()))
	if err := errors.Join(oldErr, nextErr); err != nil {
		t.Fatal(err)
	}
	trustedIn := func(dir Dir) string {
		text, err := os.ReadFile(dir.CA().Cert)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	both := trustedIn(next.dir) + trustedIn(old.dir)
	for before, want := range map[string]string{both: both, trustedIn(old.dir): trustedIn(next.dir)} {
		node := Dir(t.TempDir())
		if err := errors.Join(os.WriteFile(node.CA().Cert, []byte(before), 0o600), next.IssueNode(node, "db1"), next.Renew(node)); err != nil {
			t.Fatal(err)
		}
		if got := trustedIn(node); got != want {
			t.Errorf("ca.crt has\n%s\nand not\n%s", got, want)
		}
	}
}
