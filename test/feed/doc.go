// Package feed tests the change feed through a client of logical replication. test/clients has PostgreSQL's own.
package feed
