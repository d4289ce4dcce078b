"""Arguments: a topic, its count of partitions, and settings. Prints each committed value that begins with the topic's name."""
import sys

from confluent_kafka import Consumer, TopicPartition

topic, count, *arguments = sys.argv[1:]
settings = dict(argument.split("=", 1) for argument in arguments)
consumer = Consumer(settings | {
    "group.id": "unused",
    "isolation.level": "read_committed",
    "enable.auto.commit": False,
    # After a false "out of range" it reads everything again, which the checker sees.
    "auto.offset.reset": "earliest",
    "log_level": 0,
})
consumer.assign([TopicPartition(topic, index, 0) for index in range(int(count))])
while True:
    message = consumer.poll(1)
    if message is not None and not message.error() and (message.value() or b"").startswith(topic.encode()):
        print(message.partition(), message.offset(), message.value().decode(), flush=True)
