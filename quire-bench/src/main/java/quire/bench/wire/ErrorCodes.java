package quire.bench.wire;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Sorts a broker's errors into those that a client retries and those that end the run. */
public final class ErrorCodes {
    private ErrorCodes() {}

    /** True for success and false for an error worth retrying. Any other error ends the run. */
    public static boolean succeeded(short errorCode, String action) {
        if (errorCode != 0) {
            endRunIfFatal(Errors.forCode(errorCode), action);
        }
        return errorCode == 0;
    }

    /** @param action completes the sentence "could not ..." */
    public static void endRunIfFatal(Errors error, String action) {
        if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
            throw new BenchException("could not " + action + ": " + error);
        }
    }
}
