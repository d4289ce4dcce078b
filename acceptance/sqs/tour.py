"""Goes through SQS's actions with boto3, and prints what each gave, without what differs from run to run.

bin/acceptance compares that with tour.txt. The endpoint and the key come from the environment.
"""
import json
import os
import sys
import time

import boto3
from botocore.exceptions import ClientError

sqs = boto3.client("sqs", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
PREFIX = sys.argv[1]
COUNTS = ["ApproximateNumberOfMessages" + kind for kind in ("", "NotVisible", "Delayed")]
ATTRIBUTES = {"text": {"DataType": "String.label", "StringValue": "é & <ü>"},
              "shop.count": {"DataType": "Number", "StringValue": "12"},
              "shop.bytes": {"DataType": "Binary", "BinaryValue": b"\0\xff"}}


def show(what, call):
    try:
        value = call()
    except ClientError as e:
        value = "refused: " + e.response["Error"]["Code"]
    if isinstance(value, dict) and "ResponseMetadata" in value:
        value = "done"
    print(f"{what}: {json.dumps(value, sort_keys=True, default=repr)}")


def create(name, **attributes):
    return sqs.create_queue(QueueName=f"{PREFIX}-{name}", Attributes=attributes)["QueueUrl"]


def attributes(url, *names):
    return sqs.get_queue_attributes(QueueUrl=url, AttributeNames=names).get("Attributes", {})


def counts(url):
    return [int(count) for count in map(attributes(url, *COUNTS).get, COUNTS)]


def send(url, body, **options):
    return sqs.send_message(QueueUrl=url, MessageBody=body, **options)


def receive(url, **options):
    return sqs.receive_message(QueueUrl=url, **{"MaxNumberOfMessages": 10, "AttributeNames": ["All"], **options}).get("Messages", [])


def seen(messages):
    return [[message["Body"], int(message["Attributes"]["ApproximateReceiveCount"])] for message in messages]


def hide(url, message, seconds):
    return sqs.change_message_visibility(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"], VisibilityTimeout=seconds)


def delete(url, message):
    return sqs.delete_message(QueueUrl=url, ReceiptHandle=message["ReceiptHandle"])


def outcomes(reply):
    return sorted([entry["Id"], entry.get("Code", "ok")] for entry in reply.get("Successful", []) + reply.get("Failed", []))


def entries(*bodies):
    return [{"Id": f"e{index}", "MessageBody": body} for index, body in enumerate(bodies)]


def queues():
    url = create("queue")
    show("defaults", lambda: attributes(url, "VisibilityTimeout", "DelaySeconds", "ReceiveMessageWaitTimeSeconds"))
    show("limits", lambda: attributes(url, "MaximumMessageSize", "MessageRetentionPeriod"))
    show("created again", lambda: create("queue", VisibilityTimeout="30") == url)
    show("created with other attributes", lambda: create("queue", VisibilityTimeout="31"))
    show("a bad name", lambda: create("a b"))
    show("an unknown attribute", lambda: create("other", Colour="red") and "created")
    show("a delay out of range", lambda: sqs.set_queue_attributes(QueueUrl=url, Attributes={"DelaySeconds": "901"}))
    sqs.set_queue_attributes(QueueUrl=url, Attributes={"VisibilityTimeout": "5"})
    show("a changed attribute", lambda: attributes(url, "VisibilityTimeout"))
    show("its URL", lambda: sqs.get_queue_url(QueueName=f"{PREFIX}-queue")["QueueUrl"] == url)
    show("listed", lambda: sqs.list_queues(QueueNamePrefix=f"{PREFIX}-q")["QueueUrls"] == [url])
    show("deleted", lambda: sqs.delete_queue(QueueUrl=url))
    show("its URL afterwards", lambda: sqs.get_queue_url(QueueName=f"{PREFIX}-queue"))
    show("a send afterwards", lambda: send(url, "late"))


def messages():
    url = create("messages")
    sent = send(url, "a <b> & \"c\"\r\n\té😀", MessageAttributes=ATTRIBUTES)
    show("a send's checksums", lambda: [sent["MD5OfMessageBody"], sent["MD5OfMessageAttributes"]])
    [message] = receive(url, MessageAttributeNames=["All"], VisibilityTimeout=0)
    show("received whole", lambda: [message["Body"], message["MD5OfBody"], message["MD5OfMessageAttributes"], message["MessageAttributes"] == ATTRIBUTES])
    show("the same id", lambda: message["MessageId"] == sent["MessageId"])
    show("system attributes", lambda: sorted(message["Attributes"]))
    [message] = receive(url, MessageAttributeNames=["shop.*"], WaitTimeSeconds=5)
    show("some attributes", lambda: [sorted(message.get("MessageAttributes", [])), message.get("MD5OfMessageAttributes")])
    show("an illegal character", lambda: send(url, "\x01"))
    show("an empty body", lambda: send(url, ""))
    show("over a MiB", lambda: send(url, "x" * (1024 * 1024 + 1)))
    show("a number that is none", lambda: send(url, "x", MessageAttributes={"n": {"DataType": "Number", "StringValue": "one"}}))
    show("a reserved attribute", lambda: send(url, "x", MessageAttributes={"AWS.x": {"DataType": "String", "StringValue": "y"}}))
    show("eleven at once", lambda: receive(url, MaxNumberOfMessages=11))
    show("too long a wait", lambda: receive(url, WaitTimeSeconds=21))


def visibility():
    url = create("visibility", VisibilityTimeout="600")
    send(url, "job")
    [first] = receive(url)
    show("hidden", lambda: [counts(url), receive(url)])
    hide(url, first, 1)
    [second] = receive(url, WaitTimeSeconds=20)
    show("after its timeout", lambda: seen([second]))
    show("changed by an older handle", lambda: hide(url, first, 600))
    show("deleted by nonsense", lambda: delete(url, {"ReceiptHandle": "nonsense"}))
    show("deleted by the latest handle", lambda: delete(url, second))
    show("deleted again", lambda: delete(url, second))
    show("changed once deleted", lambda: hide(url, second, 0))
    show("nothing is left", lambda: counts(url))


def batches():
    url = create("batches")
    show("a batch", lambda: outcomes(sqs.send_message_batch(QueueUrl=url, Entries=entries("one", "\x01", "two"))))
    show("eleven entries", lambda: sqs.send_message_batch(QueueUrl=url, Entries=entries(*"abcdefghijk")))
    show("no entries", lambda: sqs.send_message_batch(QueueUrl=url, Entries=[]))
    show("a repeated id", lambda: sqs.send_message_batch(QueueUrl=url, Entries=2 * entries("x")))
    handles = [{"Id": message["Body"], "ReceiptHandle": message["ReceiptHandle"]} for message in receive(url)]
    handles.append({"Id": "bad", "ReceiptHandle": "nonsense"})
    show("a batch of changes", lambda: outcomes(sqs.change_message_visibility_batch(
        QueueUrl=url, Entries=[{**handle, "VisibilityTimeout": 60} for handle in handles])))
    show("a batch of deletions", lambda: outcomes(sqs.delete_message_batch(QueueUrl=url, Entries=handles)))


def delays():
    url = create("delays", DelaySeconds="600")
    send(url, "late")
    send(url, "now", DelaySeconds=0)
    show("delayed", lambda: [counts(url), seen(receive(url))])
    began = time.time()
    send(url, "soon", DelaySeconds=1)
    show("when it is due", lambda: [seen(receive(url, WaitTimeSeconds=20)), time.time() - began > 0.99])
    sqs.purge_queue(QueueUrl=url)
    show("purged", lambda: counts(url))


def dead_letters():
    dead = create("dead")
    policy = {"deadLetterTargetArn": attributes(dead, "QueueArn")["QueueArn"], "maxReceiveCount": "2"}
    url = create("source", VisibilityTimeout="0", RedrivePolicy=json.dumps(policy))
    show("its policy", lambda: json.loads(attributes(url, "RedrivePolicy")["RedrivePolicy"]) == {**policy, "maxReceiveCount": 2})
    sent = send(url, "poison", MessageAttributes=ATTRIBUTES)
    show("three receives", lambda: [seen(receive(url, WaitTimeSeconds=wait)) for wait in (5, 5, 1)])
    [letter] = receive(dead, WaitTimeSeconds=20, MessageAttributeNames=["All"])
    show("its letter", lambda: [letter["Body"], letter["MessageId"] == sent["MessageId"], letter["MessageAttributes"] == ATTRIBUTES])
    show("its letter's count", lambda: seen([letter]))
    show("its sources", lambda: sqs.list_dead_letter_source_queues(QueueUrl=dead)["queueUrls"] == [url])


for part in (queues, messages, visibility, batches, delays, dead_letters):
    part()
