// kafkajs keeps asking a frozen node, whatever its settings. These wrappers drop a client as soon as one of its requests
// fails, and carry on with a new one that starts from the next node.
const { Kafka } = require('kafkajs')
const { setTimeout: sleep } = require('node:timers/promises')

function clients(config) {
  let brokers = config.brokers
  return () => {
    brokers = [...brokers.slice(1), brokers[0]]
    return new Kafka({ ...config, brokers, requestTimeout: 3000, connectionTimeout: 2000, retry: { retries: 0 } })
  }
}

const drop = client => client.disconnect().catch(() => {})

/** Has send() and disconnect(). Await each send before the next. A retried message may be stored twice. */
exports.producer = (config, producerConfig) => {
  const next = clients(config)
  let current = next().producer(producerConfig)
  let connected
  return {
    async send(record) {
      for (let attempt = 1; ; attempt++) {
        try {
          await (connected ??= current.connect())
          return await current.send(record)
        } catch (error) {
          drop(current)
          current = next().producer(producerConfig)
          connected = undefined
          if (attempt === 50) throw error
          await sleep(200)
        }
      }
    },
    disconnect: () => current.disconnect(),
  }
}

/** Calls run(consumer), which connects, subscribes and runs it, for each new consumer. Has disconnect(). */
exports.consumer = (config, consumerConfig, run) => {
  const next = clients(config)
  let current
  function start() {
    const consumer = (current = next().consumer({
      ...consumerConfig,
      maxWaitTimeInMs: 500,
      heartbeatInterval: 1000,
      // The group waits this long for a dropped consumer that could not say goodbye.
      sessionTimeout: 6000,
      retry: { retries: 0, restartOnFailure: async () => false },
    }))
    const replace = () => {
      if (current === consumer) {
        current = undefined
        drop(consumer)
        setTimeout(start, 200)
      }
    }
    consumer.on(consumer.events.REQUEST_TIMEOUT, replace)
    consumer.on(consumer.events.CRASH, replace)
    run(consumer).catch(replace)
  }
  start()
  return { disconnect: async () => current?.disconnect() }
}
