package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.producers.RecordFingerprint;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.MessagesDigest;
import quire.model.entry.BatchBytes;

/** The core tells a retry by what a batch's header says of its original. These batches are real ones. */
class BatchCopyTest {
    /** Just before the low half of a timestamp wraps. */
    private static final long NOW = (420L << 32) - 1;

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void aRetryIsACopyWheneverItWasStampedAndOtherMessagesAreNot(String codec) {
        byte[] original = batch(codec, "paid", NOW, NOW);
        new BatchBytes(original).stamp(77, 3);
        long fingerprint = new BatchBytes(original).fingerprint();

        for (long time : new long[] {NOW, NOW + 300, NOW - 300, NOW + 86_400_000}) {
            assertThat(new BatchBytes(batch(codec, "paid", time, time)).isCopyOf(fingerprint))
                    .isTrue();
            assertThat(new BatchBytes(batch(codec, "owed", time, time)).isCopyOf(fingerprint))
                    .isFalse();
        }
    }

    /** kafkajs does so if the application gave a time to some of the messages only. */
    @Test
    void aRetryThatWasStampedAfreshInPartIsACopy() {
        assertThat(isToldFromOtherMessages("none")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void aRetryThatWasStampedAfreshInPartHasItsOriginalsDigestAndOtherMessagesHaveAnother(String codec) {
        long original = digestOf(batch(codec, "paid", NOW - 5, NOW));

        assertThat(digestOf(batch(codec, "paid", NOW - 5, NOW + 30_000))).isEqualTo(original);
        assertThat(digestOf(batch(codec, "owed", NOW - 5, NOW))).isNotEqualTo(original);
    }

    @Test
    void aDigestTellsWhereFieldsEndAndNullFromEmpty() {
        byte[] a = {'a'};
        byte[] none = {};

        assertThat(Stream.of(
                                new SimpleRecord(a, none),
                                new SimpleRecord(none, a),
                                new SimpleRecord(a, null),
                                new SimpleRecord(null, a),
                                new SimpleRecord(-1, none, none, new Header[] {new RecordHeader("a", null)}),
                                new SimpleRecord(-1, none, none, new Header[] {new RecordHeader("", a)}))
                        .map(message -> digestOf(Utils.toArray(MemoryRecords.withRecords(Compression.NONE, message)
                                .buffer()))))
                .doesNotHaveDuplicates();
    }

    private static long digestOf(byte[] batch) {
        var digest = new MessagesDigest();
        BatchValidator.validate(new BatchBytes(batch), new Inflation(Inflation.MAX_BYTES), digest);
        return digest.fingerprint();
    }

    /** A time that is further from the first takes more bytes. */
    private static boolean isToldFromOtherMessages(String codec) {
        OptionalInt original = RecordFingerprint.checksum(new BatchBytes(batch(codec, "paid", NOW - 5, NOW)));
        return original.equals(RecordFingerprint.checksum(new BatchBytes(batch(codec, "paid", NOW - 5, NOW + 30_000))))
                && !original.equals(RecordFingerprint.checksum(new BatchBytes(batch(codec, "owed", NOW - 5, NOW))));
    }

    private static byte[] batch(String codec, String value, long firstTime, long secondTime) {
        return Utils.toArray(MemoryRecords.withIdempotentRecords(
                        Compression.of(codec).build(),
                        1,
                        (short) 0,
                        0,
                        new SimpleRecord(firstTime, "order".getBytes(UTF_8)),
                        new SimpleRecord(secondTime, value.getBytes(UTF_8)))
                .buffer());
    }
}
