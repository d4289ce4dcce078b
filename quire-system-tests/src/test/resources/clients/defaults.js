// defaults.js NODES [CA_FILE LOGIN PASSWORD]  See DefaultProducer.java for what it reads and prints.
const fs = require('node:fs')
const readline = require('node:readline')
const { Kafka } = require('kafkajs')

const [bootstrap, authorities, username, password] = process.argv.slice(2)
const login = authorities && {
  ssl: { ca: [fs.readFileSync(authorities)] },
  sasl: { mechanism: 'scram-sha-256', username, password },
}

function fail(error) {
  console.error(error)
  process.exit(1)
}

async function main() {
  const producer = new Kafka({ brokers: bootstrap.split(','), ...login }).producer()
  await producer.connect()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [topic, value] = line.split(' ')
    producer.send({ topic, messages: [{ value }] }).then(() => console.log(value), fail)
  }
}

main().catch(fail)
