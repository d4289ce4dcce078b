// The settings with which this login's applications connect.
import { api, order } from './api.js';
import { box, button, card, element, faint, notice } from './page.js';
import { panel } from './panel.js';
import { tabs } from './place.js';

const lines = settings => Object.entries(settings).map(([key, value]) => `${key}=${value}`).join('\n');

/** A page without TLS has no clipboard, so the text is selected too. */
function snippet(title, text) {
  const shown = element('pre', { className: 'snippet' }, text);
  const copy = button('Copy', async () => {
    getSelection().selectAllChildren(shown);
    copy.textContent = await (navigator.clipboard?.writeText(text) ?? Promise.reject()).then(() => 'Copied', () => 'Selected');
  });
  return card(title, copy, shown);
}

const trust = ({ authorities }) => authorities && snippet('ca.pem', authorities);

const aboutPassword = user => user.login && faint('Put your password in place of YOUR-PASSWORD.');

const java = (connection, user) => [
  aboutPassword(user),
  snippet('client.properties, for Java\'s clients, Kafka\'s tools and quire', lines(connection.java)),
  snippet('To try it', `quire consume ${user.namePrefix ?? ''}TOPIC --client-config client.properties`),
  trust(connection),
];

const librdkafka = (connection, user) => [
  aboutPassword(user),
  snippet('kcat.conf, for kcat and whatever else is built on librdkafka', lines(connection.librdkafka)),
  snippet('To try it', `kcat -F kcat.conf -C -t ${user.namePrefix ?? ''}TOPIC`),
  trust(connection),
];

const python = (connection, user) => [
  aboutPassword(user),
  snippet('With confluent-kafka', `from confluent_kafka import Producer

producer = Producer(${JSON.stringify({ ...connection.librdkafka, 'enable.idempotence': 'true' }, null, 4)})
producer.produce("${user.namePrefix ?? ''}TOPIC", b"hello", on_delivery=lambda error, _: print(error or "stored"))
producer.flush()`),
  trust(connection),
];

function sqs(connection, user) {
  if (!connection.sqsEndpoint || (user.login && !user.tenant)) {
    return notice(connection.sqsEndpoint ? 'Only a tenant\'s login has a key for SQS\'s API.' : 'This cluster\'s operators haven\'t turned SQS\'s API on.');
  }
  const environment = ({ accessKeyId, secretAccessKey }) => snippet('For any of SQS\'s clients', lines({
    AWS_ENDPOINT_URL: connection.sqsEndpoint, AWS_REGION: 'any', ...connection.authorities && { AWS_CA_BUNDLE: 'ca.pem' },
    AWS_ACCESS_KEY_ID: accessKeyId, AWS_SECRET_ACCESS_KEY: secretAccessKey,
  }).replace(/^/gm, 'export '));
  const show = () => order('access-key', { name: user.login }).then(environment, failure => notice(failure.message, 'bad')).then(shown => key.replaceWith(shown));
  const key = user.login
    ? box('line', Object.assign(button('Show my key', show, 'primary'), { id: 'show-key' }), faint('It has this login\'s rights, and changes with its password.'))
    : environment({ accessKeyId: 'TENANT', secretAccessKey: 'anything' });
  return [key, snippet('To try it', 'aws sqs create-queue --queue-name jobs'), trust(connection)];
}

export function showConnect(_, user) {
  const fetched = render => () => panel(() => api('connection'), connection => render(connection, user), { live: false });
  return tabs({ Java: fetched(java), kcat: fetched(librdkafka), Python: fetched(python), SQS: fetched(sqs) });
}
