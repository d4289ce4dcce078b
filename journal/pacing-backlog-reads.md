# Pacing backlog reads by what producers feel

**Problem.** Backlog reads had their own four threads, but no budget. `benchmarks/storage.py backlog` has 3,000 consumers read
2.5 GB from a cold cache while producers send 40,000 messages a second, all on one eight-core virtual machine.

| p99 in ms, three runs each | quiet ack, calm | quiet ack, meanwhile | hot read, meanwhile | time to catch up |
|---|---|---|---|---|
| no budget | 15, 27, 19 | 227, 87, 142 | 582, 281, 348 | 10 s |
| `BacklogPace` | 20, 26, 21 | 135, 71, 62 | 1,966, 1,122, 245 | 18 s |
| that, and disk reads stop at half the reply memory | 18, 18, 28 | 61, 62, 69 | 71, 68, 82 | 18 s |

**The budget** is reader time for each tick. It grows while the mean acknowledgement is within a quarter of its calm value, and
halves when it isn't. A fixed rate wasn't tried: what runs out first may be the CPU, the disk or a link. Readers may always
take one and a half times what was just written, so that a consumer that has fallen behind can gain on its producer.

**What went wrong.** Pacing alone made consumers that were keeping up slower, past their limit of 1 s. A queued disk read holds
its reply's memory, so a longer queue left none for them. Disk reads now start only while half of it is free.

**Still missed.** We want twice the calm p99 at most, and have 2.4 to 3.5 times. At 15,000 messages a second it was 48 and 92 ms
against 11 and 12. I don't know how much of that is the consumers' own process, which took up to 1.4 of the eight cores, and
how much is a pace that follows the mean while the aim is about the tail. A second machine for the consumers would tell.
