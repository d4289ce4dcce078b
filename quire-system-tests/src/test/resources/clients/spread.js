// spread.js TOPIC PARTITIONS NODES [CA_FILE LOGIN PASSWORD]
// For each line of its input, it sends one message to every partition in one send. It prints how many partitions were confirmed, or "failed".
// At the end of its input it disconnects, and leaves Node.js to exit once no socket is open.
const fs = require('node:fs')
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [topic, partitions, bootstrap, authorities, username, password] = process.argv.slice(2)
const login = authorities && {
  ssl: { ca: [fs.readFileSync(authorities)] },
  sasl: { mechanism: 'scram-sha-256', username, password },
  connectionTimeout: 10000,
}

async function main() {
  // The pause lets every node answer before the retry, as they usually do.
  const retry = { initialRetryTime: 8000 }
  const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING, ...login })
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, retry })
  await producer.connect()
  for await (const value of readline.createInterface({ input: process.stdin })) {
    const messages = Array.from({ length: Number(partitions) }, (_, partition) => ({ partition, value }))
    const count = confirmed => new Set(confirmed.map(each => each.partition)).size
    console.log(await producer.send({ topic, messages }).then(count, () => 'failed'))
  }
  await producer.disconnect()
}

main()
