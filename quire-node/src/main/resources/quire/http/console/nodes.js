// The map: a card for each node, and in it a mark for each journal that it holds.
import { byId, count, element, faint } from './page.js';

const MARK_ORDER = ['stalled', 'behind', 'leads', 'follows'];

function markOf(journal, node) {
  if (journal.health === 'UNAVAILABLE') {
    return 'stalled';
  }
  if (!journal.inSync.includes(node.id)) {
    return 'behind';
  }
  return journal.leader === node.id ? 'leads' : 'follows';
}

function describe(journal) {
  return `Journal ${journal.id}: ${count(journal.partitions)} partitions, leader ${journal.leader ?? 'none'}, `
    + `replicas ${journal.replicas}, in sync ${journal.inSync}. ${journal.waitingFor}`;
}

function card(node, cluster) {
  const marks = cluster.journals
    .filter(journal => journal.replicas.includes(node.id))
    .map(journal => ({ journal, mark: markOf(journal, node) }))
    .sort((a, b) => MARK_ORDER.indexOf(a.mark) - MARK_ORDER.indexOf(b.mark))
    .map(({ journal, mark }) => element('i', { className: `journal ${mark}`, title: describe(journal) }));
  const state = node.report && node.duty !== 'NORMAL' ? node.duty : node.state;
  const mood = !node.report ? 'gone' : state === 'READY' ? '' : 'troubled';
  const role = node.id === cluster.controller ? ' controller' : node.controller ? ' voter' : '';
  return element('div', { className: `node ${mood}`, id: `node-${node.id}`, title: `${node.address} ${node.rack}` },
    element('div', {},
      element('span', {}, element('b', {}, `Node ${node.id}`), faint(role)),
      element('span', { className: 'state faint' }, state.toLowerCase().replace('_', ' '))),
    element('div', { className: 'journals' }, ...marks));
}

export function showNodes(cluster) {
  const cards = element('div', {}, ...cluster.nodes.map(node => card(node, cluster)));
  // Replacing the cards would take away a tooltip that someone is reading.
  if (cards.innerHTML !== byId('nodes').innerHTML) {
    byId('nodes').replaceChildren(...cards.children);
  }
}
