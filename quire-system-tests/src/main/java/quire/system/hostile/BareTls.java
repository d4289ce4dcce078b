package quire.system.hostile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Just enough of a TLS 1.3 client to send records that no library would. It checks nothing and has one key for all its
 * connections, so that a handshake costs it far less than it costs the node.
 */
public final class BareTls {
    public static final byte HANDSHAKE = 22;
    public static final byte DATA = 23;

    private static final byte CHANGE_CIPHER_SPEC = 20;
    private static final int CERTIFICATE_REQUEST = 13;
    private static final int FINISHED = 20;
    private static final int KEY_BYTES = 32;
    private static final int TAG_BYTES = 16;
    private static final byte[] NOTHING = {};
    private static final KeyPair KEY = newKey();
    private static final byte[] HELLO = hello();

    private final Socket socket;
    private final RecordCipher sending;

    private BareTls(Socket socket, RecordCipher sending) {
        this.socket = socket;
        this.sending = sending;
    }

    public static void sayHello(Socket socket) throws IOException {
        socket.getOutputStream().write(join(header(HANDSHAKE, HELLO.length), HELLO));
    }

    public static BareTls handshake(Socket socket) throws IOException {
        try {
            sayHello(socket);
            var in = new DataInputStream(socket.getInputStream());
            byte[] serverHello = readRecord(in, HANDSHAKE);
            var transcript = new ByteArrayOutputStream();
            transcript.writeBytes(join(HELLO, serverHello));
            byte[] secret = nextSecret(hmac(new byte[KEY_BYTES], new byte[KEY_BYTES]), agree(serverHello));
            byte[] ours = expand(secret, "c hs traffic", hash(transcript.toByteArray()), KEY_BYTES);
            var theirs = new RecordCipher(expand(secret, "s hs traffic", hash(transcript.toByteArray()), KEY_BYTES));
            while (!hasMessage(transcript.toByteArray(), FINISHED)) {
                byte[] plain = theirs.open(readRecord(in, DATA));
                int type = plain.length - 1;
                while (plain[type] == 0) {
                    type--; // Padding.
                }
                transcript.write(plain, 0, type);
            }
            byte[] sofar = transcript.toByteArray();
            byte[] traffic = expand(nextSecret(secret, new byte[KEY_BYTES]), "c ap traffic", hash(sofar), KEY_BYTES);
            byte[] noCertificate =
                    hasMessage(sofar, CERTIFICATE_REQUEST) ? new byte[] {11, 0, 0, 4, 0, 0, 0, 0} : NOTHING;
            byte[] proof = hmac(expand(ours, "finished", NOTHING, KEY_BYTES), hash(join(sofar, noCertificate)));
            new BareTls(socket, new RecordCipher(ours))
                    .send(HANDSHAKE, join(noCertificate, new byte[] {FINISHED, 0, 0, KEY_BYTES}, proof));
            return new BareTls(socket, new RecordCipher(traffic));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /** As one record. */
    public void send(byte type, byte[] content) throws IOException {
        try {
            byte[] sealed = sending.seal(join(content, new byte[] {type}));
            socket.getOutputStream().write(join(header(DATA, sealed.length), sealed));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    private static KeyPair newKey() {
        try {
            return KeyPairGenerator.getInstance("X25519").generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Offers only TLS 1.3, AES-128-GCM and X25519. */
    private static byte[] hello() {
        byte[] encoded = KEY.getPublic().getEncoded();
        byte[] extensions = join(
                HexFormat.of()
                        .parseHex("002b0003020304" + "000a00040002001d" + "000d000c000a04030503080408070401"
                                + "003300260024001d0020"),
                Arrays.copyOfRange(encoded, encoded.length - KEY_BYTES, encoded.length));
        byte[] body = join(
                new byte[] {3, 3},
                new byte[32],
                HexFormat.of().parseHex("00" + "00021301" + "0100"),
                new byte[] {0, (byte) extensions.length},
                extensions);
        return join(new byte[] {1, 0, 0, (byte) body.length}, body);
    }

    private static byte[] agree(byte[] serverHello) throws GeneralSecurityException, IOException {
        int share = HexFormat.of().formatHex(serverHello).lastIndexOf("00330024001d0020");
        if (share < 0) {
            throw new ProtocolException("the node's hello has no X25519 key");
        }
        byte[] encoded = KEY.getPublic().getEncoded();
        System.arraycopy(serverHello, share / 2 + 8, encoded, encoded.length - KEY_BYTES, KEY_BYTES);
        KeyAgreement agreement = KeyAgreement.getInstance("X25519");
        agreement.init(KEY.getPrivate());
        agreement.doPhase(KeyFactory.getInstance("X25519").generatePublic(new X509EncodedKeySpec(encoded)), true);
        return agreement.generateSecret();
    }

    private static boolean hasMessage(byte[] messages, int type) {
        ByteBuffer in = ByteBuffer.wrap(messages);
        for (int at = 0, end; at + 4 <= messages.length; at = end) {
            end = at + 4 + (in.getInt(at) & 0xff_ffff);
            if (messages[at] == type && end <= messages.length) {
                return true;
            }
        }
        return false;
    }

    private static byte[] readRecord(DataInputStream in, byte expectedType) throws IOException {
        byte type = in.readByte();
        in.skipNBytes(2);
        byte[] content = new byte[in.readUnsignedShort()];
        in.readFully(content);
        if (type == CHANGE_CIPHER_SPEC) {
            return readRecord(in, expectedType); // It means nothing in TLS 1.3, but BoringSSL sends one.
        }
        if (type != expectedType) {
            throw new ProtocolException("the node sent a record of type " + type);
        }
        return content;
    }

    private static byte[] header(byte type, int length) {
        return new byte[] {type, 3, 3, (byte) (length >> 8), (byte) length};
    }

    private static byte[] nextSecret(byte[] secret, byte[] input) throws GeneralSecurityException {
        return hmac(expand(secret, "derived", hash(NOTHING), KEY_BYTES), input);
    }

    private static byte[] expand(byte[] secret, String label, byte[] context, int length)
            throws GeneralSecurityException {
        byte[] name = ("tls13 " + label).getBytes(US_ASCII);
        byte[] info = join(
                new byte[] {0, (byte) length, (byte) name.length},
                name,
                new byte[] {(byte) context.length},
                context,
                new byte[] {1});
        return Arrays.copyOf(hmac(secret, info), length);
    }

    private static byte[] hmac(byte[] key, byte[] input) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
        return mac.doFinal(input);
    }

    private static byte[] hash(byte[] input) throws GeneralSecurityException {
        return MessageDigest.getInstance("SHA-256").digest(input);
    }

    private static byte[] join(byte[]... parts) {
        var all = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(all::writeBytes);
        return all.toByteArray();
    }

    /** One direction's key, and its count of records. */
    private static final class RecordCipher {
        private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        private final SecretKeySpec key;
        private final byte[] iv;
        private long sequence;

        RecordCipher(byte[] secret) throws GeneralSecurityException {
            key = new SecretKeySpec(expand(secret, "key", NOTHING, 16), "AES");
            iv = expand(secret, "iv", NOTHING, 12);
        }

        byte[] seal(byte[] plain) throws GeneralSecurityException {
            return next(Cipher.ENCRYPT_MODE, plain.length + TAG_BYTES).doFinal(plain);
        }

        byte[] open(byte[] sealed) throws GeneralSecurityException {
            return next(Cipher.DECRYPT_MODE, sealed.length).doFinal(sealed);
        }

        private Cipher next(int mode, int sealedBytes) throws GeneralSecurityException {
            ByteBuffer nonce = ByteBuffer.wrap(iv.clone());
            nonce.putLong(4, nonce.getLong(4) ^ sequence++);
            cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, nonce.array()));
            cipher.updateAAD(header(DATA, sealedBytes));
            return cipher;
        }
    }
}
