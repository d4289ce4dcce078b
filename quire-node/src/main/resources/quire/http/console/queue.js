// One SQS queue, or one share group's queues and redriving its dead letters.
import { api, order } from './api.js';
import { askToChange } from './dialog.js';
import { waitingColumn } from './lists.js';
import { badge, box, button, count, counted, duration, element, empty, faint, figures, labelled, notice } from './page.js';
import { panel } from './panel.js';
import { here, link, linkTo } from './place.js';
import { sendButton } from './setup.js';
import { numeric, pagedTable } from './table.js';

const age = seconds => seconds < 0 ? '–' : duration(seconds);

const COLUMNS = [
  { title: 'Topic', cell: row => box('line', linkTo('topic', row.topic), row.problem && badge(`held up: ${row.problem}`, 'bad')) },
  numeric('Partition', 'partition'), waitingColumn, numeric('In flight', 'inFlight'), numeric('Delayed', 'delayed'),
  numeric('Dying', 'dying'), numeric('Dead so far', 'dead'), numeric('Parked', 'parked'), numeric('Dropped', 'dropped'), numeric('Expired', 'expired'),
  numeric('Oldest', 'oldestSeconds', age),
];

const toRedrive = ({ mostToRedrive }) => mostToRedrive == null ? {} : { 'To redrive': mostToRedrive === 0 ? 'None' : `At most ${count(mostToRedrive)}` };

function askToRedrive({ name, deadLetterTopic }) {
  const most = element('input', { name: 'count', type: 'number', min: 1, placeholder: 'All' });
  askToChange({
    title: `Redrive the ${deadLetterTopic ? 'dead letters' : 'parked messages'} of ${name}`,
    explanation: deadLetterTopic
      ? `Those in ${deadLetterTopic} that haven't been redriven go back to their partitions. Every group that reads those gets them again.`
      : 'This group gets them again, with their deliveries counted afresh. No other group does.',
    fields: labelled('At most', most),
    verb: 'Redrive',
    async act(isDryRun) {
      const { redriven, notTheGroups, aborted, awaitedTopics, abandonedTopics, finished } = await order('queue/redrive', { name, count: most.value, 'dry-run': isDryRun });
      return notice([
        `${isDryRun ? 'This would redrive' : 'Redrove'} ${counted(redriven, 'message')}.`,
        notTheGroups > 0 && ` Passed over, as not from this group's queues: ${count(notTheGroups)}.`,
        aborted > 0 && ` Passed over, as from aborted transactions: ${count(aborted)}.`,
        awaitedTopics.length > 0 && ` Letters from ${awaitedTopics.join(', ')} are kept until the group has queues there.`,
        abandonedTopics.length > 0 && ` That is too many to remember, so those from ${abandonedTopics.join(', ')} are passed over.`,
        !finished && ' More are left for another go.',
      ], isDryRun ? '' : 'good');
    },
  });
}

function describe(queue, user) {
  const { total, list, deadLetterTopic, hasHiddenTopics } = queue;
  const topics = new Set(list.rows.map(row => row.topic));
  if (hasHiddenTopics && !list.total) {
    return empty('Its figures are hidden', 'This login may not describe the topics that it reads.');
  }
  const redrive = !user.isReadOnly && Object.assign(button('Redrive…', () => askToRedrive(queue)), { id: 'redrive' });
  return [
    hasHiddenTopics && notice('Some of its topics are hidden from this login, and the figures leave them out.'),
    figures({ Waiting: list.total ? waitingColumn.cell(total) : 'Not counted', 'In flight': count(total.inFlight), [queue.sqs ? 'Deleted' : 'Accepted']: count(total.accepted),
      'Dead so far': count(total.dead), ...toRedrive(queue), Oldest: age(total.oldestSeconds), ...!queue.sqs && { Workers: count(queue.workers) } }),
    topics.size === 1 && box('line', sendButton(list.rows[0].topic, user), link('Its messages', { view: 'topic', name: list.rows[0].topic }, { className: 'button' })),
    queue.sqs && faint("This is an SQS queue. Its attributes are set through SQS's API."),
    deadLetterTopic === '' && faint('It has no dead-letter topic, so rejected messages are dropped. Those that fail keep coming, or are parked once they reach its limit on deliveries.'),
    deadLetterTopic === '' && total.parked > 0 && box('line', redrive, faint(`Parked: ${counted(total.parked, 'message')}.`)),
    deadLetterTopic && box('line', redrive, faint('Dead letters go to'), linkTo('topic', deadLetterTopic)),
    list.total
      ? pagedTable(COLUMNS, { ...list, rows: list.rows.map(row => ({ ...row, ...row.counts })) })
      : empty('No partitions', 'Nothing is counted until a worker subscribes to a topic. That holds again after its topic has been deleted.'),
  ];
}

export const showQueue = ({ name }, user) => panel(() => api('queue', { name, page: here().page }), queue => describe(queue, user));
