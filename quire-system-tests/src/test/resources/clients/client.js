// client.js produce|consume|transact TOPIC bootstrap.servers=NODES [impatient] [client.rack=RACK]
// See StockClient.java for what it reads and prints.
const readline = require('node:readline')
const { CompressionTypes, Kafka, Partitioners, logLevel } = require('kafkajs')
const wrappers = require('./impatient')

const [verb, topic, bootstrap, ...settings] = process.argv.slice(2)
const impatient = settings.includes('impatient')
const rackId = settings.find(setting => setting.startsWith('client.rack='))?.split('=')[1]
const config = {
  brokers: bootstrap.split('=')[1].split(','),
  logLevel: logLevel.WARN,
  logCreator: () => ({ log }) => console.error(JSON.stringify(log)),
}
const producerConfig = { createPartitioner: Partitioners.DefaultPartitioner }

async function produce() {
  const producer = impatient ? wrappers.producer(config, producerConfig) : new Kafka(config).producer(producerConfig)
  await producer.connect?.()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split('\t')
    const messages = [{ key, value, headers: { origin: 'test' } }]
    await producer.send({ topic, messages, compression: CompressionTypes.GZIP })
  }
  await producer.disconnect()
  process.exit(0)
}

async function run(consumer) {
  await consumer.connect()
  await consumer.subscribe({ topics: [topic], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ message }) =>
      console.log(`origin:${message.headers.origin}\t${message.key}\t${message.value}`),
  })
}

async function consume() {
  const group = { groupId: topic, rackId }
  const consumer = impatient ? wrappers.consumer(config, group, run) : new Kafka(config).consumer(group)
  let leaving
  const leave = () => (leaving ??= consumer.disconnect().then(() => process.exit(0)))
  // kafkajs never stops if told to while it replaces its fetchers, after a change of nodes. It starts no fetch then.
  // It must not be told within the event, though: the fetchers that it has yet to start would spin for ever.
  const leaveSoon = () => setImmediate(leave)
  process.on('SIGTERM', () => (impatient ? leave() : consumer.on(consumer.events.FETCH_START, leaveSoon)))
  if (!impatient) await run(consumer)
}

// As in client.py.
async function transact() {
  const producer = new Kafka(config).producer({ ...producerConfig, transactionalId: topic })
  await producer.connect()
  for (let number = 1; number <= 4; number++) {
    const transaction = await producer.transaction()
    await transaction.send({ topic, messages: [{ value: `${number}` }] })
    await transaction.sendOffsets({ consumerGroupId: topic, topics: [{ topic, partitions: [{ partition: 0, offset: `${number}` }] }] })
    await (number % 2 ? transaction.commit() : transaction.abort())
  }
  await producer.disconnect()
}

;({ produce, consume, transact })[verb]().catch(error => {
  console.error(error)
  process.exit(1)
})
