package quire.broker;

/**
 * Where a partition's messages of some leader epoch, and of all earlier ones, end. A consumer that last read a message
 * of that epoch, and is beyond this offset, has read messages that were lost since.
 *
 * @param epoch that of the last retained message before the offset; the one asked about if there is none
 * @param offset that of the first retained message of a later epoch; the partition's end if there is none
 */
public record EpochEnd(int epoch, long offset) {}
