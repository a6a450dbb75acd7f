# Former members never asked a drained node

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

An independent check was asked to challenge the proofs of [613](613-ask-beyond-the-members-before-a-cold-start.md) and [1012](1012-two-old-disks-of-three.md).

**Its verdict.** Each proof holds for the history that it states, given that a whole disk goes back, that no witness is outside those disks, and that a cluster must return from a power cut unaided (O3). So does the case of a lone node.
It attacked 1012 with copies from before the third node went down. At 14 s before, the shard stays down. At 1 s before it serves, and the argument extends to that.
Three neighbouring cases are choices of cost, and not impossible: an operator's own etcd could be a witness; a node with a receipt could be awaited; and a receipt could be deposited in the first 300 ms.

**Its counter-example.** A node is drained before the founders' disks are copied. Others then replace the founders. When the copies are started, the drained node is up and knows the new members, but is not asked: the list of [1773](1773-a-cold-start-hears-from-the-other-nodes.md) had only nodes that stay. The founders served old rows, and lost a write.

**The fix.** The list now has the leaving nodes too. They are asked, and not awaited. To believe any whose voters are silent would let a removed node that is switched on after a year hold up a sound start.
So a leaver counts only if it names a voter that the member's disk has never heard of. A node that is behind cannot do that, since the registry keeps every address.
A node of another cluster at a removed address can, as a second check showed. So a status now says which cluster it is from.

Test: `TestTrapFormerMembersAskANodeThatWasDrained`.
