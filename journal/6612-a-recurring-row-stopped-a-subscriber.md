# A row that recurred within a statement stopped a subscriber

Status: current.
Subject: The change feed (bug).

A reading of the code found it ([4100](4100-the-feed-sends-writes.md)). `SET u = u + 1` with a `BEFORE` trigger that updates an earlier row showed it: the step ended there, while the next row still had the value that the first had taken.

The write that gives such a value up now joins the step, and so on down the chain. To put each row's first write into the first step was the simpler idea, but that breaks a value which passes through a row's second write.
Values are derived only if a step ends within a statement. No order can help if one row must have two versions while another holds its value.

The test is `TestAHiddenWriteArrives`.
