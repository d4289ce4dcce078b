package quire.admin;

import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

@SuppressWarnings("ArrayRecordComponent")
record StoredMessage(
        int partition, long offset, long timestamp, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {}
