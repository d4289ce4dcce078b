"""steady.py TOPIC NODES  Writes rising numbers with idempotence, and reads them in a group, until its input ends. Prints what went wrong, or "ok"."""
import select
import sys

from confluent_kafka import Consumer, Producer

topic, bootstrap = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "earliest"})
consumer.subscribe([topic])
sent, read, errors = 0, [], []


def poll(seconds):
    for message in consumer.consume(1000, seconds):
        if message.error():
            errors.append(message.error())
        else:
            read.append(int(message.value()))
            if len(read) == 1:
                print("reading", flush=True)


while not select.select([sys.stdin], [], [], 0)[0]:
    producer.produce(topic, str(sent), on_delivery=lambda error, _: error and errors.append(error))
    sent += 1
    producer.poll(0)
    poll(0.002)
producer.flush()
for _ in range(600):
    if len(read) < sent:
        poll(0.1)
print(errors or ("ok" if read == list(range(sent)) else f"sent {sent}, and read {len(read)} or in another order"))
consumer.close()
