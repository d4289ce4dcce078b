# Many groups, producers and monitors
<!-- index: Measurements | 30,000 committing groups through kills, millions of passing producers, and a monitor of every partition -->

These runs are from `0292df93` or just before, when groups had 61 shards.

Measured with the nodes and [the generator](../../docs/performance/benchmarking.md) together on an eight-core virtual machine, after
`quire cluster up --nodes N`. Each command also had `--threads 1`.

**30,000 groups committing every 5 s**, on five nodes with `JAVA_OPTS=-Xmx1g`. These runs had eight cores of a larger
machine, which other work also used. Each victim was killed with `kill -9` and started again 5 s later, and the kills
were about 15 s apart. A wait covers reading the offsets back and then committing.

```
quire bench --rate 100 --quiet-retention 10s --groups 30000 --warmup 20s --duration 64s
```

| run | kills | commits | p99 wait | longest | went backwards |
|---|---|---|---|---|---|
| 25 s | 1 | 150,000 | 259 ms | 0.8 s | 0 |
| 25 s | 1 | 150,000 | 877 ms | 2.1 s | 0 |
| 64 s | 4 | 384,000 | 471 ms | 1.4 s | 0 |

The long waits come when groups change coordinator, and the longest at the cluster's first failover. Between such moves,
the p99 of a second was usually under 50 ms. The table leaves out the warm-up: when all the groups first came to nodes
that had only just started, they waited up to 2.1 s, and the nodes took 5 s to catch up.

A node's disk use swings as shards compact, so occasional samples can look like a trend.

**Producers that come and go**, on three nodes with `JAVA_OPTS=-Xmx512m`.

```
quire bench --partitions 1000 --rate 2000 --producer-churn 20000 --duration 200s
```

Through 4.1 million producers the heap after a full collection stayed between 40 and 85 MB, with no trend. No lasting
producer was refused, whether the generator's or Kafka's Java one. With `--set journals=3`, so that every journal's table
fills, 3.7 million on a larger machine gave 38 to 84 MB and no refusal.

**A monitor** that asks for all metadata and both ends of all 150,000 partitions, on five nodes. Runs with and without it
alternated on one cluster. The figures are quiet tenants' p99 to the acknowledgement, in ms.

```
quire bench --rate 20000 --duration 30s --monitor 30s
```

| data on | without | with | without | with | without | with | a sweep takes |
|---|---|---|---|---|---|---|---|
| tmpfs | 5.2 | 6.1 | 12.3 | 12.7 | 17.4 | 19.6 | 0.5–0.7 s |
| a busy shared disk | 78 | 93 | 71 | 81 | 65 | 71 | 0.6–2.0 s |

Both series drift by more than the monitor adds, on a host that was busy with other work. On tmpfs, the p99 of the one second
in which the sweep ran was 24 to 30 ms.
