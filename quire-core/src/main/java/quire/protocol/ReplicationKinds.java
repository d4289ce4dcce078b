package quire.protocol;

import quire.model.codec.ByteReader;
import quire.protocol.ReplicationMessage.Ack;
import quire.protocol.ReplicationMessage.Append;
import quire.protocol.ReplicationMessage.Deposed;
import quire.protocol.ReplicationMessage.Kept;
import quire.protocol.ReplicationMessage.LogShape;
import quire.protocol.ReplicationMessage.Probe;
import quire.protocol.ReplicationMessage.Run;
import quire.protocol.ReplicationMessage.TooFarBehind;
import quire.protocol.ReplicationMessage.WhatWasKept;
import quire.registry.EntryCodec;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link ReplicationMessage}. */
final class ReplicationKinds {
    static final int APPEND = 2;

    static final MessageFamily<ReplicationMessage> FAMILY = new MessageFamily<>(ReplicationMessage.class, 0, 15)
            .add(
                    0,
                    Probe.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()),
                    in -> new Probe(in.int32(), in.int32()))
            .add(
                    1,
                    LogShape.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int64(m.committedEnd())
                            .int32(m.committedEpoch())
                            .structs(m.uncommitted(), Run::write)
                            .list(m.epochIds(), (id, o) -> o.int64(id)),
                    in -> new LogShape(
                            in.int32(),
                            in.int32(),
                            in.int64(),
                            in.int32(),
                            in.structs(Run::read),
                            in.list(ByteReader::int64)))
            .add(
                    APPEND,
                    Append.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int64(m.position())
                            .int32(m.epochBefore())
                            .int64(m.committedEnd())
                            .int64(m.round())
                            .int64(m.timeMillis())
                            .structs(m.entries(), EntryCodec::write),
                    in -> new Append(
                            in.int32(),
                            in.int32(),
                            in.int64(),
                            in.int32(),
                            in.int64(),
                            in.int64(),
                            in.int64(),
                            in.structs(EntryCodec::read)))
            .add(
                    3,
                    Ack.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int64(m.flushedEnd())
                            .int64(m.committedEnd())
                            .int64(m.round())
                            .int64(m.headroom())
                            .int64(m.lastBytes()),
                    in -> new Ack(in.int32(), in.int32(), in.int64(), in.int64(), in.int64(), in.int64(), in.int64()))
            .add(
                    4,
                    TooFarBehind.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).int64(m.start()),
                    in -> new TooFarBehind(in.int32(), in.int32(), in.int64()))
            .add(
                    5,
                    Deposed.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()),
                    in -> new Deposed(in.int32(), in.int32()))
            .add(
                    6,
                    WhatWasKept.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).int32(m.earlierEpoch()),
                    in -> new WhatWasKept(in.int32(), in.int32(), in.int32()))
            .add(
                    7,
                    Kept.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int32(m.earlierEpoch())
                            .int64(m.end()),
                    in -> new Kept(in.int32(), in.int32(), in.int32(), in.int64()));

    private ReplicationKinds() {}
}
