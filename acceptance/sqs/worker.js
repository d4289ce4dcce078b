// A worker of sqs-consumer, on the SDK for JavaScript. One job outlasts its visibility timeout, and another fails once.
const assert = require('node:assert');
const { SQSClient, CreateQueueCommand, GetQueueAttributesCommand, SendMessageBatchCommand, SendMessageCommand, QueueDoesNotExist } = require('@aws-sdk/client-sqs');

const { Consumer } = require('sqs-consumer');

const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

async function main() {
  const sqs = new SQSClient();
  const { QueueUrl } = await sqs.send(new CreateQueueCommand({ QueueName: 'thumbnails' }));
  await assert.rejects(sqs.send(new SendMessageCommand({ QueueUrl: QueueUrl + '-not', MessageBody: 'x' })), QueueDoesNotExist);
  const bodies = ['slow', 'flaky', ...'abcdefgh'];
  await sqs.send(new SendMessageBatchCommand({ QueueUrl, Entries: bodies.map((body) => ({ Id: body, MessageBody: body })) }));

  const runs = [];
  let finished = 0;
  const workers = [1, 2].map(() => Consumer.create({
    sqs, queueUrl: QueueUrl, visibilityTimeout: 6, heartbeatInterval: 1, terminateVisibilityTimeout: true,
    messageSystemAttributeNames: ['ApproximateReceiveCount'],
    handleMessage: async (message) => {
      runs.push(message.Body);
      if (message.Body === 'flaky' && message.Attributes.ApproximateReceiveCount === '1') throw new Error('once');
      if (message.Body === 'slow') await sleep(8000);
      return message;
    },
  }));
  await new Promise((resolve, reject) => workers.forEach((worker) => {
    worker.on('error', reject);
    worker.on('message_processed', () => ++finished === bodies.length && resolve());
    worker.start();
  }));
  workers.forEach((worker) => worker.stop({ abort: true }));

  assert.deepStrictEqual(runs.sort(), [...bodies, 'flaky'].sort());
  const { Attributes } = await sqs.send(new GetQueueAttributesCommand({ QueueUrl, AttributeNames: ['All'] }));
  assert.deepStrictEqual([Attributes.ApproximateNumberOfMessages, Attributes.ApproximateNumberOfMessagesNotVisible], ['0', '0']);
}

main().then(() => process.exit(0), (error) => { console.error('REASON', error); process.exit(1); });
