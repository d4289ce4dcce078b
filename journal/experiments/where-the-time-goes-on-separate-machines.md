# Where the time goes on separate machines
<!-- index: Measurements | six and thirty nodes at their true share, before and after the new data path, beside the relay -->

**The question.** Were rounds and guest loops why [thirty machines](the-whole-service-on-thirty-machines.md) carried the rate too slowly, and where does the time go without them?

**Why one machine can't answer it.** It has no network, and its nodes share one disk and one memory.

**The plan.** Six nodes at a fifth of the rate first, and thirty only if those keep up. Each machine has six cores and its node four of them, since the virtual network takes over one.

`benchmarks/fleet` ran with TLS, logins, and 1,000 tenants a node, each with its own connections and groups. There was no bucket. Nodes had `-Xms2g -Xmx2g -XX:+AlwaysPreTouch`.
The machines were virtual, with a round trip of 2 ms at best, and their traffic went through tunnels that used their cores. Each row is one run.

**The limit** is [the relay](../../benchmarks/floor/README.md) on the same machines. It sends and flushes the same bytes, and has no TLS, groups or logic.

## Six nodes on overloaded hosts

Both sets of machines lost cores to their hosts as soon as they used the network, so that **even the relay fell behind**.
By mistake each tenant had five or six groups and not one, since `--idle-groups` counts for each generator. So Quire also had that many times the idle requests.

| set | | offered | quiet ack p50; p99, ms | hot read p99, s | verified |
|---|---|--:|---|--:|---|
| Six cores each | Relay | 300,000 | 18; 583 | 6.4, behind | |
| | Relay, with a spinning thread of idle priority on every core | 300,000 | 41; 336 | 8.7, behind | |
| | Without rounds (820a27fa) | 300,000 | not totalled; about 700 | 18 to 55, behind | On four generators of five |
| Eight cores each | Relay | 300,000 | 39; 454 | 12, behind | |
| | Relay | 150,000 | 68; 786 | 15, behind | |
| | **Without rounds** | 150,000 | **76; 381** | **1.3** | All 9.8 million |
| | With rounds (0e54e26b), on the same data | 150,000 | not totalled; 1,671 on one generator | 2.4 there | On one generator of six |

The generators that gave no verdict had waited 90 s for metadata or a coordinator. Their 6,000 groups shared one connection to each node for those questions, and each answer waits for a round trip to the controller. Each now asks on a connection of its own.

Where the second set's time went, over 40 s at 150,000 a second. The ninth decile of six machines is the highest.

| | without rounds: median | highest | with rounds: median | highest |
|---|--:|--:|--:|--:|
| Cores computing | 1.9 | 2.5 | 1.5 | 2.3 |
| Cores in the kernel, with the tunnels | 1.9 | 2.2 | 1.6 | 2.0 |
| Cores idle | 2.6 | 3.6 | 3.7 | 4.3 |
| Cores that the host took | 1.8 | 3.1 | 1.2 | 4.6 |
| The disk was busy | 0.24 | 0.26 | 0.16 | 0.28 |
| The engine ran; waited for a core | 0.30; 0.26 | 0.37; 0.38 | 0.69; 0.09 | 0.70; 0.14 |
| Clients' loops ran | 1.0 | 1.2 | 0.43 | 0.83 |
| Flush p50; p99, ms | 1.0; 14 | 4.0; 41 | 1.2; 16 | 21; 98 |
| Commit p50; p99, ms | 44; 227 | 64; 282 | 54; 474 | 168; 496 |
| Changes of in-sync sets, a minute | 0 | 0 | 51 | 67 |

- **The machines mostly waited.** A flush took 1 ms and a commit 44, with cores idle. The rest is the network and waiting for a core, which this doesn't tell apart. The relay's 68 ms shows that the machines set it.
- **The last machine was a slower one.** Its host took 3.1 cores, and it had been relieved of all hot load. Its quiet journals still had the slowest commits.
- **Rounds made it worse.** With them the engine was never idle, and followers kept dropping out of sync. Without them none did. The hosts' load differed between the runs, so that is a sign and no proof.
- **A wrong guess:** that hosts only delay waking a halted core. Spinning cores lost next to nothing while there was no traffic, but didn't help the relay.

## Thirty nodes

**The question.** With the new data path, where does the time go at the target's size: 150,000 partitions, and 30,000 tenants with their own connections and groups? The rate is lowered if the relay can't carry it.

Thirty machines of six cores and 24 of four ran 847b5630, with one group for each tenant. Their hosts were as overloaded.

