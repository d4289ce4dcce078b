// The lists of tenants, topics, groups and queues.
import { api } from './api.js';
import { badge, box, code, count, element, empty, faint, notice, size } from './page.js';
import { panel } from './panel.js';
import { addressOf, here, link, linkTo, whenTyped } from './place.js';
import { createButton } from './setup.js';
import { numeric, pagedTable } from './table.js';

const TOPICS_SHOWN = 3;

export const stateBadge = state => badge(state.replaceAll('-', ' '), { stable: 'good', empty: '' }[state] ?? 'warning');

// Messages whose timestamps haven't been read count as waiting.
export const waitingColumn = { ...numeric('Waiting', 'waiting'), cell: row => row.topics?.length === 0 ? 'Not counted' : `${row.unexamined > 0 ? 'At most ' : ''}${count(row.waiting)}` };

/** Only its consumers know where they began in a partition that has no commit. */
export const lagOf = ({ lag, committedLag }) => [count(committedLag), lag > committedLag && faint(` + up to ${count(lag - committedLag)} with no commit yet`)];

const named = view => ({ title: 'Name', key: 'name', cell: row => linkTo(view, row.name) });

const reads = {
  title: 'Reads',
  cell: ({ topics, hasHiddenTopics }) => box('line', topics.slice(0, TOPICS_SHOWN).map(name => linkTo('topic', name)),
    topics.length > TOPICS_SHOWN && faint(`and ${topics.length - TOPICS_SHOWN} more`), hasHiddenTopics && faint('hidden topics, not counted')),
};

const KINDS = {
  tenants: {
    sort: '-bytes',
    columns: [named('tenant'), numeric('Topics', 'topicCount'), numeric('Partitions', 'partitions'), numeric('Groups and queues', 'groups'),
      numeric('Lag', 'lag'), numeric('Size', 'bytes', size)],
    advice: () => ['Create one with ', code('quire tenant create NAME')],
  },
  topics: {
    sort: 'name',
    columns: [named('topic'), numeric('Partitions', 'partitions'), numeric('Messages', 'messages'), numeric('Size', 'bytes', size)],
    advice: () => 'Create one here, or with any Kafka client.',
  },
  groups: {
    sort: '-committedLag',
    columns: [named('group'), { title: 'State', key: 'state', cell: row => stateBadge(row.state) }, reads, numeric('Members', 'members'),
      { ...numeric('Lag', 'committedLag'), cell: lagOf }],
    advice: () => 'A group appears once a consumer joins it or commits an offset.',
  },
  queues: {
    sort: '-waiting',
    columns: [named('queue'), reads, { ...numeric('Workers', 'workers'), cell: row => row.sqs ? badge('SQS') : count(row.workers) }, waitingColumn, numeric('In flight', 'inFlight'),
      numeric('Delayed', 'delayed'), numeric('Dying', 'dying'), numeric('Dead so far', 'dead'), numeric('Parked', 'parked')],
    advice: () => "Create one here, or with any of SQS's clients.",
  },
};

export function listPanel(kind, only = {}) {
  const { columns, advice } = KINDS[kind];
  const wanted = () => {
    const { q, page, tenant, sort = KINDS[kind].sort } = here();
    return { q, page, tenant, sort, ...only };
  };
  return panel(() => api(`list/${kind}`, wanted()), ({ list, complete }) => [
    !complete && notice('Some partitions or groups are moving or have no leader, so rows may be missing and numbers too low.'),
    list.total ? pagedTable(columns, list, wanted().sort) : empty(`No ${kind}`, here().q ? `No name contains “${here().q}”.` : advice()),
  ]);
}

export function showList({ view, q = '', tenant }, user) {
  const filter = element('input', { id: 'filter', type: 'search', value: q, placeholder: `Filter ${view}`, ariaLabel: `Filter ${view}` });
  return [
    box('line', whenTyped(filter, text => location.replace(addressOf({ ...here(), q: text, page: null }))),
      tenant && [faint('Only those of'), linkTo('tenant', tenant), link('Show all', { view }, { className: 'button' })],
      ['topics', 'queues'].includes(view) && createButton(view.slice(0, -1), user)),
    listPanel(view),
  ];
}
