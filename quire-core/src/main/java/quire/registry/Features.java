package quire.registry;

import java.util.List;
import quire.feature.compaction.CompactionFeature;
import quire.feature.heap.HeapFeature;
import quire.feature.moves.MovesFeature;
import quire.feature.moves.PinRequests;
import quire.feature.producers.ProducersFeature;
import quire.feature.queues.QueuesFeature;
import quire.feature.queues.SqsFeature;
import quire.feature.quotas.HoldingsExchange;
import quire.feature.quotas.QuotasFeature;
import quire.feature.retention.RetentionFeature;
import quire.feature.tiering.backup.BackupFeature;
import quire.feature.tiering.status.TierInspector;
import quire.feature.tiering.write.UploadFeature;
import quire.feature.transactions.TransactionsFeature;
import quire.feature.transactions.partition.PartitionTransactionsFeature;
import quire.feature.usage.UsageFeature;
import quire.spi.Feature;

/**
 * Every feature. A node starts and calls them in this order. docs/internals/adding-a-feature.md says how to add one.
 * The core's own messages are 0 to 95, 152 to 159, and 252 to 255.
 */
public final class Features {
    public static final List<Feature> ALL = List.of(
            new RetentionFeature(), // messages 96 to 111
            new UploadFeature(), // messages 176 to 183
            TierInspector::new,
            new BackupFeature(), // messages 184 to 191
            new ProducersFeature(),
            new PartitionTransactionsFeature(),
            new CompactionFeature(),
            new MovesFeature(), // messages 112 to 127
            PinRequests::new,
            new QueuesFeature(), // messages 208 to 223
            new SqsFeature(), // messages 192 to 199
            new TransactionsFeature(), // messages 240 to 251
            new QuotasFeature(), // messages 144 to 151
            HoldingsExchange::new,
            new HeapFeature(), // messages 236 to 239
            new UsageFeature()); // messages 128 to 143

    private Features() {}
}
