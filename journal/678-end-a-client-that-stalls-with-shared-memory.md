# A client that stalls with memory that others wait for is disconnected

Status: current.

A large message, and the tree of a large statement, hold part of a quota until the statement ends. A client that sent a large Bind and no Execute, or did not read its rows, held it for ever.
Every other client's large statement waited 30 s, and got 53200.

A connection now notes when it waits for its client while it holds either. If one such wait has lasted 10 s, and someone is waiting for that quota, the connection ends with 53200.
A client that sends a large message already had to keep to that pace. We did not use a plain deadline, because a client may rightly pause while nobody needs the memory.

The test is `TestAStalledClientGivesUpMemoryThatOthersWaitFor`. The cost is that such a client loses its connection and its transaction. One that reads a little every few seconds still keeps the memory.
