package quire.admin;

import org.jspecify.annotations.Nullable;

import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
@SuppressWarnings("ArrayRecordComponent")
record StoredMessage(int partition, long offset, long timestamp, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {}
