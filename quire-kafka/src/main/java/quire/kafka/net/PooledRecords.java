package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches in buffers that go to the socket as they are. Encoding a reply that holds them takes them over. */
public final class PooledRecords implements BaseRecords {
    final List<ByteBuf> buffers = new ArrayList<>(1);
    private int sizeBytes;

    public void add(ByteBuf batches) {
        buffers.add(batches);
        sizeBytes += batches.readableBytes();
    }

    /** For records that won't be sent after all. */
    public void release() {
        buffers.forEach(ByteBuf::release);
    }

    @Override
    public int sizeInBytes() {
        return sizeBytes;
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("only Kafka's own network layer sends this way");
    }
}
