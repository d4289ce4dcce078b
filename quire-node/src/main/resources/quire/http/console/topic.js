// One topic.
import { api } from './api.js';
import { listPanel } from './lists.js';
import { showMessages } from './messages.js';
import { badge, code, faint, size } from './page.js';
import { panel } from './panel.js';
import { here, link, tabs } from './place.js';
import { numeric, pagedTable, table } from './table.js';

function partitions({ name, list }) {
  const bytesOf = pieces => pieces?.length ? size(pieces.reduce((sum, piece) => sum + piece.retainedBytes, 0)) : '–';
  const forOperators = [numeric('Journal', 'journal'), numeric('Moves', 'moves'), numeric('Size', 'pieces', bytesOf)];
  return pagedTable([
    { title: 'Partition', cell: ({ partition }) => link(partition, { view: 'topic', name, partition }) },
    { title: 'Leader', cell: row => row.leader ?? badge('none', 'bad') },
    { title: 'Replicas', cell: row => row.replicas.map(id => row.inSync.includes(id) ? badge(id) : badge(`${id} out of sync`, 'warning')) },
    numeric('First offset', 'startOffset'),
    numeric('Next offset', 'nextOffset'),
    ...list.rows.some(row => row.journal != null) ? forOperators : [],
  ], list);
}

const settings = topic => topic.settings
  ? table([{ title: 'Setting', key: 0 }, { title: 'Value', cell: ([, value]) => code(value) }], Object.entries(topic.settings))
  : faint('The settings are hidden, since no ACL allows this login DescribeConfigs on the topic.');

export function showTopic({ name }) {
  const describe = () => api('topic', { name, page: here().page });
  return tabs({
    Messages: () => showMessages(name),
    Partitions: () => panel(describe, partitions),
    Groups: () => listPanel('groups', { topic: name }),
    Queues: () => listPanel('queues', { topic: name }),
    Settings: () => panel(describe, settings, { live: false }),
  });
}
