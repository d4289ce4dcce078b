package quire.model;

/** Something that one node sends to another. It may be lost, delayed, repeated or overtaken. */
public interface Message {
    /** Each lane is its own connection, so that nothing queues behind a slower kind of traffic. */
    enum Lane implements Coded {
        CONTROL(0),
        DATA(1),
        BULK(2);

        private final int code;

        Lane(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    Lane lane();
}
