# A view could name an index that was being dropped

Status: current.

**How it showed.** In an independent check, `CREATE VIEW named AS SELECT 'i'::regclass::text` ran during `DROP INDEX i`. Both succeeded, and the view then failed with 42P01.

**The cause.** Only the statement looked for views that name the index, before it submitted its job. A view could come after that look, either before the job's first step or after it.

**The fix.** The job looks again in its first step, on the schema that it changes, and fails with 2BP01. From that step on, a view that names the index gets 55006.
So does one that names an index which is being built, since a build that fails drops it. A view that was defined before the step and commits after it got 40001 already.

**The test.** `TestAViewCannotNameAnIndexThatIsBeingDropped`.

**The cost.** The owner parses each view that may have such a name, once for each `DROP INDEX`. During an upgrade from `4942465`, an older owner or gateway still lacks its half of the check.
