// The cluster, for operators. It asks for /api/cluster once a second while it is in view. Nothing here grows with the number of partitions.
import { api } from './api.js';
import { showBusiest } from './busiest.js';
import { showNodes } from './nodes.js';
import { box, byId, count, element, faint } from './page.js';
import { plainTable } from './table.js';
import { showTraffic } from './traffic.js';

const REFRESH_MILLIS = 1000;
const TIMEOUT_MILLIS = 10_000;
const EVENTS_SHOWN = 200;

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

function show(cluster) {
  const reports = cluster.nodes.map(node => node.report).filter(Boolean);
  showHealth(cluster.health[0] + cluster.health.slice(1).toLowerCase(), cluster.problems);
  byId('summary').textContent = `${cluster.nodes.length} nodes · ${count(cluster.journals.length)} journals · `
    + (cluster.topics === null ? 'topics unknown' : `${count(cluster.topics)} topics · ${count(cluster.partitions)} partitions`)
    + ` · seen from node ${cluster.askedNode}`;
  showNodes(cluster);
  showTraffic(reports);
  showEvents(reports);
  showBusiest(cluster.traffic.busiest);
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
