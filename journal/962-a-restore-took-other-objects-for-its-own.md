# A restore took other objects for its own

Status: current.

**How it showed.** A cluster had no tables, but an enum, a sequence or a view with the name of one in the backup. The restore reported success and kept that object, so an enum sorted otherwise and a view gave other rows.
Dropping every table before a restore leaves a cluster in that state.

**Cause.** A restore takes an object that exists for the work of an earlier try, and checked only for tables when it began.

**Fix.** Unless it is resuming, it refuses such a cluster before it writes anything. A role that exists is still kept, and gets the backup's attributes.

**Test.** `TestARestoreTakesNoOtherObjectForItsOwn`.

**Cost.** Those objects must be dropped first, even if they are the same as the backup's.
