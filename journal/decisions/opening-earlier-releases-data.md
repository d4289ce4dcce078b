# Opening the data of earlier releases
<!-- index: Storage | Old states and entries are converted as they are read, and one new checkpoint ends the upgrade -->

**Problem.** No build had ever read another's data: 27be2b82 refused 00668c1's files. Between the three formats, journals' states and three kinds
of entry differ, and the controller's files have another header. Batches, the index and the metadata have only gained fields.

**What makes it hard.** Old entries lie in logs that are replayed, and some are uncommitted, so they outlast any checkpoint. And each replica
stops at another position: one replays an entry that another's checkpoint holds.

| option | verdict |
|---|---|
| Rewrite the store into a new folder | It copies every message, and needs twice the space. Not built |
| A converter with a replay of its own | It would repeat recovery's rules on torn writes, losses and transfers. Not built |
| Re-append uncommitted entries in the new format | Truncations are ranges of addresses, so the batches after them must move too. That is a new write with its own crashes. Not built |
| **Convert bytes as recovery reads them, then start a new pair of checkpoints** | The only write is one that was already safe at every step |

The retired kinds keep their numbers, so an old entry says what it is, wherever it lies. A state's format is that of the file's identity record.

**Agreement.** The oldest format has no fingerprints and no birth times. Taking them from a replayed batch would be more exact, but a replica that
loaded the same batch from its checkpoint would differ, and one that catches up takes a later birth for a recreated partition. So an epoch's start names
its format, and entries of the oldest are applied with the same constants that its checkpoints get. The same field keeps a new state machine from
seeing old epochs at all, so that usage isn't counted twice.

The oldest format also kept only 64 epochs' starts. Today's check for forked logs would have stopped a journal whose follower was further behind than that.

**Evidence.** Four clusters that the real builds wrote, 2 MB in all. Each killed store comes to the same states from every one of its earlier checkpoints.
The power is cut at every disk operation of all twelve stores' upgrades, and again during the next start.

**Wrong guesses.**
- Equal states needn't have equal encodings: partitions are in the order of a hash table.
- The first test expected 00668c1's crowded-out producers to be recognised. That release had itself forgotten them for good.
- With default settings the saved clusters took 4.3 MB, since it takes 2,000 producers to fill a journal's table. With 120 journals 700 do.

## The rules in 0.4.0

- **A store** converts states and entries as recovery reads them (`ReleasedFormats`), and then starts a new pair of checkpoints.
  Until that is durable the old pair stands, so a crash only repeats the work. Data files stay as they are.
- **A controller** replaces each file by a rename, and the voter's own last (`ControllerUpgrade`).
- **Replicas agree**, though each converts at another position. An epoch's first entry names its format, and a state machine sees nothing
  of epochs from before it existed. That is for full stops. In a rolling upgrade, a new machine begins with its own first entry instead.

| release | data files | controller's files | what is converted |
|---|---|---|---|
| 0.3.0 (bd9d7c62) | 9 | 3 | Nothing |
| 0.2.0 (4ecd9dfd) | 9 | 3 | Nothing |
| 27be2b82 | 8 | 3 | Producers move to their section, in states and handoffs. Kinds 4, 7 and 17 become 32, 18 and 33. Usage moves from files to journals |
| 00668c1 | 6 | 2 | The same, but that it stored no usage. Producers' rows are widened, and the controller's files get new headers |

`quire.upgrade` converts these. Only `StoredCommits`, elsewhere, also reads an older format.
