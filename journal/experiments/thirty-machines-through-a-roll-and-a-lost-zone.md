# Thirty machines through a roll and a lost zone
<!-- index: Measurements | the whole service with a group for each tenant, calm and through faults, after load control was reworked -->

**The question.** With load control reworked, do 30 nodes of four cores, with 150,000 partitions and 30,000 tenants that each have a group, keep these bars at the highest rate up to 1,500,000 a second that [the relay](../../benchmarks/floor/README.md) holds on the same machines?

- When calm, the quiet p99 is within 1.3 times the relay's.
- Through a whole roll and a zone's loss of power, no write waits 10 s, and hot tenants catch up within a minute.
- Every message is verified, and no sound node is cut or told to check its disk.

Where does the time go, when calm and in a backlog, and what do writes wait for? Does the threads' niceness help or hurt where other processes share a node's cores?

**Why one machine can't answer it.** It has no network, its nodes share one disk, and it can't give thirty nodes four cores each, nor hold 120,000 connections with TLS. Niceness made no difference there.

**The smallest cluster that answers it** is thirty machines for the nodes, since the bars are about that size, 24 for the generator, as [before](where-the-time-goes-on-separate-machines.md), and one for stock clients.
