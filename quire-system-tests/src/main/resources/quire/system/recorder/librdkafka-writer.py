"""An idempotent librdkafka producer for LibrdkafkaWriter.java. The arguments are its settings, as KEY=VALUE.

It reads SEQUENCE TOPIC PARTITION TIMESTAMP KEY HEX_VALUE, and prints SEQUENCE OFFSET [ERROR] when it knows the fate.
"""
import sys
import threading

from confluent_kafka import Producer

producer = Producer({"enable.idempotence": True, **dict(pair.split("=", 1) for pair in sys.argv[1:])})


def report(sequence):
    def delivered(error, message):
        offset = message.offset()
        print(sequence, -1 if offset is None or offset < 0 else offset, *([error] if error else []), flush=True)

    return delivered


def send_all():
    for line in sys.stdin:
        sequence, topic, partition, timestamp, key, value = line.split()
        producer.produce(topic, bytes.fromhex(value), key, int(partition), report(sequence), timestamp=int(timestamp))


# A fatal error is raised by the poll, and so ends the process.
sender = threading.Thread(target=send_all, daemon=True)
sender.start()
while sender.is_alive() or len(producer):
    producer.poll(0.05)
