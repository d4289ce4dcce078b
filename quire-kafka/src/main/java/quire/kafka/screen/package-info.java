/**
 * Looks at a request before Kafka's parser does, which lets three bytes become a hundred on the heap and takes quadratic
 * time over keys that hash alike. It goes by the protocol's schemas and generated classes, so it covers every API and version. Start at
 * {@link quire.kafka.screen.Screen}.
 */
package quire.kafka.screen;
