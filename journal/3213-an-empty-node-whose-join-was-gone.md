# `status` misadvised an empty node whose `--join` was gone

Status: current.
Subject: Security and operations (bug).

An independent check added a node through another, removed that other, and emptied the first one's disk. Its usual command then waited for ever, and `status` advised that command, or `init`.

An empty node knows only its `--join`, so the wait is right. But `status` can see that a cluster which serves lists that address. It now names a node to join through, and no longer offers `init`.

Test: `TestStatusCorrectsTheJoinOfAnEmptyNode`.
