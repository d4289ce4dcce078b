// to-end.js NODES TOPIC END MAX_BYTES OFFSET...
// Reads partition 0 from each offset in turn until the offset before END, and prints "FROM OFFSET KEY VALUE" for each message.
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, topic, end, maxBytes, ...offsets] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING })

async function readFrom(offset) {
  const consumer = kafka.consumer({ groupId: `${topic}-${offset}`, maxWaitTimeInMs: 100, maxBytesPerPartition: Number(maxBytes), retry: { retries: 20 } })
  const lines = []
  await consumer.subscribe({ topic })
  await new Promise((resolve, reject) => {
    const eachMessage = async ({ message }) => {
      lines.push(`${offset} ${message.offset} ${message.key} ${message.value}`)
    }
    // The last offsets may hold nothing that it shows.
    consumer.on(consumer.events.END_BATCH_PROCESS, ({ payload }) => Number(payload.lastOffset) === end - 1 && resolve())
    consumer.run({ autoCommit: false, eachMessage }).catch(reject)
    consumer.seek({ topic, partition: 0, offset })
  })
  return lines
}

Promise.all(offsets.map(readFrom)).then(all => process.stdout.write(all.flat().join('\n') + '\n', () => process.exit(0)))
