# What the fixes cost together

Thirty nodes on one otherwise idle 32-core virtual machine. The two builds took turns, three times each. `02b67dd` has the fixes, but not what their reviews added.

```
bin/compare --nodes 30 --runs 1 --case quire:1000 --case quire:150000 -- --start-rate 40000 --warmup 30 --probe 6 --patience 20
```

| build | partitions | sustained msgs/s, in order | broker cores |
|---|---|---|---|
| `00668c1` | 1,000 | 79,998; 195,013; 168,186 | 16.4; 19.4; 18.5 |
| `00668c1` | 150,000 | 76,608; 118,144; 113,135 | 17.8; 18.2; 19.4 |
| `02b67dd` | 1,000 | 168,186; 161,167; 166,736 | 20.3; 19.3; 19.6 |
| `02b67dd` | 150,000 | no result; 168,302; 167,084 | 20.4; 21.1 |

Every message was verified in the eleven searches that ended. The twelfth was cut off by our limit of 560 s for a pair, and we didn't keep its output.

With the fixes, 150,000 partitions sustained what 1,000 did, in two searches. At 1,000 the medians of the two builds are level, and the fixes take about one core more.
The old build's lower figures at 150,000 are no evidence of a gain: most searches overshot, and stepped down through the aftermath, and the host took a tenth of the CPU
in the first run. So this shows no large cost, and can't show a small one.

Not measured again: a kill's stall, the rebuilding of indexes, quiet tenants beside a hot one, and groups' heartbeats, which now wait for the followers.
