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
  let restart
  function start() {
    const consumer = next().consumer({
      ...consumerConfig,
      maxWaitTimeInMs: 500,
      heartbeatInterval: 1000,
      // The group waits this long for a dropped consumer that could not say goodbye.
      sessionTimeout: 6000,
      retry: { retries: 0, restartOnFailure: async () => false },
    })
    const event = name => new Promise(resolve => consumer.on(consumer.events[name], resolve))
    const ended = new Promise(resolve => {
      event('CRASH').then(resolve)
      run(consumer).catch(resolve)
    })
    // Told to stop while it replaces its fetchers, after the list of nodes has changed, kafkajs spins for ever and blocks
    // the whole process. It starts no fetch during a replacement, so the start of one is a safe moment.
    const stop = () => Promise.race([event('FETCH_START'), ended]).then(() => consumer.disconnect())
    const client = (current = { disconnect: stop })
    Promise.race([event('REQUEST_TIMEOUT'), ended]).then(() => {
      if (current === client) {
        current = undefined
        drop(client)
        restart = setTimeout(start, 200)
      }
    })
  }
  start()
  return {
    async disconnect() {
      const last = current
      current = undefined
      clearTimeout(restart)
      await last?.disconnect()
    },
  }
}
