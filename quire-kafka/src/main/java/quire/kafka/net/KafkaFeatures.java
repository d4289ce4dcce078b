package quire.kafka.net;

import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;

/** Kafka's feature levels. Three say something true of Quire: it has the {@code consumer} protocol, share groups, and KIP-890's transactions. */
public final class KafkaFeatures {

    private static final int MAX_FRAME_BYTES = 4096;

    private KafkaFeatures() {}

    static void describeIn(ApiVersionsResponseData response) {
        describeIn(response, "group.version", (short) 1);
        describeIn(response, "share.version", (short) 1);
        describeIn(response, "transaction.version", (short) 2);
    }

    private static void describeIn(ApiVersionsResponseData response, String name, short level) {
        response.supportedFeatures()
                .add(new SupportedFeatureKey()
                        .setName(name)
                        .setMinVersion(level)
                        .setMaxVersion(level));
        response.setFinalizedFeaturesEpoch(0)
                .finalizedFeatures()
                .add(new FinalizedFeatureKey()
                        .setName(name)
                        .setMinVersionLevel(level)
                        .setMaxVersionLevel(level));
    }

    /** It is served so that a tool can say why not. */
    public static ApiSpec updateSpec() {
        return ApiSpec.of(
                ApiKeys.UPDATE_FEATURES,
                UpdateFeaturesRequestData.class,
                _ -> RequiredAccess.cluster(AclOperation.ALTER),
                NameFields.NONE.plain("featureUpdates.feature", "results.feature"),
                Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                (_, _) -> WatchedFuture.failedFuture(Errors.INVALID_UPDATE_VERSION.exception(
                        "Quire's features come with its release, and their levels can't be changed.")));
    }
}
