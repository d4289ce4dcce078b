// Browsing a topic's messages. It commits nothing.
import { api } from './api.js';
import { badge, box, code, count, counted, element, empty, faint, labelled, moment, notice, size } from './page.js';
import { panel, reloadPanels } from './panel.js';
import { addressOf, here, link } from './place.js';
import { positionControls } from './position.js';
import { sendButton } from './setup.js';
import { numeric, table } from './table.js';

const PREVIEW_CHARS = 200;
const DEEPEST_INDENT = 20;
const PAGE_SIZE = 50;

/** A node takes 4 KiB of a request's first line. */
const LONGEST_PLACE = 2000;
const PLACES = { end: 'Newest', start: 'Oldest', time: 'From a time', offset: 'From an offset' };

/** Characters that would be invisible, or would reorder the text, are spelt out. */
const visible = text => text.replace(/(?![\n\t])[\p{Cc}\p{Bidi_Control}]/gu, char => `\\u${char.charCodeAt(0).toString(16).padStart(4, '0')}`);

/** It only adds spaces, since writing parsed JSON again would round large numbers. */
function indented(text) {
  try {
    JSON.parse(text);
  } catch {
    return text;
  }
  let depth = 0;
  const newLine = () => `\n${'  '.repeat(Math.min(depth, DEEPEST_INDENT))}`;
  return text.match(/"(?:\\.|[^"\\])*"|\[\]|\{\}|[^\s]/gs).map(token => {
    switch (token) {
      case '{': case '[': depth++; return token + newLine();
      case '}': case ']': depth--; return newLine() + token;
      case ',': return token + newLine();
      default: return token === ':' ? ': ' : token;
    }
  }).join('');
}

const preview = excerpt => excerpt ? [excerpt.binary && badge('hex'), code(visible(excerpt.text.slice(0, PREVIEW_CHARS)))] : faint('null');

function details(name, { partition, offset, key, value, headers, headerCount }) {
  const whole = excerpt => excerpt ? [excerpt.binary && badge('hex'), code(visible(excerpt.text) + (excerpt.cut ? '…' : ''))] : faint('null');
  const pairs = [...key ? [{ key: 'Key', value: key }] : [], ...headers];
  return element('details', {},
    element('summary', {}, preview(value)),
    value && element('pre', {}, visible(indented(value.text))),
    element('dl', {}, pairs.map(pair => [element('dt', {}, visible(pair.key)), element('dd', {}, whole(pair.value))])),
    box('line',
      link('Link to this message', { view: 'topic', name, partition, from: offset }),
      value?.cut && faint('Only the start of the value is shown.'),
      headerCount > headers.length && faint(`${count(headerCount - headers.length)} more headers aren't shown.`)));
}

/** The next page's address has the last offset that has been shown of each partition. */
function wayOn(messages, text) {
  const earlier = here().past?.split('_').map(pair => pair.split('.')) ?? [];
  const shown = new Map([...earlier, ...messages.map(({ partition, offset }) => [String(partition), offset])]);
  const past = [...shown].map(pair => pair.join('.')).join('_');
  return past.length > LONGEST_PLACE ? faint('Choose a partition to go on.') : link(text, { ...here(), past }, { className: 'button' });
}

function results(name, { messages, examined, finished, leftOlder }) {
  const { q, from = 'end' } = here();
  const columns = [
    { title: 'Time', cell: message => moment(message.timestamp) },
    numeric('Partition', 'partition'),
    numeric('Offset', 'offset', String),
    { title: 'Key', cell: message => [message.transaction && badge(message.transaction, 'warning'), preview(message.key)] },
    { title: 'Value', cell: message => details(name, message) },
    numeric('Size', 'value', value => size(value?.bytes ?? 0)),
  ];
  const none = leftOlder || !finished ? `None of the ${count(examined)} that were read` : 'None';
  return [
    !finished && notice('Time ran out before the search had finished. Choose a partition, or a later place.'),
    messages.length ? box('messages', table(columns, messages)) : empty('No messages', q ? `${none} contains “${q}”.` : finished && 'There are none at this place.'),
    box('line pager', examined > 0 && faint(`${count(messages.length)} shown of ${counted(examined, 'message')} read`),
      messages.length === PAGE_SIZE && wayOn(messages, from === 'end' ? 'Older' : 'Next')),
  ];
}

export function showMessages(name, user) {
  const { q = '', partition = '', from = 'end', past } = here();
  const position = positionControls('Show', PLACES, from);
  const inPartition = element('input', { name: 'partition', type: 'number', min: 0, placeholder: 'All', value: partition });
  const text = element('input', { name: 'q', type: 'search', placeholder: 'Text in the key or value', value: q });
  const form = element('form', { className: 'line' },
    position.fields, labelled('Partition', inPartition), labelled('Containing', text), element('button', { className: 'primary' }, 'Fetch'),
    sendButton(name, user));
  form.addEventListener('submit', event => {
    event.preventDefault();
    const address = addressOf({ view: 'topic', name, from: position.value(), partition: inPartition.value, q: text.value });
    if (address === location.hash) {
      reloadPanels();
    }
    location.assign(address);
  });
  return [form, panel(() => api('topic/messages', { name, from, past, partition, q }), found => results(name, found), { live: false })];
}
