package quire.bench.report;

/** One kind of tenant's figures. Rates are per second; the stock client's requests are not counted. */
public record Traffic(
        long acknowledgedRate,
        long readRate,
        long produceRequestRate,
        long fetchRequestRate,
        Latency ackMs,
        Latency endToEndMs) {
    Traffic plus(Traffic other) {
        return new Traffic(
                acknowledgedRate + other.acknowledgedRate,
                readRate + other.readRate,
                produceRequestRate + other.produceRequestRate,
                fetchRequestRate + other.fetchRequestRate,
                ackMs.plus(other.ackMs),
                endToEndMs.plus(other.endToEndMs));
    }
}
