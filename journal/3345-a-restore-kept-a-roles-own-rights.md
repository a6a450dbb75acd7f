# A restore kept the rights of a role that existed

Status: current.
Subject: Backups, restores and undo (bug).

An independent check restored into a cluster that had a role of the backup's. It got the backup's password, `LOGIN` and `SUPERUSER`, but kept its own `CREATEDB` and memberships, and with those the right to read restored tables.
A membership in the opposite direction also made the backup's own fail as a circle.

`CREATEDB` came only with `CREATE ROLE`, which a restore skips if the role exists, and memberships were only added.

The restore now compares those roles with the backup first, changes what differs, and says so. It does that itself, and not by new statements in the backup, so earlier backups get it too.
Roles that the backup does not have are left alone, and so are a role's settings and default privileges.

Test: `TestARoleThatExistsGetsTheRightsOfTheBackup`.
