# Ids that don't count a tenant's neighbours
<!-- index: Hostile tenants and strangers | topic ids are random, producer ids rise with time, and made-up salts have both shapes -->

**Problem.** Half of a topic's id was its number, and producer ids were given one after another. A tenant that made two of either could subtract,
and learn how many its neighbours had made in between. A review of tenants' access found this.

## Topic ids

| option | verdict |
|---|---|
| Let numbers rise with time | Not built. After lost metadata, with a wrong clock, a random jump of some millions must pass all numbers that were used. Time would use 86 million a day |
| Encipher the number | Not built. The key would have to outlive restores and lost metadata |
| **An id without the number, and a map from ids to topics** | Built. It costs about 70 bytes a topic |

Stored topics keep their ids, since groups' offsets name them. The salt's sign tells the two kinds apart.

Loading a shard used the number in an offset's topic id to tell a deleted topic from one that the catalog hadn't heard of. We first meant to store
the number with each offset. But a coordinator's catalog is never older than its predecessors', which deleted tenants already rely on, so absence is enough.

## Producer ids

Their order matters: a leader holds a producer to sequence zero only if its id is above those that it may have forgotten.

| option | verdict |
|---|---|
| Encipher them | Not built. Either the front end rewrites each batch, or every replica's state needs the key |
| A count for each tenant | Not built. Operators write across tenants, and a shard of groups knows pending offsets by producer id alone |
| Raise the controller's count to the clock at each block | Not built. The count's lag behind the clock is what allows for skew after lost metadata |
| **Within a block, ids pass at 1,000 a second, taken or not** | Built. A block grows from 1,000 ids to 61,000, which the clock passes in 4 ms |

What is left: a node takes a new block when its old one is a minute old and someone asks. The jump shows about how many nodes have done so since.

## Salts

A tenant that changed its first login's password with Kafka's client showed a salt of a shape that no made-up one had. Now one in eight has it.
With one in two, our own shape would have doubled the odds that a name exists.
