// Package acceptance has the tests that need more than Go and a C compiler: the console in a browser,
// the commands in the operator's guides, and the files in deploy. It also has an upgrade under traffic.
//
//	go test -tags acceptance ./test/acceptance
//
// They need chromium, certutil, psql, curl, promtool and systemd-analyze. A test fails if its tool is
// missing. .ci/run installs them all.
package acceptance
