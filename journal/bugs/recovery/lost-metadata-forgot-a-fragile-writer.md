# Lost metadata forgot that a topic has fragile writers
<!-- index: Recovery from a loss | the rescued mark was dropped unless the topic's settings had changed too -->

An independent test of the operator's tools saw it by reading.

**How it showed.** In the simulator, a topic that a producer without idempotence had written counted as having only idempotent ones once a loss of metadata was accepted. Balancing could then move it to another node before that producer's next write, and so reorder it.

**Cause.** The rescue takes the mark from the nodes' catalogs. But it counted a topic's row as committed as soon as the settings were equal, and dropped it.

**Fix.** The mark must have been committed too. That costs one row for each such topic, once.

**Test.** `FragileWriterTest.theMarkOutlastsLostMetadata`.
