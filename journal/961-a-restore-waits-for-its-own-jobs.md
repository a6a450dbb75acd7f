# A restore waits for the jobs of its earlier tries

Status: current.

**How it showed.** A restore lost its connection, or was killed and run again, while a foreign key was being validated. It ended with 55006, without the sequences' values, the views and the users.
That breaks the promise that it outlasts the loss of a node.

**Cause.** A job outlives its connection. The restore waited for that of an index, but not for that of an `ALTER TABLE`, which keeps other statements off its table.

**Fix.** After 55006, or an error that says that the object exists, it waits for the schema changes that are under way and runs the statement again. So it also makes an index whose first build was rolled back.

**Test.** `TestARestoreWaitsForTheKeyThatAnEarlierTryIsAdding`.

**Cost.** A resumed restore runs two more statements for each object that exists already.
