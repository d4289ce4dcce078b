// One consumer group, and moving its offsets.
import { api, order } from './api.js';
import { askToChange } from './dialog.js';
import { lagOf, stateBadge } from './lists.js';
import { box, button, count, counted, element, empty, faint, figures, labelled, notice, select } from './page.js';
import { panel } from './panel.js';
import { here, link, linkTo } from './place.js';
import { positionControls } from './position.js';
import { numeric, pagedTable, table } from './table.js';

const PLACES = { start: 'The start', end: 'The end', time: 'A time', offset: 'An offset' };
const MOVES_SHOWN = 200;

function askToReset({ name, topics }) {
  const position = positionControls('Move to', PLACES, 'start');
  const topic = select({ name: 'topic' }, [['', 'All that it reads'], ...topics.map(each => [each, each])]);
  const partition = element('input', { name: 'partition', type: 'number', min: 0, placeholder: 'All' });
  askToChange({
    title: `Reset the offsets of ${name}`,
    explanation: name.endsWith('-redrive')
      ? "If this is a queue's record of redrives, moving back has the next redrive write its dead letters again, though they were redriven before. Moving forward skips letters."
      : 'Moving back has its consumers read messages again. Moving forward skips messages.',
    fields: [position.fields, labelled('Topic', topic), labelled('Partition', partition)],
    verb: 'Reset offsets',
    async act(isDryRun) {
      const moves = await order('group/seek', { name, to: position.value(), topic: topic.value, partition: partition.value, 'dry-run': isDryRun });
      const columns = [{ title: 'Topic', key: 'topic' }, numeric('Partition', 'partition'), numeric('From', 'from'), numeric('To', 'to')];
      const moved = counted(moves.filter(move => move.from !== move.to).length, 'offset');
      return [
        isDryRun ? notice(`This would move ${moved}.`) : notice(`Moved ${moved}.`, 'good'),
        table(columns, moves.slice(0, MOVES_SHOWN)),
      ];
    },
  });
}

function describe(group, sort, mayChange) {
  const isActive = group.members.length > 0;
  const clients = new Map(group.members.map(member => [member.id, member.client]));
  const columns = [
    { title: 'Topic', key: 'topic', cell: row => linkTo('topic', row.topic) },
    { title: 'Read by', key: 'member', cell: row => clients.get(row.member) ?? row.member ?? faint('nobody') },
    numeric('Partition', 'partition'),
    { ...numeric('Committed', 'committed'),
      cell: ({ topic, partition, committed }) => link(count(committed), { view: 'topic', name: topic, partition, from: Math.max(0, committed) }) },
    numeric('End', 'end'),
    { ...numeric('Lag', 'lag'), cell: ({ committed, lag }) => committed === null && lag ? faint(`up to ${count(lag)}`) : count(lag) },
  ];
  return [
    figures({ Lag: lagOf(group), Members: count(group.memberCount), State: stateBadge(group.state), Protocol: group.protocol }),
    mayChange && box('line', Object.assign(button('Reset offsets…', () => askToReset(group)), { id: 'reset', disabled: isActive }),
      isActive && faint('Stop its consumers first.')),
    group.list.total ? pagedTable(columns, group.list, sort) : empty('No offsets', 'The group has committed nothing yet.'),
    isActive && table([{ title: 'Member', key: 'id' }, { title: 'Client', key: 'client' }, { title: 'Host', key: 'host' }], group.members),
    group.memberCount > group.members.length && faint(`${count(group.memberCount - group.members.length)} more members aren't shown.`),
  ];
}

export function showGroup({ name }, user) {
  const sort = () => here().sort ?? '-lag';
  return panel(() => api('group', { name, sort: sort(), page: here().page }), group => describe(group, sort(), !user.isReadOnly));
}
