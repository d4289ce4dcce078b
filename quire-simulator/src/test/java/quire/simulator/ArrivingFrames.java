package quire.simulator;

import io.netty.buffer.ByteBuf;
import quire.buffers.BufferLoans;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.protocol.MessageCodec;

/** Decodes one process's messages as its links would, from buffers that are lent to their batches and overwritten afterwards. */
final class ArrivingFrames {
    final WatchedBuffers buffers = new WatchedBuffers();
    private final BufferLoans loans;

    ArrivingFrames(World world, int node) {
        long mostBytes = world.stream("loans of node " + node).between(64, 256 << 10);
        loans = new BufferLoans(mostBytes, sweep -> world.after(World.SECOND, sweep));
    }

    Message decode(byte[] frame) {
        ByteBuf buffer = buffers.buffer(frame.length).writeBytes(frame);
        try {
            return MessageCodec.read(new ByteReader(buffer.nioBuffer(), loans.ownerOf(buffer)));
        } finally {
            buffer.release();
        }
    }
}
