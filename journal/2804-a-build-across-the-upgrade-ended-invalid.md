# A build across the upgrade ended invalid, and failed writers

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check upgraded the last node while a unique index on `initcap(name)` was being built. The migration looked only at readable indexes, found nothing to rebuild, and raised the revision.
The build then ended with an index of the former values. Every insert waited for a second build, and open blocks got 40001.

The revision now waits while such an index is in the catalog and not readable. The migration then rebuilds it beside the old one, like any other.
The cost: a paused build keeps the whole cluster on the former values until it is resumed or cancelled. A build whose index enters the catalog just after the migration's last look still takes the slow way.

Test: `TestTheRevisionWaitsForABuildThatItWouldLeaveBehind`.
