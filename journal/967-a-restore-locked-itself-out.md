# A restore locked itself out

Status: current.

**How it showed.** A cluster without certificates had the superuser `postgres`, who took the backup. The restore under that name failed with 42501 before the grants, and so did every further run.

**Cause.** There a name that is no role's stands for the administrator. Once the restore had created the role, which got its attributes only at the end, its sessions were that role's.

**Fix.** A superuser's role is created as one. It still cannot log in to a secure cluster until the end.

**Test.** `TestASuperuserRestoresItsOwnRole`.

**Cost.** None. Restore an earlier backup as `ledgerline`.
