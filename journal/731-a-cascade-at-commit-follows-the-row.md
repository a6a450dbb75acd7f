# Follow a parent to its last write when the commit runs an action

Status: current.

**How it showed.** An open block moved a parent from 1 to 2 to 3, and inserted another 2. A key with `ON UPDATE CASCADE` was added meanwhile, and the `COMMIT` gave the child to 2. Variants deleted a child whose parent lived on, or left an orphan: a parent that was moved, and then got another unique value, did not count as having removed one.

**The cause.** The commit took the last write under the parent's old primary key for that row's, and followed one move from there.

**The fix.** It follows the committed row from its first deletion to its last write (`fate`). If a key has passed to another row, as in `SET id = id + 1`, the commit cannot run the actions for only the other keys. It then gets 40001, if any action is still to run.

**Test.** `movedWhileTheKeyIsAdded` in `TestForeignKeys`.

**The cost.** That 40001, which also meets such a transaction if it has lost its locks and another has added a child.
