// The cluster, for operators. It asks for /api/cluster once a second while it is in view. Nothing here grows with the number of partitions.
import { api } from './api.js';
import { showNodes } from './nodes.js';
import { box, byId, byteRate, count, element, faint } from './page.js';
import { linkTo } from './place.js';
import { showTraffic } from './traffic.js';

const REFRESH_MILLIS = 1000;
const TIMEOUT_MILLIS = 10_000;
const TENANTS_SHOWN = 10;
const EVENTS_SHOWN = 200;

const plainTable = rows => element('table', {}, rows.map(cells => element('tr', {}, cells.map(cell => element('td', {}, cell)))));

function showHealth(health, problems) {
  Object.assign(byId('health'), { textContent: health, className: health.toLowerCase() });
  byId('problems').replaceChildren(...problems.map(problem => element('li', {}, problem)));
  document.title = `Quire: ${health.toLowerCase()}`;
}

/** Every node notes the whole cluster's changes, so the one that has run longest knows the most. Each adds its own. */
function showEvents(reports) {
  const eldest = reports.reduce((a, b) => a.uptimeMillis > b.uptimeMillis ? a : b);
  const rows = reports
    .flatMap(report => report.engine.events
      .filter(event => event.own || report === eldest)
      .map(event => ({ ...event, text: event.text.replace('This node', `Node ${report.id}`) })))
    .toReversed()
    .sort((a, b) => a.agoMillis - b.agoMillis)
    .slice(0, EVENTS_SHOWN)
    .map(event => [new Date(Date.now() - event.agoMillis).toLocaleTimeString('en-GB'), event.text]);
  byId('events').replaceChildren(rows.length ? plainTable(rows) : faint('None yet'));
}

/** Each node names its ten busiest writers and readers, so a tenant's rate leaves out nodes where it isn't among them. */
function showTenants(reports) {
  const rates = new Map();
  const add = (loads, key) => loads.forEach(({ tenant, bytesPerSecond }) => {
    const rate = rates.get(tenant) ?? { tenant, written: 0, read: 0 };
    rates.set(tenant, { ...rate, [key]: rate[key] + bytesPerSecond });
  });
  add(reports.flatMap(report => report.engine.busiestTenants), 'written');
  add(reports.flatMap(report => report.busiestReaders), 'read');
  const total = ({ written, read }) => written + read;
  const busiest = [...rates.values()].sort((a, b) => total(b) - total(a)).slice(0, TENANTS_SHOWN);
  const rows = busiest.map(rate => {
    const bar = element('div', { className: 'bar' });
    bar.style.width = `${100 * total(rate) / total(busiest[0])}%`;
    return [linkTo('tenant', rate.tenant), bar, rate.written ? `writes ${byteRate(rate.written)}` : '', rate.read ? `reads ${byteRate(rate.read)}` : ''];
  });
  byId('tenants').replaceChildren(rows.length ? plainTable(rows) : faint('No writes or reads in the last few seconds'));
}

function show(cluster) {
  const reports = cluster.nodes.map(node => node.report).filter(Boolean);
  showHealth(cluster.health[0] + cluster.health.slice(1).toLowerCase(), cluster.problems);
  byId('summary').textContent = `${cluster.nodes.length} nodes · ${count(cluster.journals.length)} journals · `
    + (cluster.topics === null ? 'topics unknown' : `${count(cluster.topics)} topics · ${count(cluster.partitions)} partitions`)
    + ` · seen from node ${cluster.askedNode}`;
  showNodes(cluster);
  showTraffic(reports);
  showEvents(reports);
  showTenants(reports);
}

async function refresh(page) {
  if (!document.hidden) {
    const cluster = await api('cluster', {}, TIMEOUT_MILLIS).catch(failure => failure);
    if (!page.isConnected) {
      return;
    }
    page.classList.toggle('stale', cluster instanceof Error);
    if (cluster instanceof Error) {
      showHealth('No answer', [cluster.message]);
    } else {
      show(cluster);
    }
  }
  setTimeout(() => page.isConnected && refresh(page), REFRESH_MILLIS);
}

export function showOverview() {
  const page = box('panel overview', byId('overview').content.cloneNode(true));
  refresh(page);
  return page;
}
