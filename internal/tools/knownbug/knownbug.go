// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test runs like any other. It sets its case up, which must succeed, and then passes what
// it saw to this package: an error that describes the bug, or nil if the system behaved rightly.
// docs/KNOWN-BUGS.md names each of these tests.
package knownbug

import "testing"

// Expect records that the bug has shown. If it has not, the test fails, so that whoever
// fixed the bug turns the test into an ordinary one and corrects that list.
func Expect(t testing.TB, bug error) {
	t.Helper()
	if bug == nil {
		t.Fatal("this known bug did not show: if it is fixed, assert that here, and remove it from docs/KNOWN-BUGS.md")
	}
	t.Logf("expected failure: %v", bug)
}

// Intermittent is Expect for a bug that depends on timing, and so does not show in every run.
func Intermittent(t testing.TB, bug error) {
	t.Helper()
	if bug == nil {
		t.Log("this known bug did not show in this run")
		return
	}
	Expect(t, bug)
}
