// A tenant's quotas, each against its present use.
import { api } from './api.js';
import { byteRate, count, duration, element, faint, notice, size } from './page.js';
import { panel } from './panel.js';
import { table } from './table.js';

const NEARLY_FULL = 0.8;

/** By their keys. */
const QUOTAS = {
  'bytes-in': ['Writes', byteRate],
  'bytes-out': ['Reads', byteRate],
  requests: ['Requests', rate => `${count(rate)}/s`],
  'stored-bytes': ['Storage', size],
  partitions: ['Partitions', count],
  connections: ['Connections to one node', count],
  groups: ['Groups and queues', count],
  'group-members': ['Their members', count],
  'group-bytes': ['Their memory', size],
  'transactional-ids': ['Transactional ids on one node', count],
  'retention-ms': ['Longest retention', millis => duration(millis / 1000)],
};

function quotaTable(limits, { use, complete }) {
  const rows = Object.entries(QUOTAS).map(([key, [title, format]]) => ({ key, title, format, used: use[key], limit: limits[key] }));
  const columns = [
    { title: 'Quota', cell: ({ key, title }) => element('span', { title: key }, title) },
    { title: '', cell: ({ used, limit }) => used != null && limit > 0 && element('meter', { max: limit, high: NEARLY_FULL * limit, value: used }) },
    { title: 'Use and limit', isNumeric: true,
      cell: ({ format, used, limit }) => [used != null && [format(used), faint(' of ')], limit == null ? faint('unlimited') : format(limit)] },
  ];
  return [!complete && notice('Some nodes or partitions didn\'t answer, so use may be higher.'), table(columns, rows)];
}

export const quotaPanel = ({ name }) => Object.assign(panel(
  () => Promise.all([api('account', { tenant: name }), api('account/use', { tenant: name })]),
  ([{ quotas }, found]) => quotaTable(quotas, found)), { id: 'quotas' });
