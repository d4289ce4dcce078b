package quire.model;

import quire.model.codec.Coded;
import quire.model.metadata.Topology;

/** Something that one node sends to another. It may be lost, delayed, repeated or overtaken. */
public interface Message {
    /** Each lane is its own connection, so that nothing queues behind a slower kind of traffic. */
    enum Lane implements Coded {
        CONTROL(0),
        DATA(1),
        BULK(2),
        /** Hot journals' entries. */
        HOT(3),
        /** Probes, which would hold up other messages on a path that loses large packets. */
        PROBE(4);

        private final int code;

        Lane(int code) {
            this.code = code;
        }

        /** Connections still share the network's queues, so these must not be sent faster than it carries them. */
        public boolean isPaced() {
            return this == BULK || this == HOT;
        }

        @Override
        public int code() {
            return code;
        }
    }

    Lane lane();

    /** Whether it goes through a third node if the direct way is cut. That suits a call between two journals' leaders. */
    default boolean mayDetour() {
        return false;
    }

    /** The lane to send it on, which may depend on its journal's kind. */
    default Lane laneIn(Topology topology) {
        return lane();
    }
}
