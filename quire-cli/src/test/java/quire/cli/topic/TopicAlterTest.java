package quire.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.AlterConfigsResult;
import org.apache.kafka.clients.admin.CreatePartitionsResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import quire.admin.SettingChanges;
import quire.cli.support.CommandFailure;

/** {@code topic alter} against a stand-in for a cluster that stops answering between the command's requests. */
class TopicAlterTest {
    private static final KafkaFuture<Void> DONE = KafkaFuture.completedFuture(null);
    private static final KafkaFuture<Void> TIMED_OUT = DONE.thenApply(_ -> {
        throw new TimeoutException("no answer");
    });

    private final List<String> requests = new ArrayList<>();

    @Test
    void aFailureAfterPartitionsWereAddedSaysThatTheyWere() {
        var alter = new TopicCommand.Alter();
        alter.topic = "acme.orders";
        alter.partitions = 5;
        alter.set.put("retention.ms", "1000");

        assertThatExceptionOfType(CommandFailure.class)
                .isThrownBy(() -> alter.run(admin()))
                .withMessageContaining("acme.orders now has 5 partitions, but its settings may not have changed")
                .matches(failure -> failure.exitCode() == CommandFailure.UNREACHABLE);
        assertThat(requests).containsExactly("validate", "grow", "configure");
    }

    @Test
    void sizesAndTimesAreSentAsBareNumbers() {
        assertThat(SettingChanges.withoutUnits(
                        Map.of("retention.ms", "7d", "retention.bytes", "1GiB", "cleanup.policy", "delete")))
                .isEqualTo(Map.of(
                        "retention.ms", "604800000", "retention.bytes", "1073741824", "cleanup.policy", "delete"));
    }

    private Admin admin() {
        return (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (_, method, arguments) -> {
                    if (method.getName().equals("createPartitions")) {
                        return answer("grow", CreatePartitionsResult.class, DONE);
                    }
                    return arguments[arguments.length - 1] instanceof AlterConfigsOptions options
                                    && options.shouldValidateOnly()
                            ? answer("validate", AlterConfigsResult.class, DONE)
                            : answer("configure", AlterConfigsResult.class, TIMED_OUT);
                });
    }

    /** The client's results have no public constructors. */
    private Object answer(String request, Class<?> result, KafkaFuture<Void> outcome)
            throws ReflectiveOperationException {
        requests.add(request);
        var constructor = result.getDeclaredConstructor(Map.class);
        constructor.setAccessible(true);
        return constructor.newInstance(Map.of("acme.orders", outcome));
    }
}
