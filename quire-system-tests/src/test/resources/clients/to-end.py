"""to-end.py NODES TOPIC END MAX_BYTES OFFSET...  As to-end.js, but it goes on until librdkafka itself says that it is at the end."""
import sys

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

bootstrap, topic, end, max_bytes, *offsets = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "enable.auto.commit": False, "check.crcs": True,
                     "enable.partition.eof": True, "auto.offset.reset": "error", "fetch.wait.max.ms": 10,
                     "max.partition.fetch.bytes": max_bytes})
for offset in offsets:
    consumer.assign([TopicPartition(topic, 0, int(offset))])
    while not (message := consumer.poll()).error():
        print(offset, message.offset(), message.key().decode(), "null" if message.value() is None else message.value().decode())
    if message.error().code() != KafkaError._PARTITION_EOF or message.offset() != int(end):
        raise KafkaException(message.error())
