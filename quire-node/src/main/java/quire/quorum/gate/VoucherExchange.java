package quire.quorum.gate;

import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.VoterLinks;

/** How a voter that is stopping leaves its {@link Voucher} with another. */
public final class VoucherExchange {
    private static final Logger LOG = LoggerFactory.getLogger(VoucherExchange.class);
    private static final int TRIES = 3;

    private VoucherExchange() {}

    /** Only ever with one, even if that doesn't answer: it may have kept the voucher, and two could let two starts in. */
    public static void leave(Voucher voucher, VoteGateDriver gateDriver, VoterLinks links) {
        VoterSurvey survey = gateDriver.survey().within(gateDriver.clusterId());
        Optional<Integer> holder = survey.answers().entrySet().stream()
                .max(Comparator.comparing(answer -> answer.getValue().stage()))
                .map(Map.Entry::getKey);
        if (holder.isEmpty() || survey.others().size() != 2 || gateDriver.gate().stage() != VoteGate.Stage.OPEN) {
            return;
        }
        try {
            long stamp = gateDriver.stamps().beginRound().stamps().getOrDefault(holder.get(), 0L);
            for (int tried = 0; tried < TRIES; tried++) {
                byte[] body = new ByteWriter()
                        .int64(stamp)
                        .struct(voucher, Voucher::write)
                        .toArray();
                QuorumFrame reply = links.call(gateDriver.request(QuorumFrame.Kind.VOUCHER, holder.get(), body));
                if (reply.kind() != QuorumFrame.Kind.BUSY) {
                    return;
                }
                stamp = reply.token();
            }
        } catch (IOException e) {
            LOG.info("Controller {} can't vouch for this one's next start: {}", holder.get(), e.toString());
        }
    }

    public static QuorumFrame answer(QuorumFrame request, VoteGateDriver gateDriver) {
        if (request.clusterId() != gateDriver.clusterId()) {
            return request.refusal();
        }
        var in = new ByteReader(request.body());
        boolean isKept =
                gateDriver.vouchers().keep(request.from(), request.token(), in.int64(), in.struct(Voucher::read));
        return gateDriver.reply(
                isKept ? QuorumFrame.Kind.ANSWER : QuorumFrame.Kind.BUSY, request.from(), QuorumFrame.EMPTY);
    }
}
