package quire.model;

import quire.model.metadata.Member;

/** Sends messages to nodes, the sender's own included. Never blocks, and drops what it can't deliver. */
public interface Network {
    void send(int node, Message message);

    /** Reaches even a process that isn't the one known by its id, if it has called. The message may go to that one instead. */
    default void reply(Member caller, Message message) {
        send(caller.node(), message);
    }

    /** Whether messages to the node wait behind many others, which are getting through. Its silence then says nothing about it. */
    default boolean isLinkFull(int node) {
        return false;
    }

    /** How much more may be sent to the node on that lane just now, well short of what its link would drop. It may be negative. */
    default long spareBytes(int node, Message.Lane lane) {
        return Long.MAX_VALUE;
    }

    /** Whether this node sends clients much, and that has lately met a queue in the network. It may crowd these messages out. */
    default boolean areRepliesQueued() {
        return false;
    }
}
