# Journals keep a day of hourly usage, and a topic keeps the rest
<!-- index: Clients, groups and tenants | A year of hourly bills fits no heap, so closed hours are archived in an ordinary topic. Stored bytes count where they lie -->

**Problem.** Bills had only totals since the beginning. A year of hours for 100,000 tenants is 876 million rows, and several times that before journals' shares are added up.
`tenant usage` also failed while partitions kept moving, since nodes sized the partitions that they led, each at its own moment.

| option | cost | verdict |
|---|---|---|
| All hours in the journals' state | Estimated at 5 MB a day on each of 30 nodes, in every checkpoint and copy | No |
| The same, merged in one journal for each tenant, and rolled up into days | Estimated at 400 MB a node for 100,000 tenants on 15 nodes. Old hours are lost | No |
| One node takes a snapshot of all totals each hour | Visits every idle tenant, and misses the hour if any journal has no leader just then | No |
| An annex of each journal | Annexes belong to a topic's partition, and aren't tiered | No |
| A day in the state, and older hours in an ordinary topic | A write between nodes, and a reader that drops repeats | **Chosen.** Retention, tiering and restore come with the topic |

Only the last was built.

**Memory.** One ledger with 100,000 tenants, all active in every hour, was run through 8,760 hours in a loop, dropping each day as the archive would have it do.
It took 20 MB for the totals, 62.5 MB at its fullest on the first day, and 62.5 MB on the last. A day encodes to 46 MB. A cluster spreads that over its journals, though a tenant has a row in each that it uses.

**Stored bytes** count in the journal where each piece lies, so no move changes their sum. An hour records only growth, and a reader works backwards from the present.
So an idle tenant has no rows, and the price is that an old period reads the archive up to its end. Monthly snapshots of the levels would bound that, and weren't built.

**Time.** Labelling hours by journal time would have saved an entry, but journal time stops in an outage. Letting hours only rise would let one clock that leaps a year
swallow the next year. So a leader appends the hour that the median of up to five clocks shows, even an earlier one, and hours are told apart by serial numbers.

**Wrong guesses.**
- The first backup of a ledger split it by payers, which unpacked every hour once for each part, on the engine thread. Now hours travel packed, and the restore renumbers them.
- Questions about the time first took the bulk lane, and the simulator found an idle cluster replicating.
- The test that a bill outlasts a move had only one journal, so it had never moved anything.

**Seen on real nodes.** With 30,001 tenants on four nodes, across a kill and a real change of hour, every tenant's hours added up to its totals. An hour of all tenants took 12 s as CSV, on five shared cores.
Eight bills during 89 moves all succeeded and agreed. An archive of more than a day wasn't read on real nodes.
