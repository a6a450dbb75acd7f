# A new user saw the sessions of a dropped namesake

Status: current.

**How it showed.** After `DROP USER guest; CREATE USER guest`, the new user read the old one's last statements in `pg_stat_activity`, and could end its sessions.

**Cause.** A session's owner was compared by name.

**Fix.** A node reports no user for a session whose role has been dropped, so `usename` is NULL, as in PostgreSQL. Only a superuser sees it.

**Test.** `TestASecureCluster/a_new_user_of_an_old_name`.

**Cost.** None.
