package quire.protocol;

import quire.model.codec.ByteReader;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.protocol.ControlMessage.AboutJournal;
import quire.protocol.ControlMessage.AdminReply;
import quire.protocol.ControlMessage.AdminRequest;
import quire.protocol.ControlMessage.Backlog;
import quire.protocol.ControlMessage.BucketClaimed;
import quire.protocol.ControlMessage.Canvass;
import quire.protocol.ControlMessage.ClockQuery;
import quire.protocol.ControlMessage.ClockReading;
import quire.protocol.ControlMessage.Commit;
import quire.protocol.ControlMessage.FirstPull;
import quire.protocol.ControlMessage.Hello;
import quire.protocol.ControlMessage.IdClaimed;
import quire.protocol.ControlMessage.IdInUse;
import quire.protocol.ControlMessage.Knock;
import quire.protocol.ControlMessage.LargeEcho;
import quire.protocol.ControlMessage.Offer;
import quire.protocol.ControlMessage.Outset;
import quire.protocol.ControlMessage.Ping;
import quire.protocol.ControlMessage.Pong;
import quire.protocol.ControlMessage.Present;
import quire.protocol.ControlMessage.Pull;
import quire.protocol.ControlMessage.Reach;
import quire.protocol.ControlMessage.Recall;
import quire.protocol.ControlMessage.Recollection;
import quire.protocol.ControlMessage.Rejection;
import quire.protocol.ControlMessage.Roll;
import quire.protocol.ControlMessage.VersionHeld;
import quire.protocol.ControlMessage.VersionQuery;
import quire.protocol.ControlMessage.Yield;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link ControlMessage}. */
final class ControlKinds {
    static final MessageFamily<ControlMessage> FAMILY = new MessageFamily<>(ControlMessage.class, 32, 63)
            .add(
                    32,
                    Hello.class,
                    (m, out) -> out.int64(m.clusterId())
                            .struct(m.address(), Address::write)
                            .string(m.rack())
                            .struct(m.history(), NodeHistory::write)
                            .int32(m.maxProducers())
                            .struct(m.build(), Build::write)
                            .int32(m.clusterVersion()),
                    in -> new Hello(
                            in.int64(),
                            in.struct(Address::read),
                            in.string(),
                            in.struct(NodeHistory::read),
                            in.int32(),
                            in.struct(Build::read),
                            in.int32()))
            .add(
                    33,
                    Pong.class,
                    (m, out) -> out.bool(m.stopping())
                            .int64(m.version())
                            .struct(m.report(), NodeReport::write)
                            .struct(m.vitals(), Vitals::write)
                            .bool(m.loading()),
                    in -> new Pong(
                            in.bool(), in.int64(), in.struct(NodeReport::read), in.struct(Vitals::read), in.bool()))
            .add(
                    34,
                    Pull.class,
                    (m, out) -> out.struct(m.after(), MetadataPosition::write),
                    in -> new Pull(in.struct(MetadataPosition::read)))
            .add(
                    35,
                    AboutJournal.class,
                    (m, out) -> out.oneOf(JournalRequest.KINDS, m.request()),
                    in -> new AboutJournal(in.oneOf(JournalRequest.KINDS)))
            .add(
                    36,
                    AdminRequest.class,
                    (m, out) -> out.int64(m.id())
                            .int64(m.floor())
                            .string(m.caller())
                            .list(m.commands(), AdminCommand::write)
                            .int64(m.firstUnseenVersion()),
                    in -> new AdminRequest(
                            in.int64(), in.int64(), in.string(), in.list(AdminCommand::read), in.int64()))
            .add(
                    37,
                    Offer.class,
                    (m, out) -> out.int64(m.clusterId()).int64(m.version()).bool(m.registered()),
                    in -> new Offer(in.int64(), in.int64(), in.bool()))
            .add(
                    38,
                    Ping.class,
                    (m, out) -> out.int64(m.clusterId())
                            .int64(m.term())
                            .struct(m.metadata(), MetadataPosition::write)
                            .int32(m.relief()),
                    in -> new Ping(in.int64(), in.int64(), in.struct(MetadataPosition::read), in.int32()))
            .add(39, Commit.class, (m, out) -> out.bytes(m.changeSet()), in -> new Commit(in.bytes()))
            .add(
                    40,
                    Backlog.class,
                    (m, out) -> out.bytes(m.snapshot()).list(m.changeSets(), (item, o) -> o.bytes(item)),
                    in -> new Backlog(in.bytes(), in.list(ByteReader::bytes)))
            .add(
                    41,
                    AdminReply.class,
                    (m, out) -> out.int64(m.id()).int64(m.version()).structs(m.results(), AdminResult::write),
                    in -> new AdminReply(in.int64(), in.int64(), in.structs(AdminResult::read)))
            .add(
                    42,
                    Yield.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).int32(m.successor()),
                    in -> new Yield(in.int32(), in.int32(), in.int32()))
            .add(
                    63,
                    LargeEcho.class,
                    (m, out) -> out.bool(m.answer()).int64(m.sentNanos()).bytes(m.padding()),
                    in -> new LargeEcho(in.bool(), in.int64(), in.bytes()))
            .add(43, Knock.class, (m, out) -> out.bool(m.answer()), in -> new Knock(in.bool()))
            .add(
                    44,
                    FirstPull.class,
                    (m, out) -> out.list(m.digests(), (item, o) -> o.bytes(item)),
                    in -> new FirstPull(in.list(ByteReader::bytes)))
            .add(
                    45,
                    Outset.class,
                    (m, out) -> out.bytes(m.outline()).struct(m.rows(), CatalogImage.Difference::write),
                    in -> new Outset(in.bytes(), in.struct(CatalogImage.Difference::read)))
            .add(
                    46,
                    IdClaimed.class,
                    (m, out) -> out.struct(m.claimant(), Member::write).struct(m.address(), Address::write),
                    in -> new IdClaimed(in.struct(Member::read), in.struct(Address::read)))
            .add(
                    47,
                    IdInUse.class,
                    (m, out) -> out.struct(m.claimant(), Member::write).struct(m.address(), Address::write),
                    in -> new IdInUse(in.struct(Member::read), in.struct(Address::read)))
            .add(
                    48,
                    Rejection.class,
                    (m, out) ->
                            out.struct(m.of(), Member::write).bool(m.fatal()).string(m.reason()),
                    in -> new Rejection(in.struct(Member::read), in.bool(), in.string()))
            .add(62, BucketClaimed.class, (_, _) -> {}, _ -> new BucketClaimed())
            .add(49, Canvass.class, (_, _) -> {}, _ -> new Canvass())
            .add(50, Roll.class, (_, _) -> {}, _ -> new Roll())
            .add(51, Present.class, (_, _) -> {}, _ -> new Present())
            .add(
                    52,
                    Reach.class,
                    (m, out) -> out.structs(m.present(), Member::write),
                    in -> new Reach(in.structs(Member::read)))
            .add(
                    53,
                    Recall.class,
                    (m, out) -> out.list(m.digests(), (item, o) -> o.bytes(item)),
                    in -> new Recall(in.list(ByteReader::bytes)))
            .add(
                    54,
                    Recollection.class,
                    (m, out) -> out.struct(m.rows(), CatalogImage.Rows::write)
                            .struct(m.upTo(), MetadataPosition::write)
                            .bool(m.isWhole()),
                    in -> new Recollection(
                            in.struct(CatalogImage.Rows::read), in.struct(MetadataPosition::read), in.bool()))
            .add(55, VersionQuery.class, (_, _) -> {}, _ -> new VersionQuery())
            .add(56, VersionHeld.class, (m, out) -> out.int64(m.version()), in -> new VersionHeld(in.int64()))
            .add(57, ClockQuery.class, (m, out) -> out.int64(m.id()), in -> new ClockQuery(in.int64()))
            .add(
                    58,
                    ClockReading.class,
                    (m, out) -> out.int64(m.id()).int64(m.incarnation()).int64(m.elapsedNanos()),
                    in -> new ClockReading(in.int64(), in.int64(), in.int64()));

    private ControlKinds() {}
}
