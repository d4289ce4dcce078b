package quire.feature.tiering.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import quire.model.codec.MalformedException;

/**
 * Seals a backup with AES-GCM, which also covers its key in the bucket. With an empty secret that hides nothing, and is a checksum.
 *
 * <pre>
 * version (1), has a secret (1), nonce (12), the sealed bytes, tag (16)
 * </pre>
 *
 * In version 2 the bytes are deflated before they are sealed.
 */
final class BackupCipher {
    static final byte[] NO_SECRET = {};

    private static final int VERSION = 1;
    private static final int DEFLATED_VERSION = 2;
    private static final int MAX_INFLATED_BYTES = 1 << 30;
    private static final int NONCE_BYTES = 12;
    private static final int HEADER_BYTES = 2 + NONCE_BYTES;
    private static final int TAG_BYTES = 16;
    private static final SecureRandom NONCES = new SecureRandom();

    private BackupCipher() {}

    static ByteBuffer seal(String key, byte[] plain, byte[] secret) {
        return seal(VERSION, key, plain, secret);
    }

    /** Since cluster version 3. It is only for what isn't secret, since its size tells of its contents. */
    static ByteBuffer sealDeflated(String key, byte[] plain) {
        var deflated = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var out = new DeflaterOutputStream(deflated, deflater, 64 << 10)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return seal(DEFLATED_VERSION, key, deflated.toByteArray(), NO_SECRET);
    }

    private static ByteBuffer seal(int version, String key, byte[] plain, byte[] secret) {
        byte[] sealed = new byte[HEADER_BYTES + plain.length + TAG_BYTES];
        byte[] nonce = new byte[NONCE_BYTES];
        NONCES.nextBytes(nonce);
        ByteBuffer.wrap(sealed)
                .put((byte) version)
                .put((byte) Math.min(1, secret.length))
                .put(nonce);
        try {
            cipher(Cipher.ENCRYPT_MODE, key, secret, sealed).doFinal(plain, 0, plain.length, sealed, HEADER_BYTES);
            return ByteBuffer.wrap(sealed);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has AES-GCM", e);
        }
    }

    /** One that was sealed without a secret opens whatever the secret is. */
    static byte[] open(String key, ByteBuffer bytes, byte[] secret) {
        byte[] sealed = new byte[bytes.remaining()];
        bytes.duplicate().get(sealed);
        if (sealed.length < HEADER_BYTES + TAG_BYTES || (sealed[0] != VERSION && sealed[0] != DEFLATED_VERSION)) {
            throw new MalformedException(key + " is damaged, or from a newer release");
        }
        boolean hasSecret = sealed[1] != 0;
        try {
            byte[] opened = cipher(Cipher.DECRYPT_MODE, key, hasSecret ? secret : NO_SECRET, sealed)
                    .doFinal(sealed, HEADER_BYTES, sealed.length - HEADER_BYTES);
            return sealed[0] == DEFLATED_VERSION ? inflate(key, opened) : opened;
        } catch (AEADBadTagException _) {
            throw new MalformedException(key
                    + (hasSecret
                            ? " needs the bucket.key of the cluster that wrote it, or is damaged"
                            : " is damaged"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has AES-GCM", e);
        }
    }

    private static byte[] inflate(String key, byte[] deflated) {
        try (var in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return in.readNBytes(MAX_INFLATED_BYTES);
        } catch (IOException _) {
            throw new MalformedException(key + " is damaged");
        }
    }

    private static Cipher cipher(int mode, String key, byte[] secret, byte[] sealed) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(MessageDigest.getInstance("SHA-256").digest(secret), "AES"),
                new GCMParameterSpec(8 * TAG_BYTES, sealed, 2, NONCE_BYTES));
        cipher.updateAAD(sealed, 0, HEADER_BYTES);
        cipher.updateAAD(key.getBytes(UTF_8));
        return cipher;
    }
}
