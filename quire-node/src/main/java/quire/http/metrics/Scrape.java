package quire.http.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import quire.http.Response;
import quire.model.Histogram;

/**
 * One answer to Prometheus. Each has a registry of its own, filled with values that were counted elsewhere: the engine
 * keeps plain counters, and the series of a journal or tenant that has gone away simply aren't there.
 */
final class Scrape {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    void flag(String name, boolean value, String help, String... tags) {
        gauge(name, value ? 1 : 0, help, tags);
    }

    void gauge(String name, double value, String help, String... tags) {
        Gauge.builder(name, () -> value).description(help).tags(tags).register(registry);
    }

    void counter(String name, double total, String help, String... tags) {
        FunctionCounter.builder(name, this, _ -> total)
                .description(help)
                .tags(tags)
                .register(registry);
    }

    /** Micrometer can't take a histogram that was counted elsewhere, so this goes to the registry beneath it. */
    void histogram(String name, Histogram times, String help) {
        var buckets = ClassicHistogramBuckets.builder();
        for (int i = 0; i < times.boundsMicros().size(); i++) {
            buckets.bucket(times.boundsMicros().get(i) / 1e6, times.counts().get(i));
        }
        buckets.bucket(Double.POSITIVE_INFINITY, times.counts().getLast());
        HistogramSnapshot snapshot = HistogramSnapshot.builder()
                .name(name.replace('.', '_'))
                .help(help)
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.build())
                        .sum(times.sumMicros() / 1e6)
                        .build())
                .build();
        registry.getPrometheusRegistry().register(() -> snapshot);
    }

    void bind(MeterBinder meters) {
        meters.bindTo(registry);
    }

    Response finish() {
        try {
            var text = new ByteArrayOutputStream();
            registry.scrape(text);
            return new Response(Response.OK, "text/plain; version=0.0.4; charset=utf-8", text.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            registry.close();
        }
    }
}
