# A check of the tests that changed with the rule for blocks

Status: current.
Subject: Fault tests and the checker.

An independent check read each change since `e213b35d` to an existing test of locks, faults or concurrent sessions in `test/change`, `txn`, `routines`, `wire` and `undo`. It asked whether the test is as strict as before, given [the new rule](4150-a-block-keeps-writers-out-of-what-it-discards.md).

| Commit | Change | Verdict |
|---|---|---|
| `050bd498` | The table of copies in `TestAWriteComesAfterABlockThatWouldDiscardIt` | **Eased.** It lost nine cases that demanded 40001, and that the rule still demands. Each guards against an excuse for a copy. They are back, and pass. |
| `050bd498` | That test now converts `id` to `bigint`, and not to `text` | As strict: the table has a child there. The former statement passes by hand. |
| `050bd498` | Excused copies, rows without a new column and a `COPY` across a `TRUNCATE` now demand an error. Known bugs became ordinary cases. | As the rule says, and stricter on lost writes. |
| `7b823f0e`, `035b196d`, `f984016a` | A rename overtakes a writer by single statements | As strict: the outcomes are the same, and a block would now wait. The second commit undid a needless split by the first. |
| `f984016a` | A `COPY`'s batch runs again for a new default, and not for a `TRUNCATE` | Stricter: the sum of the new column shows that it did. |
| `f984016a` | A write beside a block's `DROP TABLE` is gone, and a serializable block's missed write comes before its drop | As the rule says. The block still must get 40001. |
| `7a0052d9` | The holder first locks in `SHARE` mode, so that a rival reaches the row | As strict: the same race and the same outcome. |
| `ca64583b` | Single statements take a lock away | Stricter: a lost lock is still reported, and the former blocks must now have no effect. |
| `dae88d0c` | Undo is given a plain time, and `waitstart` is converted | Stricter for undo, which no longer makes up for a restart. The conversion only orders the script's steps. |
| `8960ec13` | Two limits are 1 s and 4 s again, on a clock that counts the node's writes | Stricter than 30 s and a minute. |
| `d8815ed5` | The test of a cluster at format 5 is gone | Gone with the code that it tested. |

We judged by reading, and did not break the product to see each test fail.
