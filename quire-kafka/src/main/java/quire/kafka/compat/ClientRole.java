package quire.kafka.compat;

/** What a connection has shown itself to be for, if its client is kafkajs. Its producers, consumers and admin clients share no connections. */
public enum ClientRole {
    UNKNOWN,
    PRODUCER,
    ADMIN
}
