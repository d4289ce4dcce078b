"""A transactional producer whose settings are its arguments. It answers each command with "done" or an error."""
import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

PATIENCE_SECONDS = 15

settings = dict(argument.split("=", 1) for argument in sys.argv[1:])
name = settings["transactional.id"]
producer = Producer(settings | {"log_level": 0})
group = Consumer({"group.id": name, "log_level": 0}).consumer_group_metadata()


def write(topic, number, *parts):
    producer.begin_transaction()
    for index, part in enumerate(parts):
        partition, key = part.split(":")
        producer.produce(topic, f"{name} {number} {index}", key or None, partition=int(partition))
    producer.send_offsets_to_transaction([TopicPartition(topic, 0, int(number))], group, PATIENCE_SECONDS)
    producer.flush(PATIENCE_SECONDS)


calls = {"init": producer.init_transactions, "commit": producer.commit_transaction, "abort": producer.abort_transaction}
for line in sys.stdin:
    verb, *arguments = line.split()
    try:
        if verb == "write":
            write(*arguments)
        else:
            calls[verb](PATIENCE_SECONDS)
        print("done", flush=True)
    except KafkaException as error:
        print(repr(error), flush=True)
