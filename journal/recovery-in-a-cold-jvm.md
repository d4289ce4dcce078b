# Recovery in a cold JVM

**Problem.** After `kill -9` under load, a node holding 150,000 partitions took 729 to 755 ms to open its store, on an
eight-core virtual machine. Its journals had failed over in about 200 ms.

**What helped**, together bringing that to 211 to 461 ms:

- Opening wrote a whole checkpoint, twice 22 MB. It now appends what the replay changed to the old pair, if both are sound.
- Both copies were decoded, and the list of data files was rebuilt for every frame. Now they are compared, and one is decoded.
- Partition ids and producer keys hashed badly, which 377ba21 mended meanwhile.
- The build's rehearsal now opens a used store, so that recovery's classes are in the class archive.

**What didn't.** Loading the replicas' states on four threads took 569 to 711 ms in all, against 526 to 658 ms on one, on a busy
32-core machine. My guess is that code which is still being profiled for the compiler doesn't scale across threads.

**What is left.** With 15,000 partitions and 21 MB to replay, a profile of 305 ms had 102 ms of replay, 82 ms of loading states,
58 ms for the new checkpoint and 33 ms of reading the old one. Checkpoints twice as often would halve the replay, at a steady
cost in CPU, to save some 50 ms of a restart that takes over two seconds in all. We didn't make that trade.
