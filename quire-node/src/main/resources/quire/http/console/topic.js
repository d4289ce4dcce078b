// One topic.
import { api } from './api.js';
import { listPanel } from './lists.js';
import { showMessages } from './messages.js';
import { badge, brief, code, faint, figures, size } from './page.js';
import { panel } from './panel.js';
import { here, link, tabs } from './place.js';
import { numeric, pagedTable, table } from './table.js';

const LONGEST_STEP_SECONDS = 30;

const rate = perSecond => perSecond == null ? '–' : brief(perSecond);

function partitions({ name, list }) {
  const isMeasured = list.rows.every(row => row.rate != null);
  const bytesOf = pieces => pieces?.length ? size(pieces.reduce((sum, piece) => sum + piece.retainedBytes, 0)) : '–';
  const forOperators = [numeric('Journal', 'journal'), numeric('Moves', 'moves'), numeric('Size', 'pieces', bytesOf)];
  const total = `Messages a second${list.total > list.rows.length ? ', in these partitions' : ''}`;
  return [figures({ [total]: rate(isMeasured ? list.rows.reduce((sum, row) => sum + row.rate, 0) : null) }), pagedTable([
    { title: 'Partition', cell: ({ partition }) => link(partition, { view: 'topic', name, partition }) },
    { title: 'Leader', cell: row => row.leader ?? badge('none', 'bad') },
    { title: 'Replicas', cell: row => row.replicas.map(id => row.inSync.includes(id) ? badge(id) : badge(`${id} out of sync`, 'warning')) },
    numeric('First offset', 'startOffset'),
    numeric('Next offset', 'nextOffset'),
    numeric('Messages a second', 'rate', rate),
    ...list.rows.some(row => row.journal != null) ? forOperators : [],
  ], list)];
}

const settings = topic => topic.settings
  ? table([{ title: 'Setting', key: 0 }, { title: 'Value', cell: ([, value]) => code(value) }], Object.entries(topic.settings))
  : faint('The settings are hidden, since no ACL allows this login DescribeConfigs on the topic.');

/** Adds each partition's rate since the last answer. Until there are two, it is unknown. */
function withRates(describe) {
  let last;
  return async () => {
    const topic = await describe();
    const seconds = (performance.now() - last?.time) / 1000;
    const rateOf = ({ partition, nextOffset }) => nextOffset != null && last?.offsets.get(partition) != null && seconds < LONGEST_STEP_SECONDS
      ? Math.max(0, nextOffset - last.offsets.get(partition)) / seconds : null;
    const rows = topic.list.rows.map(row => ({ ...row, rate: rateOf(row) }));
    last = { time: performance.now(), offsets: new Map(rows.map(row => [row.partition, row.nextOffset])) };
    return { ...topic, list: { ...topic.list, rows } };
  };
}

export function showTopic({ name }, user) {
  const describe = () => api('topic', { name, page: here().page });
  return tabs({
    Messages: () => showMessages(name, user),
    Partitions: () => panel(withRates(describe), partitions),
    Groups: () => listPanel('groups', { topic: name }),
    Queues: () => listPanel('queues', { topic: name }),
    Settings: () => panel(describe, settings, { live: false }),
  });
}
