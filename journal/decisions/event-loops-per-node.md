# How many event loops serve clients
<!-- index: Threads and CPU | how many event loops serve clients -->

**Problem.** A commit wakes every loop that has a client waiting for it, so more loops share each wake-up between fewer
requests. But a node at the target moves 100 MB/s to and from clients, and we have not shown that one loop can.

Three nodes, 15,000 partitions, 15,000 messages in about 6,100 requests a second; runs alternated, on a busy machine.
Processor time of all nodes' threads over 9 s:

| loops a node | front end | engine |
|---|---|---|
| 4 | 6.97 s, 6.63 s | 7.87 s, 7.26 s |
| 1 | 4.95 s, 4.96 s | 7.90 s, 8.14 s |

One loop costs the front end 27% less at this load. We expected the engine to gain too, from waking fewer threads, and it
didn't.

**Chosen.** The default is a loop for every two cores, and four at most, which suits a node that has its machine to itself.
A node with one core or less of a shared machine has one loop. It used to count the nodes at its address, [which misled it](several-nodes-on-a-machine.md).
