# An import computed in UTC

Status: current.
Subject: Backups, restores and undo (bug).

An independent check imported a database whose zone was Tokyo's. A materialized view of sales by day had other days, and a check on the local hour failed the import for good.

Every connection was set to UTC, so that both sides print rows alike for the comparison. That also held for those that fill views and store rows.

Those now use the zone that a session of the source has. A follower changes to it only while it inserts, since it finds rows without a key by their text.
To use the source's zone throughout would make the comparison depend on both sides' tables of zones.

The cost is two more statements for each table in a follower's batch, unless the zone is UTC. If the target does not know the zone, the import says so and goes on in UTC. The database's settings are not copied, which the manual now says.

Test: `TestAnImportComputesInTheZoneOfItsSource`.
