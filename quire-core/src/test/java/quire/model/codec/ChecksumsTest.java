package quire.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumsTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 255, 256, 257, 65_535, 65_536, 1_000_003, (1 << 24) + 513})
    void aJoinedChecksumIsThatOfTheJoinedBytes(int secondBytes) {
        for (int firstBytes : new int[] {0, 1, 74}) {
            byte[] bytes = randomBytes(firstBytes + secondBytes);

            assertThat(Checksums.join(of(bytes, 0, firstBytes), of(bytes, firstBytes, secondBytes), secondBytes))
                    .isEqualTo(of(bytes, 0, bytes.length));
        }
    }

    @Test
    void aWritersChecksumCoversLengthsThatAreFilledInLater() {
        var out = new ByteWriter(8);
        for (int parts = 0; parts < 4; parts++) {
            assertThat(out.checksum()).isEqualTo(of(out.toArray(), 0, out.size()));
            byte[] part = randomBytes(1000 * parts);
            out.struct(part, (_, inner) -> inner.summed(part.length, of(part, 0, part.length), into -> into.put(part)));
            out.raw(randomBytes(parts % 2));
        }
        out.clear();

        assertThat(out.int32(7).checksum()).isEqualTo(of(out.toArray(), 0, 4));
    }

    private byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    private static int of(byte[] bytes, int from, int count) {
        var crc = new CRC32C();
        crc.update(bytes, from, count);
        return (int) crc.getValue();
    }
}
