// spread.js TOPIC PARTITIONS NODES
// For each line of its input, it sends one message to every partition in one send. It prints how many were confirmed, or "failed".
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [topic, partitions, bootstrap] = process.argv.slice(2)

async function main() {
  // The pause lets every node answer before the retry, as they usually do.
  const retry = { initialRetryTime: 8000 }
  const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, retry })
  await producer.connect()
  for await (const value of readline.createInterface({ input: process.stdin })) {
    const messages = Array.from({ length: Number(partitions) }, (_, partition) => ({ partition, value }))
    console.log(await producer.send({ topic, messages }).then(confirmed => confirmed.length, () => 'failed'))
  }
  process.exit(0)
}

main()