| | offered | carried | quiet ack p50; p99, ms | hot read p99, s | verified |
|---|--:|--:|---|--:|---|
| Relay, 30 s | 1,500,000 | 1,401,000 | 41; 501 | 14, behind | |
| Relay, 30 s; five generators started too late | 475,000 | 467,000 | 18; 320 | 0.55 | |
| **Quire, 100 s, with a node killed for 10 s** | 600,000 | all | **35; 315** | 1.8 | All 81 million |
| Quire, 50 s | 1,500,000 | 1,066,000 | 93; 500 | 62, behind | All 113 million |

So Quire's median is twice the limit and its p99 equals it, at a somewhat higher rate than the relay's. At the full rate it carries 0.76 of what the relay does. **Neither meets the service's limits here.**
No quiet write waited over 2.9 s, the kill included. Hot writes waited up to 12 s, in a backlog that began 15 s before the kill and ended 10 s after it.

Each machine's figures, for the 60 s before the kill and the 50 s at the full rate. The last of each three is the highest.

| median; 90%; last | at 600,000 | at 1,500,000 |
|---|---|---|
| Cores computing, of six | 1.1; 1.3; 1.5 | 1.1; 1.4; 1.5 |
| Cores in the kernel, with the tunnels | 1.9; 2.0; 2.2 | 1.9; 2.2; 2.3 |
| Cores idle | 2.3; 2.6; 3.1 | 1.8; 2.3; 3.1 |
| Cores that the host took | 0.65; 1.8; 3.5 | 1.0; 2.5; 3.4 |
| The node's threads ran, cores | 1.6; 1.7; 2.0 | 1.6; 1.8; 2.0 |
| They waited for a core, cores | 1.6; 2.2; 2.5 | 1.8; 2.5; 2.7 |
| The engine ran | 0.34; 0.39; 0.41 | 0.34; 0.39; 0.48 |
| It waited for a core | 0.27; 0.31; 0.34 | 0.27; 0.32; 0.36 |
| Collecting, ms a second | 3; 12; 19 | 12; 27; 35 |
| The disk was busy | 0.28; 0.30; 0.32 | 0.27; 0.32; 0.33 |
| Sent, MB/s | 76; 84; 92 | 148; 173; 197 |
| Flush p50, ms | 0.7; 1.3; 7.7 | 1.2; 4.0; 6.7 |
| Commit p50, ms | 16; 30; 50 | 63; 114; 132 |
| Commit p99, ms | 145; 284; 453 | 526; 1,817; 4,076 |

- **The machines waited.** A node used 1.6 of its four cores at both rates, and no thread was near a whole one. A commit took 24 and 50 times as long as a flush. Threads waited for a core as long as they ran, though cores idled.
- **The tail is that of the slowest hosts.** The last machine's commit p99 is 1.6 times the ninth decile's. A commit waits for three machines, so the slowest tenth hold up about a quarter of all journals.
  Of the three with the slowest commits at 600,000, one had lost 1.75 cores, and two had already been made to shed hot load. Three generators lost 2 cores or more, which counts as delay too.
- **Verdicts.** Eleven nodes were called saturated in three minutes, and two were demoted. The median node changed no in-sync set at 600,000, and 28 a minute at the full rate.

**What stands in the way** is these hosts, by the relay's figures. They can't show whether Quire's 0.76 at the full rate comes from its windows or from its TLS and the groups' connections.
The one lever that the table shows for Quire is to wake fewer threads for each commit, since every waking waits for the host.

## Six nodes again

**The question.** Do machines exist on which the relay holds 50,000 a node, and if so, does Quire hold it within 1.3 times the relay's delays? Both earlier sets were too overloaded to say.

A third set was no better, so only the relay ran on it. At 300,000 its quiet p50 was 28 to 46 ms and its p99 750 to 790, by generator. Hosts took 0.15 to 1.8 cores of each machine's six.
A minute later, at under a quarter of that traffic, they took 0.2 to 3.0, and from other machines. So the loss isn't caused by our load, and choosing among machines wouldn't cure it.

## Six nodes on which the relay keeps up

A fourth set lost 0.1 to 1.9 cores a machine to its hosts, and the relay carried all 300,000 a second. So this is the first fair comparison. The rows are in the order in which they ran, each once, for 60 s unless it says otherwise.
Every message of Quire's was verified.

| | carried | quiet ack p50; p99, ms | hot read p99, s |
|---|--:|---|--:|
| Relay, 25 s; two generators of five started too late | 185,000 | 13; 101 | 0.2 |
| 248087ea, whose [window](../decisions/holding-hot-tenants-back.md) closed for a late tenth of quiet writes | **261,000** | 25; 103 | **36** |
| With a respite of 30 s once closing has proved vain | all | 24; 130 | 1.8 |
| With that, and closing only when most are late. Restarted on the same data; the first 60 s | 286,000 | the median second's p99 was 147 | **17** |
| Relay, 30 s | all | 13; 112 | 0.2 to 0.4 |
| **The same build of Quire, on new data** | all | **20; 92** | **0.4** |

