package quire.controller;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Member;

/**
 * Cuts the catalog into parts for nodes that are starting. A node can start only from a part that completes the latest image, so its parts
 * double for as long as the catalog changes between them. Any thread may call it.
 */
final class CatalogParts {
    private static final class Sent {
        final Member to;
        final byte[] fingerprint;
        final int maxBytes;

        Sent(Member to, byte[] fingerprint, int maxBytes) {
            this.to = to;
            this.fingerprint = fingerprint;
            this.maxBytes = maxBytes;
        }
    }

    private final int firstBytes;
    private final int largestBytes;
    private final Map<Integer, Sent> lastByNode = new ConcurrentHashMap<>();

    CatalogParts(int firstBytes, int largestBytes) {
        this.firstBytes = firstBytes;
        this.largestBytes = largestBytes;
    }

    /** @param digests of the shelves that the node has so far */
    CatalogImage.Difference next(Member to, CatalogImage image, List<byte[]> digests) {
        byte[] fingerprint = image.fingerprint();
        int maxBytes = firstBytes;
        if (lastByNode.get(to.node()) instanceof Sent last && last.to.equals(to)) {
            maxBytes = Arrays.equals(last.fingerprint, fingerprint)
                    ? last.maxBytes
                    : (int) Math.min(2L * last.maxBytes, largestBytes);
        }
        lastByNode.put(to.node(), new Sent(to, fingerprint, maxBytes));
        return image.beyond(digests, maxBytes);
    }
}
