package quire.spi;

import java.nio.ByteBuffer;

/** Where the memory for an object's bytes comes from. Any thread may call it. */
public interface Buffers {
    /** For bytes that are few, or that are kept. They needn't be given back. */
    Buffers HEAP = new Buffers() {
        @Override
        public ByteBuffer take(int bytes) {
            return ByteBuffer.allocate(bytes);
        }

        @Override
        public void giveBack(ByteBuffer taken) {}
    };

    /** A buffer with position 0 and that limit. It may hold anything. */
    ByteBuffer take(int bytes);

    /** Once, with the very buffer that {@link #take} gave, when nothing can read or write it or any slice of it any more. */
    void giveBack(ByteBuffer taken);
}
