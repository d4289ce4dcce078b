package quire.kafka.net.share;

import org.jspecify.annotations.Nullable;

/**
 * What the connections of one caller may take of one event loop.
 *
 * @param messages for Produce and Fetch requests
 * @param questions for the other APIs. Apart, so that a monitoring tool's huge question never pauses a producer.
 * @param unproved for requests that only claim to be the tenant's. Apart, so that no unauthenticated connection pauses a proved one.
 * @param background parses large requests and builds large replies
 * @param inspector checks batches that are too much for the loop. Apart, so that writes never wait for reports.
 * @param time null unless the caller is a tenant
 * @param tinyRecordTime likewise. Apart, so that a tenant that is merely busy is never kept from reading its sockets.
 */
public record Share(
        RequestMemory messages,
        RequestMemory questions,
        RequestMemory unproved,
        ReplyMemory replies,
        DiskReadMemory diskReads,
        SideQueue background,
        SideQueue inspector,
        @Nullable LoopTime time,
        @Nullable LoopTime tinyRecordTime) {
    /** Any thread may ask. */
    public boolean holdsNothingRead() {
        return replies.held() == 0 && diskReads.held() == 0;
    }

    boolean isIdle() {
        return messages.isIdle()
                && questions.isIdle()
                && unproved.isIdle()
                && holdsNothingRead()
                && background.isIdle()
                && inspector.isIdle();
    }
}
