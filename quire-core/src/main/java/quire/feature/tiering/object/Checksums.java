package quire.feature.tiering.object;

/** Arithmetic on CRC32Cs, each of which is the remainder of a polynomial. The highest bit stands for the lowest power. */
final class Checksums {
    private static final int POLYNOMIAL = 0x82f63b78;
    private static final int ONE = 1 << 31;

    /** What a remainder is multiplied by when 1, 2, 4 and so on bytes follow. */
    private static final int[] FACTORS = new int[Integer.SIZE];

    static {
        FACTORS[0] = ONE >>> Byte.SIZE;
        for (int i = 1; i < FACTORS.length; i++) {
            FACTORS[i] = times(FACTORS[i - 1], FACTORS[i - 1]);
        }
    }

    private Checksums() {}

    /** That of two stretches of bytes together. It is linear, so a start that {@code second} includes is left out by an exclusive or of its checksum into {@code first}. */
    static int join(int first, int second, int secondBytes) {
        int moved = first;
        for (int bits = secondBytes; bits != 0; bits &= bits - 1) {
            moved = times(moved, FACTORS[Integer.numberOfTrailingZeros(bits)]);
        }
        return moved ^ second;
    }

    private static int times(int one, int other) {
        int product = 0;
        for (int rest = one, raised = other; rest != 0; rest <<= 1) {
            product ^= raised & (rest >> 31);
            raised = (raised >>> 1) ^ (POLYNOMIAL & -(raised & 1));
        }
        return product;
    }
}
