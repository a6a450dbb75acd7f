# A restore gives its user nothing

Status: current.
Subject: Backups, restores and undo (bug).

**Suspected from** a reading of the code: a backup has no `OWNER TO` for what the administrator owns, so the user that restores would own it.

It does not happen. Only a superuser can restore, and what a superuser makes belongs to the administrator. Routines are the exception, and a backup always names their owner.
`TestAUserGainsNoObjectByRestoringIt` compares the owners of each kind of object, and passed before any change. It guards that rule, on which the restore relies.
