package quire.security.admission;

import io.netty.util.concurrent.FastThreadLocal;
import java.security.Provider;
import java.security.ProviderException;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/**
 * Stops the JDK's TLS in the middle of a record that asks for too many new keys.
 *
 * <p>TLS 1.3 allows one key update in a record, but the JDK obeys as many as fit, which is over three thousand, in a
 * single call. All that it does meanwhile that can be seen from outside is to ask the security providers for a key
 * derivation function. So this is a provider that provides nothing, and counts. BoringSSL refuses such a record by itself.
 */
final class KeyDerivationLimit extends Provider {
    /** A key update takes six. */
    static final int FOR_A_RECORD = 12;

    static final int FOR_A_HANDSHAKE_STEP = 128;

    private static final long serialVersionUID = 1;
    private static final int NONE = -1;
    private static final FastThreadLocal<int[]> LEFT = new FastThreadLocal<>() {
        @Override
        protected int[] initialValue() {
            return new int[] {NONE};
        }
    };

    static {
        Security.insertProviderAt(new KeyDerivationLimit(), 1);
    }

    private KeyDerivationLimit() {
        super("QuireKeyDerivationLimit", "1", "Counts key derivations, and provides nothing");
    }

    /** On this thread, until it is lifted. */
    static void impose(int derivations) {
        LEFT.get()[0] = derivations;
    }

    static void lift() {
        impose(NONE);
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
        if (type.equals("KDF")) {
            int[] left = LEFT.get();
            if (left[0] == 0) {
                throw new ProviderException("too many key updates in one record");
            }
            left[0] = Math.max(NONE, left[0] - 1);
        }
        return null;
    }
}
