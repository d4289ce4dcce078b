package quire.feature.queues.state;

import quire.model.codec.Coded;

/** What a group's row in a partition stands for. Clients see only those that have started. */
public enum QueueStage implements Coded {
    STARTED(0),
    /** In a topic's first partition, only the record of the group's enrolment. It spares nothing. */
    ENROLLED(1),
    /** In an added partition, the place of a queue that will start at its beginning. Compaction treats it as that queue. */
    RESERVED(2);

    private final int code;

    QueueStage(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }
}
