// Finding tenants, topics and groups. What is shown follows the address, such as #q=acme.&topic=acme.orders.
import { api, byId, count, element, faint, table } from './page.js';

const TYPING_PAUSE_MILLIS = 250;

export const link = (text, place) => element('a', { href: `#${new URLSearchParams(place)}` }, text);

const heading = (title, note = '') => element('h2', {}, title, element('span', {}, note));

const shownOf = (shown, all) => `${shown < all ? `first ${shown} of ` : ''}${count(all)} partition${all === 1 ? '' : 's'}`;

const difference = (a, b) => a == null || b == null ? null : a - b;

async function matches(q) {
  const found = await api('search', { q });
  const list = (title, kind, names) =>
    element('div', {}, heading(title), ...names.map(name => link(name, { q: kind === 'tenant' ? `${name}.` : q, [kind]: name })), faint(names.length ? '' : 'None'));
  return [list('Tenants', 'tenant', found.tenants), list('Topics', 'topic', found.topics), list('Groups', 'group', found.groups)];
}

async function tenant(name) {
  const found = await api('tenant', { name });
  const quotas = Object.entries(found.quotas).map(([key, limit]) => [`Quota: ${key}`, count(limit)]);
  return [
    heading(`Tenant ${name}`, quotas.length ? '' : 'no quotas'),
    table([], [['Topics', count(found.topics)], ['Partitions', count(found.partitions)],
      ['Logins', found.logins.join(', ') || 'none'], ...quotas]),
  ];
}

async function topic(name) {
  const found = await api('topic', { name });
  const settings = Object.entries(found.settings).map(([key, value]) => ` · ${key}=${value}`).join('');
  const rows = found.partitions.map(p => [
    p.partition, p.journal, p.leader < 0 ? 'none' : p.leader,
    count(p.startOffset), count(p.nextOffset), count(difference(p.nextOffset, p.startOffset)),
  ]);
  return [
    heading(`Topic ${name}`, shownOf(rows.length, found.partitionCount) + settings),
    table(['Partition', 'Journal', 'Leader', 'Start', 'Next', 'Messages'], rows),
  ];
}

async function group(name, q) {
  const found = await api('group', { name });
  const rows = found.positions.map(p => [
    link(p.topic, { q, topic: p.topic }), p.partition,
    count(p.committedOffset), count(p.nextOffset), count(p.lag),
  ]);
  const lag = found.positions.some(p => p.lag == null) ? null : found.positions.reduce((sum, p) => sum + p.lag, 0);
  return [
    heading(`Group ${name}`, `lag ${count(lag)} in ${shownOf(rows.length, found.partitionCount)}`),
    table(['Topic', 'Partition', 'Committed', 'Next', 'Lag'], rows),
  ];
}

async function fill(id, content) {
  const askedAt = location.hash;
  const children = await content.catch(failure => [faint(failure.message)]);
  if (location.hash === askedAt) {
    byId(id).replaceChildren(...children);
  }
}

function follow() {
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const q = place.q ?? '';
  byId('found').hidden = !q;
  if (document.activeElement !== byId('search')) {
    byId('search').value = q;
  }
  if (q) {
    fill('matches', matches(q));
    const [kind, details] = Object.entries({ tenant, topic, group }).find(([each]) => place[each]) ?? [];
    fill('details', details ? details(place[kind], q) : Promise.resolve([]));
  }
}

export function startSearch() {
  let pause;
  byId('search').addEventListener('input', ({ target }) => {
    clearTimeout(pause);
    pause = setTimeout(() => location.replace(`#${new URLSearchParams({ q: target.value.trim() })}`), TYPING_PAUSE_MILLIS);
  });
  addEventListener('hashchange', follow);
  follow();
}