So at its best Quire's p99 is 0.8 of the relay's, and its median 1.6 times, where the bar is 1.3. Neither meets 50 ms here.

| the last row's nodes, but for one whose record wasn't fetched | median | highest |
|---|--:|--:|
| Cores computing; in the kernel, with the tunnels | 1.3; 2.2 | 1.5; 2.2 |
| Cores idle; taken by the host | 2.2; 0.3 | 2.2; 0.8 |
| The node's threads ran; waited for a core, in cores | 1.7; 2.0 | 1.9; 2.4 |
| The engine ran; waited for a core | 0.38; 0.33 | 0.41; 0.38 |
| The disk was busy | 0.25 | 0.26 |
| Flush p50; p99, ms | 0.6; 5 | 0.9; 7 |
| Commit p50; p99, ms | 14; 67 | 15; 98 |

**The machines wait.** A commit takes 23 times as long as a flush, and threads wait for a core longer than they run, beside the tunnels' threads. The machines differ little, so no one of them is the tail.

**Two of Quire's own cures did harm.**

- **The window.** Quiet writes were late whatever hot tenants did, so it stayed nearly closed. When the quiet writes ended, the backlog drained at twice the offered rate. That is fixed.
- **Shares.** In the fourth row, two nodes were called later than their peers every 6 s, until they had 7 and 8% of a share. They then had the *fastest* commits, 13 and 14 ms against 19 to 26, and the most idle cores.
  The other four sent 195 to 243 MB/s each through their tunnels, and fell behind. The cause was [a broken link between the two](../bugs/replication/a-broken-link-passed-for-weakness.md), and is fixed. The first and last rows had such verdicts too, for shorter times.

**Faults,** in the fourth row's next 155 s. One node was killed for 5 s, and three were stopped and started in turn; two more were still waiting until that was safe. Nothing was lost.
Hot writes waited up to 19 s, but their backlog was 15 s before the kill. One generator's quiet p99 was 8.9 s in a second soon after it.

## Thirty nodes at the full rate

**The question.** Six nodes now keep up. Do thirty, with 150,000 partitions and 30,000 tenants on their own connections, and through the loss of a node? There was no bucket, and the cluster wasn't rolled.

Thirty machines of six cores and 24 of four ran 814cf475, and then the relay. Each ran once.

| | offered | carried | quiet ack p50; p99, ms | hot read p99, s | verified |
|---|--:|--:|---|--:|---|
| **Quire, 120 s; a node was killed after 70, and stayed away** | 1,500,000 | **1,480,000** | **33; 261** | 23 | All 233 million |
| Relay, 40 s | 1,500,000 | 1,499,000 | 17; 137 | 4.8 | |

Quire carried 0.99 of what the relay did, where it had carried 0.76 on other machines. Its delays are 2.0 and 1.9 times the relay's, against a bar of 1.3. **Neither meets the service's limits here.**
No quiet write waited over 1.6 s, the kill included. Hot writes waited up to 57 s in their backlog.

| the 24 load machines | half | nine tenths | the last |
|---|--:|--:|--:|
| Hot read p99, s | 11 | 27 | 56 |

The nodes' records were too large to fetch, and the machines were given back before that was noticed. Only two came through:

| before the kill | one node | another |
|---|--:|--:|
| Cores computing; in the kernel, with the tunnels | 1.1; 2.2 | 1.0; 2.0 |
| Cores idle; taken by the host | 2.5; 0.1 | 2.1; 0.8 |
| The node's threads ran; waited for a core, in cores | 1.5; 1.3 | 1.5; 1.7 |
| Flush p50, ms | 0.5 | 0.7 |
| Commit p50; p99, ms | 27; 447 | 32; 764 |

So these two mostly waited for others. Twelve nodes were called saturated at some time. Whether the tail is that of slow hosts or of shares that were cut in vain, as on six nodes, can't be told from what is left.

## Six nodes, with their faults

**The question.** With a broken link no longer taken for weakness, do six nodes keep hot tenants up for five minutes, through a destroyed machine and a roll, and with a bucket? If they fall behind, what holds the writes back?

A fifth set lost 0.1 to 2.6 cores a machine to its hosts, and that changed by the minute. Each row is one run, in order, at 300,000 a second unless it says otherwise.

