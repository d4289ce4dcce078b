# Moving leaders seldom

**Problem.** The first balancer never settled under load: eight nodes moved a journal 10 to 15 times in 45 s of steady
traffic. Each move sends some 500 partitions' clients looking for their leader, which shows in the quiet tenants' p99.

**Cause.** Leaders reported a five-second average of their own admissions. A new leader's began at zero, so a hot journal
seemed to vanish when it moved, and its new node looked like the place for the next one. And any move that helped by 10%
was made, though nothing is gained by evening out nodes that all have room.

**Now** the controller keeps the average, which outlasts a move. Under load it acts only when a node is over a quarter from
the mean, moves heavy journals first since that takes the fewest moves, and leaves a moved journal alone for 30 s. An idle
cluster is still evened out exactly, since nobody notices.
