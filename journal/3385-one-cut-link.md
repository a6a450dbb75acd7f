# One cut link fails statements

Status: superseded by [4861](4861-a-detour-around-a-cut-link.md).
Subject: Transactions, isolation and locks (bug).

An independent check cut the link between two of five nodes. For as long as that lasted, each failed statements on the shards that the other led. Both were ready, and `status` was content. No answer was wrong.

A gateway calls only a shard's leader. The bug is open, and nothing was built. We weighed these:

| Option | Why not yet |
|---|---|
| Send the call through a follower | Locks and attempts end when the leader suspects their gateway, so liveness would have to be forwarded too. |
| Move the leadership to a replica that both reach | The balancer would move it back, and a dying gateway would cause elections. |
| Have `/ready` fail | It would fail on both nodes, and on every node that suspects a dead leader. |

Test: `TestKnownBugOneCutLinkFailsStatements`. Its first form failed now and then, when the gateway was the timekeeper: the leader then lost the time, and handed its shard on.
