package quire.model;

/** Sends messages to nodes, the sender's own included. Never blocks, and drops what it can't deliver. */
public interface Network {
    void send(int node, Message message);
}
