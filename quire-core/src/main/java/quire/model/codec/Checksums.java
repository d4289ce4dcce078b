package quire.model.codec;

/**
 * Works out the CRC32C of joined bytes from those of their parts, without reading them. A checksum is a polynomial over
 * bits, with x^0 in the top bit, and n further bytes multiply it by x^(8n).
 */
public final class Checksums {
    private static final int POLYNOMIAL = 0x82f63b78;
    private static final int ONE = 1 << 31;

    /** The factor for each value of each byte of a length. */
    private static final int[][] FACTORS = new int[Integer.BYTES][256];

    static {
        int step = ONE >>> Byte.SIZE;
        for (int[] factors : FACTORS) {
            factors[0] = ONE;
            for (int digit = 1; digit < factors.length; digit++) {
                factors[digit] = multiply(factors[digit - 1], step);
            }
            step = multiply(factors[factors.length - 1], step);
        }
    }

    private Checksums() {}

    public static int join(int first, int second, int secondBytes) {
        int shifted = first;
        for (int place = 0, rest = secondBytes; rest != 0; place++, rest >>>= Byte.SIZE) {
            shifted = multiply(shifted, FACTORS[place][rest & 0xff]);
        }
        return shifted ^ second;
    }

    private static int multiply(int one, int other) {
        int product = 0;
        for (int bits = one, term = other; bits != 0; bits <<= 1) {
            product ^= term & (bits >> 31);
            term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
        }
        return product;
    }
}
