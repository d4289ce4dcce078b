"""defaults.py [SETTING=VALUE]...  See DefaultProducer.java for what it reads and prints."""
import sys
import threading

from confluent_kafka import Producer

producer = Producer(dict(pair.split("=", 1) for pair in sys.argv[1:]))


def report(error, message):
    if error:
        sys.exit(str(error))
    print(message.value().decode(), flush=True)


def send():
    for line in sys.stdin:
        producer.produce(*line.split(), on_delivery=report)


threading.Thread(target=send, daemon=True).start()
while True:
    producer.poll(1)
