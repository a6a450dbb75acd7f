# Connections cannot take the descriptors that files need

Status: current.

Connections that sent two bytes and then nothing took all of a node's 6,000 descriptors. The store could not open a file, and the node ended.
The bounds on connections followed `--memory` alone, and HTTP had none without certificates.

They now follow the limit on descriptors too. Each of the two queues for logins takes at most a sixth of it, and sessions a quarter. The store takes at most a quarter, where it took half.
Behind those bounds the port has one rule for all protocols: it closes a new connection whose descriptor's number is in the top three eighths. The kernel gives out the lowest free number, so that needs no count,
and no wrapper around the socket.

The test is `TestSilentConnectionsLeaveDescriptorsForFiles`.

With a limit below 8,000 a node serves fewer than 2,000 sessions. A node without certificates can still be kept from taking new connections, by someone who holds thousands open over HTTP.
