"""client.py produce|consume|transact TOPIC [SETTING=VALUE]...  See StockClient.java for what it reads and prints."""
import signal
import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

verb, topic, *pairs = sys.argv[1:]
settings = dict(pair.split("=", 1) for pair in pairs)


def produce():
    failures = []
    producer = Producer({**settings, "enable.idempotence": True, "compression.type": "zstd"})
    for line in sys.stdin:
        key, value = line.rstrip("\n").split("\t")
        producer.produce(topic, value, key, headers={"origin": "test"},
                         on_delivery=lambda error, _: error and failures.append(error))
    producer.flush()
    sys.exit(str(failures[0]) if failures else 0)


def consume():
    stopping = []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    consumer = Consumer({**settings, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while not stopping:
        message = consumer.poll(0.1)
        if message is None:
            continue
        if message.error():
            raise KafkaException(message.error())
        [(name, header)] = message.headers()
        print(f"{name}:{header.decode()}", message.key().decode(), message.value().decode(), sep="\t", flush=True)
    consumer.close()


def transact():
    """Writes 1 to 4 in a transaction each, with the same number as the group's offset, and commits the odd ones."""
    producer = Producer({**settings, "transactional.id": topic})
    group = Consumer({**settings, "group.id": topic}).consumer_group_metadata()
    producer.init_transactions(60)
    for number in range(1, 5):
        producer.begin_transaction()
        producer.produce(topic, str(number))
        producer.flush()
        producer.send_offsets_to_transaction([TopicPartition(topic, 0, number)], group, 60)
        (producer.commit_transaction if number % 2 else producer.abort_transaction)(60)


{"produce": produce, "consume": consume, "transact": transact}[verb]()
