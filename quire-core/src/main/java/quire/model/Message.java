package quire.model;

/** Something that one node sends to another. It may be lost, delayed, repeated or overtaken. */
public interface Message {
    /** Each lane is its own connection, so that nothing queues behind a slower kind of traffic. */
    enum Lane {
        CONTROL,
        DATA,
        BULK
    }

    Lane lane();

    /** Writes a tag that is unique among all messages, then the fields. */
    void write(ByteWriter out);
}
