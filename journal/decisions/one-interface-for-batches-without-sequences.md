# One interface for batches without sequence numbers
<!-- index: The shape of the code | forwarding, the retry gate and advances stay, in a package that an idempotent batch never enters -->

**The problem.** Three mechanisms spare producers without idempotence a retry: forwarding, the retry gate and advances. They lay in five packages, and `ProduceCall`, `PartitionWrite`, `ProducerSession` and `Throttle` each knew their rules.
The data path is about to be rebuilt around those classes. `ProduceCall`'s state was its chain of callbacks.

| option | for | against |
|---|---|---|
| Remove them, and behave as Kafka does | About 1,500 lines and 18 timing constants go | Java had 15 to 38 steps back in a rolling restart without forwarding, and none with it. Default librdkafka and kafkajs would be repeated at a quota |
| Leave them where they are | No risk now | Each change to the common path has to understand them |
| **Keep them, behind one interface** | No user loses a protection, and the common path has four calls to it | The lines stay |

**What was done.** They are in `kafka.api.produce.unsequenced`, and get no more cases. Only `UnsequencedWrites` and its argument are visible, which `LayeringTest` checks. That argument can't be made from an idempotent batch,
and a connection that sends none has none of their state.

An advance is decided before its request is read, in `kafka.net`, which can't depend on an API. So `UnsequencedWrites` extends `WriteDeadlines`, and `Throttle` gets that from the endpoint. What only a connection can observe stays there: `QueueAge`, `ThrottleTimes` and `RequestBacklog`.

`ProduceCall` now names its stages, and has one way to wait. `BatchDispatcher` takes each batch from its partition to the engine, and returns what it needs instead of starting waits itself.

**Left.** A batch's base offset still doubles as the sign of whether the engine has appended it. That belongs with giving a batch one owner.

No behaviour was meant to change, and no test was changed but for its package.
