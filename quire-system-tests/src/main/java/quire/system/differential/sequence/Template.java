package quire.system.differential.sequence;

import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * One way to use an API.
 *
 * @param body makes a request's fields for a version. It may name fields that the version lacks
 */
record Template(ApiKeys api, int weight, IntFunction<String> body) {}
