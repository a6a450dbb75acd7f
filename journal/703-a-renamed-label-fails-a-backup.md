# A renamed label fails the backup that is running

Status: current.

**How it showed.** `ALTER TYPE ... RENAME VALUE` ran beside a backup, which reported success. After one rename it could not be restored. After two labels had changed places, it restored rows with the wrong values.

**The cause.** The definitions had the old labels, but a `COPY` at the old snapshot prints today's. The check that follows each `COPY` looked only at the columns' slots and types.

**The fix.** That check also covers the labels that have been renamed. Adding a value still does no harm.

**Test.** `TestABackupFailsIfLabelsChange`.

**The cost.** Such a backup must be taken again.
