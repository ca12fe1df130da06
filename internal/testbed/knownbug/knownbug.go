// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "testing"

// ExpectFailure passes while err, the result of checking the correct behavior, is not nil, and fails once it is nil.
// The title is that of the bug under "Known issues" in the manual. Errors of a test's setup must fail it directly instead.
func ExpectFailure(t testing.TB, title string, err error) {
	t.Helper()
	if err == nil {
		t.Fatalf("known issue %q no longer occurs; make this a regression test and remove the issue from the manual", title)
	}
	t.Logf("expected failure of known issue %q: %v", title, err)
}
