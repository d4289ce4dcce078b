// secure.js NODES CA_FILE LOGIN TOPIC, with the password on standard input
// Writes "kafkajs" over TLS with SCRAM, then prints the topic's messages up to that one.
const fs = require('node:fs')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [bootstrap, authorities, username, topic] = process.argv.slice(2)
const kafka = new Kafka({
  brokers: bootstrap.split(','),
  ssl: { ca: [fs.readFileSync(authorities)] },
  sasl: { mechanism: 'scram-sha-512', username, password: fs.readFileSync(0, 'utf8') },
  connectionTimeout: 10000,
  logLevel: logLevel.NOTHING,
})

async function main() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  await producer.send({ topic, messages: [{ value: 'kafkajs' }] })

  const consumer = kafka.consumer({ groupId: `${username}.kafkajs` })
  await consumer.connect()
  await consumer.subscribe({ topics: [topic], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ message }) => {
      console.log(`${message.value}`)
      if (`${message.value}` === 'kafkajs') process.exit(0)
    },
  })
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})