| | carried | quiet ack p50; p99, ms | hot read p99, s |
|---|--:|---|--:|
| b5d51681, 150 s | 297,000 | p99 174 to 754, by generator | 15 to 40 |
| Relay, 30 s | all | 10 to 64; 50 to 454, by generator | 0.1 to 1.7 |
| Seven runs that [found the pacer to bind](../decisions/pacing-bulk-bytes.md#paths-that-stall-or-keep-changing-their-rate) | up to 347,000 | | |
| Relay, 30 s, while tenants were being created | 297,000 | 26; 237 | 7.8 |
| With the pacer mended, 100 s; one host took 2 cores | **282,000** | 59; 281 | **25** |
| The same with a bucket over HTTPS, at 150,000; the first 88 s | all | the median second's p99 was 134 | 0.4 in the median second, 5.3 at worst |

**Six nodes still fall behind when a host takes a third of a machine.** The others then send 164 to 185 MB/s each, and the tunnel's one thread took 0.7 to 0.9 of a core at such rates. In that run the groups' requests also had a p99 of 5 to 15 s, which wasn't traced.

One load machine was far slower than the rest. In four of the seven runs its set-up ended too late, so they lacked a fifth of their load. In at least one other its consumer fell behind the retention of 10 s, and 1.8 million messages expired unread. It was replaced before the last of them.

**The bucket** was one MinIO on a seventh machine. It cost each node 0.1 of a core. That machine's disk couldn't hold the run, so old objects were emptied, as `benchmarks/service` does. After the restarts, nodes read some again, and rightly reported them as damaged.

| under that load | quiet p99 in the worst second, s | longest wait, on the two generators looked at, s |
|---|--:|--:|
| All six were rolled, in 150 s | 1.9 to 4.7 for each node | 18, a hot write |
| One machine was destroyed; no front door | 34 | 35 |

The last is [the clients' timeout of 30 s](../../docs/reference/known-issues.md). Three generators verified every message. Two gave no verdict, since one of their groups found no coordinator in 90 s. By reading, the generator may ask the silent node three times running.

## Thirty nodes for five minutes, and rolled

**The question.** Six nodes have no room to lose one at the full rate, and thirty have. With the pacer mended, do thirty keep hot tenants up for five minutes, and does any write wait 10 s when they are rolled and one is destroyed?

Thirty machines of six cores and 24 of four ran 681eef28, without a bucket. Clients' timeout was 5 s, since there was no front door. It was one run of 568 s at 1,500,000 a second.

| | carried | quiet p99 in the median second; the worst, ms | hot read p99 in the median second, s | longest wait of a hot write, s |
|---|--:|---|--:|--:|
| **Five minutes with no fault** | **all** | 159; 1,253 | 3.6 | 35 |
| 210 s in which five nodes were rolled | 1,466,000 | 212; 1,425 | 10 | 58 |
| 55 s in which a sixth was, and a machine was destroyed | 1,565,000 | 227; 5,702 | 16 | 66 |

| | quiet ack p50; p99, ms | hot read p99, s |
|---|---|--:|
| Quire's whole run, faults included, on the median generator | 33; 270 | about 24 |
| Relay before it, 30 s, while tenants were being created | 23; 390 | 7.8 |
| Relay after it, 60 s, with a new machine for the destroyed one | 28; 237 | 3.7 |

Against the second relay, Quire's p50 is 1.2 times and its p99 1.1 times. Those are a median of generators against a pooled figure, from different minutes. **Hot tenants didn't keep up,** and nor did the relay's. No quiet write waited over 6.7 s.

Twenty-three generators verified all their 861 million messages. **The other gave no verdict:** one of its idle groups had read no metadata in 90 s, at a time and for a reason that its log doesn't show. It had read as many messages as were acknowledged.

**The roll was given up after six nodes.** Each took 14 to 39 s, and the sixth waited 104 s until stopping was safe. Its neighbour had lost 2.1 cores to its host, and was out of sync at 13% of a share until it was demoted.

| the five minutes | median | 90% | most |
|---|--:|--:|--:|
| Cores computing; in the kernel, with the tunnels | 1.1; 2.1 | 1.3; 2.2 | 1.4; 2.3 |
| Cores idle; taken by the host | 2.1; 0.6 | 2.4; 1.0 | 2.6; 1.4 |
| The node's threads ran; waited for a core, in cores | 1.6; 1.8 | 1.8; 2.1 | 1.9; 2.5 |
| Sent, MB/s | 172 | 186 | 195 |
| Flush p50; p99, ms | 0.4; 4.9 | 0.5; 7.8 | 0.6; 8.9 |
| Commit p50; p99, ms | 16; 163 | 28; 289 | 34; 429 |
| Busy tenants held back, part of the time | 0.15 | 0.37 | 0.60 |
| Changes of in-sync sets, a minute | 8 | 23 | 25 |

**What binds,** by inference: a machine's tunnel carries little more than a share. So what a starved node sheds fills its neighbours, and a backlog drains slowly. The nodes used 1.6 of their four cores. Shares were cut 109 times in the whole run.
