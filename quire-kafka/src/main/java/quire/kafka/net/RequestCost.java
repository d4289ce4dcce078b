package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.screen.Screen;
import quire.kafka.spec.Cost;

/**
 * What a request will take, worked out from its bytes before it is parsed.
 *
 * @param maxItems that its client may list. A request with more is refused unparsed.
 */
record RequestCost(ApiKeys key, int frameBytes, int items, int maxItems) {
    /** The objects that serve a request, and each of its items. */
    private static final int REQUEST_BYTES = 512;

    private static final int ITEM_BYTES = 256;

    /** Held for a reply that may be far larger than its request. */
    private static final int OPEN_ENDED_BYTES = 128 << 10;

    /** What a tenant may list in a question, unless it has partitions for more. */
    private static final int ITEMS_IN_BACKGROUND = 128 << 10;

    private static final int ITEMS_PER_PARTITION = 4;
    /** Beyond this, even stepping over the items to word a refusal would hold up the loop, so the connection is closed. */
    private static final int ITEMS_WORTH_A_REFUSAL = 2 * Screen.MAX_ITEMS;

    private static final int MAX_HEADER_TAGS = 64;

    /** Throws if the frame is one that must close the connection. */
    static RequestCost of(ApiKeys key, short version, ByteBuffer frame, ConnectionAllowance allowance) {
        int frameBytes = frame.remaining();
        Screen.of(RequestHeaderData.class, key.requestHeaderVersion(version)).skip(frame, MAX_HEADER_TAGS);
        // ApiVersions is answered unread, since a newer client's must be.
        int items = key == ApiKeys.API_VERSIONS ? 0 : Screen.of(key, version).countItems(frame, ITEMS_WORTH_A_REFUSAL);
        int least = isOnLoop(key) ? Screen.ITEMS_ON_LOOP : ITEMS_IN_BACKGROUND;
        return new RequestCost(key, frameBytes, items, items <= least ? least : maxItems(least, allowance));
    }

    static int maxItemsOnLoop(ConnectionAllowance allowance) {
        return maxItems(Screen.ITEMS_ON_LOOP, allowance);
    }

    private static int maxItems(int least, ConnectionAllowance allowance) {
        long partitions = Math.min(allowance.maxPartitions(), Screen.MAX_ITEMS);
        return Math.clamp(ITEMS_PER_PARTITION * partitions, least, Screen.MAX_ITEMS);
    }

    static boolean isOnLoop(ApiKeys key) {
        return key == ApiKeys.PRODUCE
                || key == ApiKeys.FETCH
                || key == ApiKeys.SHARE_FETCH
                || key == ApiKeys.SHARE_ACKNOWLEDGE;
    }

    /** For a frame that is still arriving. It has some slack, so that few have to wait again when they are whole. */
    static long memoryToRead(int frameBytes) {
        return REQUEST_BYTES + frameBytes + frameBytes / 16L;
    }

    boolean isExcessive() {
        return items > maxItems;
    }

    /** A fetch's items become cursors, which have a budget of their own. */
    long memoryToServe(Cost cost, boolean forTenant) {
        if (isExcessive() || key == ApiKeys.FETCH) {
            return REQUEST_BYTES + frameBytes;
        }
        // Besides its parsed form, a question keeps its bytes, and its reply repeats its names.
        long copies = key == ApiKeys.PRODUCE ? 1 : 3;
        return REQUEST_BYTES + copies * frameBytes + (long) ITEM_BYTES * items + margin(cost, forTenant);
    }

    /** The part of that which is for its reply. */
    long margin(Cost cost, boolean forTenant) {
        return forTenant && cost.reply().isOpenEnded() && !isExcessive() && key != ApiKeys.FETCH ? OPEN_ENDED_BYTES : 0;
    }

    /** The coordinator has the parsed request by then, and nothing else of it is kept. */
    long memoryToWait() {
        return REQUEST_BYTES + frameBytes;
    }
}
