# Attempts on the last small fixes

Status: current.

An independent check attacked the fixes of journals 1240, 1241, 1242, 1244, 1255 and 1290. One of them had caused a new bug.

## An older view stopped working, and stopped a restore

**How it showed.** `ee25312` made a view with `substring(s, '1', '4')`. After the upgrade, reading it gave 0A000, and so did `REFRESH`, and adding or dropping a column of the table under it.
The restore of that release's backup stopped at the view, before the later views, the users and their privileges.

**The cause.** A view is stored as text, and bound again for each use. [1244](1244-substring-took-a-pattern-for-a-position.md) made the binder refuse that text. Indexes, checks and defaults are stored bound, and held.

**The fix.** A stored view's two literals get casts to `int4` as it is parsed. So it keeps its values, as [an older index does](1120-a-function-keeps-its-values.md), and its printed definition and new backups say what it computes.
A restore leaves out a view that gets 0A000, and what needs that view. It does everything else, and ends with an error that has those statements. It cannot add the casts, since the tools have no parser.

**The tests** are `TestAnOlderViewKeepsThePositionsOfItsSubstring` and `TestAViewThatIsNowRefusedDoesNotStopARestore`. By hand, a directory and a backup of the real `ee25312` were tried before and after.

**The cost.** Such a view goes on giving positions, also if its author meant a pattern. A `GRANT` that names an omitted view is left out whole, with the other tables that it names.

## What held

- **An index that a view names** was kept from a plain, concurrent, detached and multiple drop, and from the drop of its column or constraint. It stayed named through a rename, `REINDEX` and a rewrite.
- **Portals in a failed block,** with and without a savepoint, gave 25P02 and ran nothing. `ROLLBACK` and `COMMIT` through a portal ended the block, and `ROLLBACK TO` let an older portal go on.
- **`lock_timeout`.** A lone session with 1 ms never waited for its own earlier DDL. Five sessions on three nodes got 55P03 125 times, and no column or row changed with an error.
- **A cancelled commit of DDL.** Four migrators took turns under an advisory lock, with random cancels and paused nodes. Of 706 commits, 131 gave 40003 and 170 gave 57014.
  Each table came with its row, no definite error took effect, and each holder saw all earlier rows. Every 40003 came within 0.3 s, so this run did not reach a prepare that was held up.
- **A cancel before the first message** stopped fifteen simple queries, among them writes, DDL and `setval`. Only `BEGIN` and `SET` went through.
- **Deadlock victims.** At `REPEATABLE READ` and `SERIALIZABLE`, 53 updates of all 2,000 rows succeeded in at most 1.1 s, beside 14,000 small transactions and random cancels.
  The sum was exact, and no lock was left. Ten blocks got 40P01; those updates have no order, and we did not trace the cycles.
