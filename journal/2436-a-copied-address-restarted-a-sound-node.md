# A copied --advertise restarted a sound node

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

An independent check started a new machine with a running node's `--advertise`. It served SQL as that node, and each of its starts superseded the true one, which restarted six times in 35 s. Nothing asked who answers at a node's own address.

Now a node asks that address for its identity before it serves its own, and exits if it gets one. We first meant to send a nonce. But a node of the last release would not know it, and before the handler exists, any answer is another's.

Silence is no objection, because not every machine reaches its own address. There a start takes up to half a second longer.

`TestANodeDoesNotTakeAnAddressAtWhichAnotherAnswers` shows it.
