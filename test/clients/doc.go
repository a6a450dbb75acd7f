// Package clients runs unchanged PostgreSQL clients, drivers and migration tools against a cluster.
//
//	test/clients/install/run
//	go test -tags clients ./test/clients
//
// The first command installs the versions that the lists in install name, from Debian, PyPI, npm and
// Maven Central. All but Debian's go to $LEDGERLINE_CLIENTS, by default ~/.cache/ledgerline-clients.
// A test fails if its client is missing. .ci/run does both.
//
// The clients' programs are in testdata. Where PostgreSQL 15 can say what is right, a test
// starts a server of its own and compares the two.
package clients
