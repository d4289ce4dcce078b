# Starting from a class archive
<!-- index: Restarts | loading classes from an archive -->

**Problem.** A restarted node is out of its in-sync sets until it has started, and dozens start at once on a test
machine. A controller with almost no data took 2 s and 5 s of CPU to be ready, and `quire status` took 1 s, so I
suspected class loading.

**Options.** One controller of three, with 30 journals, killed and restarted five times in each way, in turn. The JVM was
told of 4 processors, on a 32-core machine that was busy with other work. Medians, with the range:

| | until `/health/ready`, ms | CPU by then, ms | private memory | to write the archive |
|---|---|---|---|---|
| The JDK's own archive only | 1,960 (1,628–2,075) | 4,960 | 166 MiB | |
| A dynamic class archive (`-XX:ArchiveClassesAtExit`) | 1,159 (1,024–1,294) | 2,890 | 155 MiB | 2.8 s, 39 MB |
| JDK 25's AOT cache (`-XX:AOTCacheOutput`) | 981 (877–1,151) | 2,240 | 124 MiB | 6.6 s, 60 MB |

Both are only JVM flags, so there was no second implementation to keep.

**Choice.** The dynamic archive, although the AOT cache is quicker. It gives four fifths of the gain for less of the
build's time, and it holds no machine code, which matters because `dist/quire` is copied to other processors. That risk
is a judgement: I didn't see the AOT cache fail. `bin/build` makes the archive by running `quire rehearse`: three nodes
and a few commands in one JVM. That makes a build about 10 s longer on a busy machine.

Nodes with few cores [later got the AOT cache](../bugs/replication/cold-nodes-fall-behind.md).

**What went wrong.**
- The rehearsal first exited with its nodes still running, and one build in the first few died with SIGSEGV in
  `LambdaProxyClassDictionary`: a storage thread linked a lambda while the JVM was finishing the archive. It now stops the
  nodes first, and a build whose rehearsal fails goes on without an archive.
- The JVM silently ignores the archive if the jars' dates differ. After `cp -R`, 2 classes came from it; after `cp -Rp`,
  337. It also needs the same order of jars, so the launcher sorts them instead of using `lib/*`.

## Later: the first whole test run on two cores

Two of `FaultTest`'s 15 cases failed, with writes waiting 11.7 s against a limit of 10. Both were in the first 25 s of five
new nodes. The hot producer was 6 s behind before the first fault in one, and 11 s in the other, where a healthy node was
also taken for dead. There were two causes.

- A node loaded 1,095 of its 8,316 classes from outside the archive: the rehearsal had no consumer group and no compression.
  It has both now, with each group protocol.
- One of the two cores served all the machine's disk interrupts, for a 30-node run next door. `perf` gave them 45% of it.

The hot producer's longest wait in `taskset -c 30,31 bin/faults --kinds SHORT_PAUSE --faults 1`, in seconds, run in turn:

| | disk quiet | disk busy |
|---|---|---|
| Before | 2.3, 2.7 | 4.1, 5.2, 3.5, 4.0 |
| The longer rehearsal | 1.2, 1.2 | 6.0, 4.8, 2.3, 3.1 |
| That, with the serial collector | 1.2, 1.1 | 3.2, 2.6, 2.1, 3.5 |
| That, with less inlining by the quick compiler instead | 2.1 | 9.0 |

The rehearsal halves the wait on two whole cores; with the busy disk its gain is lost in the noise. The serial collector
may help there, but was left out: its full collections grow with the heap, and a pause of 1.5 s gets a node fenced.
No limit, wait, load or seed was changed.
