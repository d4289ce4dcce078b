# The baseline

The first commit that does the main job end to end. Later work is measured against it: `git checkout baseline`.

Seen just before it with real processes, on a 32-core machine that was busy with other work:

- Thirty nodes created 30,000 topics with 150,000 partitions in 6.9 s, and wrote and read back every partition in 13.1 s
  (`quire bench --touch-all`).
- A node that isn't a controller had 33 threads and 84 open files, sockets aside, with 150,000 partitions. With 1,000 it
  had 35 and 83.
