// Making a topic or a queue, and sending a message.
import { order } from './api.js';
import { askToChange } from './dialog.js';
import { button, element, labelled, notice } from './page.js';
import { addressOf, link } from './place.js';

const EXPLANATIONS = {
  topic: 'Each consumer group reads all its messages, in order within a partition.',
  queue: 'Each job goes to one worker. One that fails five times goes to NAME-dead. Its topic is made unless it exists. SQS\'s clients make their own queues.',
};

function askToCreate(kind, user) {
  const name = element('input', { name: 'name', required: true, pattern: '[\\w.\\-]+', title: 'Letters, digits, dots, hyphens and underscores',
    autocapitalize: 'none', placeholder: user.namePrefix ?? 'TENANT.NAME', value: user.namePrefix ?? '' });
  const topic = element('input', { name: 'topic', placeholder: 'The same name', autocapitalize: 'none' });
  const partitions = element('input', { name: 'partitions', type: 'number', min: 1, placeholder: 'Default' });
  askToChange({
    title: `New ${kind}`,
    explanation: EXPLANATIONS[kind],
    fields: [labelled('Name', name), kind === 'queue' && labelled('Topic', topic), labelled('Partitions', partitions)],
    verb: 'Create',
    hasPreview: false,
    async act() {
      await order(`${kind}/create`, { name: name.value, topic: topic.value, partitions: partitions.value });
      location.assign(addressOf({ view: kind, name: name.value }));
    },
  });
}

export const createButton = (kind, user) =>
  !user.isReadOnly && Object.assign(button(`New ${kind}…`, () => askToCreate(kind, user)), { id: `new-${kind}` });

function askToSend(name) {
  const key = element('input', { name: 'key', placeholder: 'None' });
  const value = element('textarea', { name: 'value', rows: 5, spellcheck: false });
  askToChange({
    title: `Send a message to ${name}`,
    explanation: 'Every group and queue that reads the topic gets it.',
    fields: [labelled('Key', key), Object.assign(labelled('Value', value), { className: 'wide' })],
    verb: 'Send',
    hasPreview: false,
    async act() {
      const { partition, offset } = await order('topic/send', { name }, { key: key.value || null, value: value.value });
      return notice(['Stored at ', link(`offset ${offset} of partition ${partition}`, { view: 'topic', name, partition, from: offset }), '.'], 'good');
    },
  });
}

export const sendButton = (topic, user) => !user.isReadOnly && Object.assign(button('Send a message…', () => askToSend(topic)), { id: 'send' });
