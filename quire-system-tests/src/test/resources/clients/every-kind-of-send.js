// every-kind-of-send.js TOPIC SEED NODES [CA_FILE LOGIN PASSWORD]
// Runs a producer of each kind below, and a consumer, all with default settings, until its input ends. Each line of input replaces some producers.
// It prints "confirmed KIND/N" for each send whose messages, KIND/N/0 to KIND/N/11, it was told are stored, and "failed KIND/N" for the others.
const dns = require('node:dns')
const fs = require('node:fs')
const readline = require('node:readline')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const MESSAGES = 12
const KINDS = {
  awaited: { pauseMillis: 30 },
  overlapping: { pauseMillis: 20, overlaps: true },
  'overlapping-no-auto-create': { pauseMillis: 30, overlaps: true, settings: { allowAutoTopicCreation: false } },
  occasional: { pauseMillis: 4000 },
  keyless: { pauseMillis: 50, overlaps: true, keyless: true },
  idempotent: { pauseMillis: 30, settings: { idempotent: true } },
  'idempotent-overlapping': { pauseMillis: 50, overlaps: true, settings: { idempotent: true } },
  transactional: { pauseMillis: 30, settings: { transactionalId: 'acme.sender' } },
}

const [topic, seed, bootstrap, authorities, username, password] = process.argv.slice(2)
const login = authorities && {
  ssl: { ca: [fs.readFileSync(authorities)] },
  sasl: { mechanism: 'scram-sha-256', username, password },
  connectionTimeout: 10000,
}

// As a line in /etc/hosts would.
const lookup = dns.lookup
dns.lookup = (host, ...rest) => lookup(/^n\d$/i.test(host) ? '127.0.0.1' : host, ...rest)

let state = Number(seed) % 2147483646 + 1
const random = bound => (state = state * 48271 % 2147483647) % bound
const isDue = {}
let isEnding = false

function newClient() {
  const nodes = bootstrap.split(',')
  const brokers = [...nodes.splice(random(nodes.length)), ...nodes]
  return new Kafka({ brokers, logLevel: logLevel.NOTHING, ...login })
}

async function sendInTransaction(producer, record) {
  const transaction = await producer.transaction()
  await transaction.send(record)
  await transaction.commit()
}

async function produce(kind, { pauseMillis, overlaps, keyless, settings }) {
  for (let n = 0; !isEnding;) {
    const producer = newClient().producer({ createPartitioner: Partitioners.DefaultPartitioner, ...settings })
    const sends = new Set()
    isDue[kind] = await producer.connect().then(() => false, () => true)
    while (!isEnding && !isDue[kind]) {
      const name = `${kind}/${n++}`
      const messages = Array.from({ length: MESSAGES }, (_, i) => ({ key: keyless ? null : `key-${n + i}`, value: `${name}/${i}` }))
      const send = (settings?.transactionalId ? sendInTransaction(producer, { topic, messages }) : producer.send({ topic, messages }))
        .then(() => console.log('confirmed', name), error => {
          console.log('failed', name, error.message)
          isDue[kind] ||= Boolean(settings?.transactionalId)
        })
        .then(() => sends.delete(send))
      sends.add(send)
      await (overlaps && sends.size < 200 ? null : Promise.race(sends))
      await sleep(pauseMillis)
    }
    await Promise.all(sends)
    await producer.disconnect()
  }
}

async function consume() {
  const consumer = newClient().consumer({ groupId: 'acme.reader' })
  consumer.on(consumer.events.CRASH, ({ payload }) => console.log(payload.restart ? 'restarted' : 'ended', payload.error.message))
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachBatch: async () => {} })
}

async function main() {
  await consume()
  const producers = Object.entries(KINDS).map(([kind, manner]) => produce(kind, manner))
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    Object.keys(KINDS).forEach(kind => isDue[kind] ||= random(8) === 0)
  }
  isEnding = true
  await Promise.all(producers)
  process.stdout.write('', () => process.exit(0))
}

main()
